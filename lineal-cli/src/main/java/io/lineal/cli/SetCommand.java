package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.Write;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.SiteNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "set", description = "Set and remove fields of a record, atomically.")
final class SetCommand extends WriteCommand {
  @Parameters(index = "1..*", paramLabel = "NAME=VALUE", description = "The fields to set.")
  private List<String> assignments = new ArrayList<>();

  @Option(names = "--remove", paramLabel = "NAME", description = "A field to remove. Repeatable.")
  private List<String> removedNames = new ArrayList<>();

  @Option(names = "--alias", paramLabel = "ALIAS", description = "An alias to add. Repeatable.")
  private List<String> aliases = new ArrayList<>();

  @Option(
      names = "--remove-alias",
      paramLabel = "ALIAS",
      description = "An alias to remove. Repeatable.")
  private List<String> removedAliases = new ArrayList<>();

  @Option(names = "--replace", description = "Remove all fields and aliases that are not set.")
  private boolean replace;

  @Option(
      names = "--master-site",
      paramLabel = "SITE",
      description = "The site that masters the record after this write.")
  private @Nullable String masterSite;

  @Mixin private ExpiryOptions expiry;

  @Override
  Write createWrite(List<String> siteNames) {
    boolean changesAliases = !aliases.isEmpty() || !removedAliases.isEmpty();
    if (assignments.isEmpty()
        && removedNames.isEmpty()
        && (replace || !(expiry.isGiven() || changesAliases))) {
      throw new IllegalArgumentException("Specify at least one NAME=VALUE or --remove");
    }
    if (replace && !removedNames.isEmpty()) {
      throw new IllegalArgumentException("--remove cannot be used with --replace");
    }
    FieldsBuilder fields = new FieldsBuilder();
    for (String assignment : assignments) {
      Field field = parseAssignment(assignment);
      fields.set(field.name().getBytes(UTF_8), field.value());
    }
    removedNames.forEach(name -> fields.remove(name.getBytes(UTF_8)));
    Write write =
        expiry
            .applyTo(replace ? Write.replace(fields.build()) : Write.update(fields.build()))
            .withAliases(aliases)
            .withoutAliases(removedAliases);
    return masterSite == null
        ? write
        : write.withMasterSite(SiteNames.findSite(siteNames, masterSite));
  }
}
