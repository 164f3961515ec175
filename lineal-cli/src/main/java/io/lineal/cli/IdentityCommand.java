package io.lineal.cli;

import io.lineal.admin.Json;
import io.lineal.config.ConsistencyRules;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.WriteRequest;
import io.lineal.security.Identity;
import io.lineal.security.Quota;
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
      List<String> keyPrefixes,
      List<String> allowedFields,
      List<String> excludedFields,
      boolean auditAccess,
      boolean readsLatest,
      @Nullable String defaultReadLevel,
      String requiredReadLevel,
      @Nullable Integer defaultSites,
      @Nullable Integer maxReadsPerSecond,
      @Nullable Integer maxWritesPerSecond,
      String priority,
      @Nullable String expires) {}

  static final class Grant {
    @Option(
        names = "--rights",
        paramLabel = "RIGHT",
        split = ",",
        description = "Any of read, write and admin. Without rights: status and metrics only.")
    private List<String> rights = new ArrayList<>();

    @Option(
        names = "--key-prefixes",
        paramLabel = "PREFIX[,PREFIX...]",
        description =
            "Limits the identity to the keys that start with one of these. Default: all keys.")
    private List<String> keyPrefixes = new ArrayList<>();

    @Option(
        names = "--allow-fields",
        paramLabel = "FIELD[,FIELD...]",
        description =
            "The only fields that the identity can read or change. " + NameLists.DESCRIPTION)
    private List<String> allowedFields = new ArrayList<>();

    @Option(
        names = "--exclude-fields",
        paramLabel = "FIELD[,FIELD...]",
        description =
            "The fields that the identity can neither read nor change. " + NameLists.DESCRIPTION)
    private List<String> excludedFields = new ArrayList<>();

    @Option(
        names = "--audit-access",
        description = "Adds each record that it reads or writes to the audit log.")
    private boolean auditsAccess;

    @Option(names = "--reads-latest", description = "Requires latest of its Redis reads only.")
    private boolean readsLatest;

    @Option(
        names = "--default-read-level",
        paramLabel = "LEVEL",
        description = "The level of its reads that name none. Default: the cluster's.")
    private @Nullable ReadLevel defaultReadLevel;

    @Option(
        names = "--required-read-level",
        paramLabel = "LEVEL",
        description = "Raises its reads to monotonic or latest, whatever level they name.")
    private ReadLevel requiredReadLevel = ReadLevel.ANY;

    @Option(
        names = "--default-sites",
        paramLabel = "COUNT",
        description = "The site count of its writes that name none. Default: the cluster's.")
    private @Nullable String defaultSites;

    @Option(
        names = "--max-reads-per-second",
        paramLabel = "RATE",
        description = "The records that it may read at each storage node. Default: no limit.")
    private @Nullable String maxReadRate;

    @Option(
        names = "--max-writes-per-second",
        paramLabel = "RATE",
        description = "The writes that it may send to each storage node. Default: no limit.")
    private @Nullable String maxWriteRate;

    @Option(
        names = "--priority",
        paramLabel = "PRIORITY",
        description = "Its share of a busy node: low, normal or high. Default: normal.")
    private String priority = Quota.Priority.NORMAL.toString();

    @Option(
        names = "--valid-for",
        paramLabel = "DURATION",
        description = "When the token expires, such as 720h. Default: never.")
    private @Nullable Duration validity;

    Identity createIdentity(String name, String token) {
      return new Identity(
          name,
          rights.stream().map(Right::parse).collect(Collectors.toSet()),
          NameLists.splitLists(keyPrefixes),
          NameLists.splitLists(allowedFields),
          NameLists.splitLists(excludedFields),
          auditsAccess,
          readsLatest,
          new ConsistencyRules(
              defaultReadLevel,
              requiredReadLevel,
              defaultSites == null
                  ? WriteRequest.DEFAULT_SITE_COUNT
                  : ConsistencyRules.parseSiteCount(defaultSites)),
          new Quota(
              parseRate(maxReadRate), parseRate(maxWriteRate), Quota.Priority.parse(priority)),
          Tokens.computeHash(token),
          validity == null ? null : Instant.now().plus(validity));
    }

    private static int parseRate(@Nullable String text) {
      return text == null ? Quota.UNLIMITED : Quota.parseRate(text);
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
            "%-24s rights %s  %s%s  expires %s%s%n",
            entry.name(),
            entry.rights(),
            entry.keyPrefixes().isEmpty()
                ? ""
                : ClientCommand.escapeText("key prefixes " + entry.keyPrefixes() + "  "),
            ClientCommand.escapeText(
                entry.allowedFields().isEmpty()
                    ? "excluded fields " + entry.excludedFields()
                    : "allowed fields " + entry.allowedFields()),
            Objects.requireNonNullElse(entry.expires(), "never"),
            formatConsistency(entry)
                + formatQuota(entry)
                + (entry.auditAccess() ? "  access audited" : ""));
      }
    }
    out.flush();
  }

  /** Returns the options of {@code entry} that override the cluster's settings. */
  private static String formatConsistency(Entry entry) {
    return (entry.defaultReadLevel() == null
            ? ""
            : "  default read level " + entry.defaultReadLevel())
        + (entry.requiredReadLevel().equals("any")
            ? ""
            : "  required read level " + entry.requiredReadLevel())
        + (entry.readsLatest() ? "  Redis reads latest" : "")
        + (entry.defaultSites() == null ? "" : "  default sites " + entry.defaultSites());
  }

  private static String formatQuota(Entry entry) {
    return (entry.maxReadsPerSecond() == null ? "" : "  max reads/s " + entry.maxReadsPerSecond())
        + (entry.maxWritesPerSecond() == null ? "" : "  max writes/s " + entry.maxWritesPerSecond())
        + (entry.priority().equals(Quota.Priority.NORMAL.toString())
            ? ""
            : "  priority " + entry.priority());
  }

  private static Entry describeIdentity(Identity identity) {
    Quota quota = identity.quota();
    Instant expiry = identity.expiry();
    ConsistencyRules rules = identity.consistency();
    ReadLevel defaultLevel = rules.defaultReadLevel();
    return new Entry(
        identity.name(),
        identity.listRightNames(),
        identity.keyPrefixes(),
        identity.allowedFields(),
        identity.excludedFields(),
        identity.auditsAccess(),
        identity.readsLatest(),
        defaultLevel == null ? null : ConsistencyRules.formatLevel(defaultLevel),
        ConsistencyRules.formatLevel(rules.requiredReadLevel()),
        rules.defaultSiteCount() == WriteRequest.DEFAULT_SITE_COUNT
            ? null
            : rules.defaultSiteCount(),
        quota.maxReadsPerSecond() == Quota.UNLIMITED ? null : quota.maxReadsPerSecond(),
        quota.maxWritesPerSecond() == Quota.UNLIMITED ? null : quota.maxWritesPerSecond(),
        quota.priority().toString(),
        expiry == null ? null : expiry.toString());
  }
}
