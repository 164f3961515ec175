package io.lineal.cli;

import io.lineal.cluster.Json;
import io.lineal.security.Identity;
import io.lineal.security.Right;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.Tokens;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "identity", description = "Manages the service identities of a secured cluster.")
final class IdentityCommand {
  record Entry(
      String name,
      List<String> rights,
      List<String> excludedFields,
      boolean readsLatest,
      @Nullable String expires) {}

  static final class Grant {
    @Option(
        names = "--rights",
        paramLabel = "RIGHT",
        split = ",",
        description = "Any of read, write and admin. Without rights: status and metrics only.")
    private List<String> rights = new ArrayList<>();

    @Option(
        names = "--exclude-fields",
        paramLabel = "FIELD",
        split = ",",
        description = "The fields that the identity can neither read nor change.")
    private List<String> excludedFields = new ArrayList<>();

    @Option(names = "--reads-latest", description = "Makes LATEST the default of its Redis reads.")
    private boolean readsLatest;

    @Option(
        names = "--valid-for",
        paramLabel = "DURATION",
        description = "When the token expires, such as 720h. Default: never.")
    private @Nullable Duration validity;

    Identity createIdentity(String name, String token) {
      return new Identity(
          name,
          rights.stream().map(Right::parse).collect(Collectors.toSet()),
          excludedFields,
          readsLatest,
          Tokens.computeHash(token),
          validity == null ? null : Instant.now().plus(validity));
    }
  }

  @Spec private CommandSpec spec;

  @Command(
      name = "add",
      description = "Adds an identity and prints its token, of which only a hash is stored.")
  void addIdentity(
      @Mixin SecurityTarget target,
      @Mixin Grant grant,
      @Parameters(paramLabel = "NAME", description = "The new identity.") String name)
      throws IOException {
    String token = Tokens.generateToken();
    try (SecurityAdmin admin = target.openAdmin()) {
      admin.addIdentity(grant.createIdentity(name, token));
    }
    spec.commandLine().getOut().println(token);
    spec.commandLine().getOut().flush();
  }

  @Command(
      name = "remove",
      description = "Removes an identity. Its open connections lose access too.")
  void removeIdentity(
      @Mixin SecurityTarget target,
      @Parameters(paramLabel = "NAME", description = "The identity.") String name)
      throws IOException {
    try (SecurityAdmin admin = target.openAdmin()) {
      admin.removeIdentity(name);
    }
  }

  @Command(name = "list", description = "Lists the identities and their rights.")
  void listIdentities(
      @Mixin SecurityTarget target,
      @Option(names = "--json", description = "Prints one JSON document.") boolean json)
      throws IOException {
    List<Entry> entries;
    try (SecurityAdmin admin = target.openAdmin()) {
      entries = admin.readIdentities().stream().map(IdentityCommand::describeIdentity).toList();
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      Json.print(out, Map.of("identities", entries));
    } else {
      for (Entry entry : entries) {
        out.printf(
            "%-24s rights %s  excluded fields %s  expires %s%n",
            entry.name(),
            entry.rights(),
            ClientCommand.escapeText(entry.excludedFields().toString()),
            Objects.requireNonNullElse(entry.expires(), "never"));
      }
    }
    out.flush();
  }

  private static Entry describeIdentity(Identity identity) {
    Instant expiry = identity.expiry();
    return new Entry(
        identity.name(),
        identity.listRightNames(),
        identity.excludedFields(),
        identity.readsLatest(),
        expiry == null ? null : expiry.toString());
  }
}
