package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.Write;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "set-if-absent", description = "Set a field unless the record has it.")
final class SetIfAbsentCommand extends WriteCommand {
  @Parameters(index = "1", paramLabel = "NAME=VALUE", description = "The field to set.")
  private String assignment;

  @Mixin private ExpiryOptions expiry;

  @Override
  Write createWrite(List<String> siteNames) {
    Field field = parseAssignment(assignment);
    return expiry.applyTo(Write.setIfAbsent(field.name().getBytes(UTF_8), field.value()));
  }
}
