package io.lineal.security;

import static java.util.stream.Collectors.joining;

import io.lineal.config.Checks;
import io.lineal.config.ConsistencyRules;
import io.lineal.config.TomlSection;
import io.lineal.config.Units;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.WriteRequest;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.tomlj.Toml;

/** The TOML file of service identities. */
final class IdentityFile {
  private static final String FORMAT_VERSION = "1";

  private IdentityFile() {}

  static List<Identity> readIdentities(Path file) {
    TomlSection root = TomlSection.read(file).checkKeys("format", "identities");
    var _ = root.getValue("format", IdentityFile::parseFormatVersion);
    List<Identity> identities = new ArrayList<>();
    for (TomlSection section : root.getSections("identities")) {
      Identity identity = readIdentity(section);
      identities.add(section.createValidated(() -> checkUnique(identity, identities)));
    }
    return identities;
  }

  static String formatIdentities(List<Identity> identities) {
    StringBuilder text = new StringBuilder("format = " + FORMAT_VERSION + "\n");
    for (Identity identity : identities) {
      text.append("\n[[identities]]")
          .append("\nname = ")
          .append(quoteText(identity.name()))
          .append("\nrights = ")
          .append(formatArray(identity.listRightNames()))
          .append("\nexcluded_fields = ")
          .append(formatArray(identity.excludedFields()))
          .append("\nreads_latest = ")
          .append(identity.readsLatest())
          .append("\ntoken_sha256 = ")
          .append(quoteText(identity.tokenHash()));
      if (!identity.keyPrefixes().isEmpty()) {
        text.append("\nkey_prefixes = ").append(formatArray(identity.keyPrefixes()));
      }
      if (!identity.allowedFields().isEmpty()) {
        text.append("\nallowed_fields = ").append(formatArray(identity.allowedFields()));
      }
      if (identity.auditsAccess()) {
        text.append("\naudit_access = true");
      }
      appendConsistency(text, identity.consistency());
      appendQuota(text, identity.quota());
      if (identity.expiry() != null) {
        text.append("\nexpires = ").append(quoteText(identity.expiry().toString()));
      }
      text.append('\n');
    }
    return text.toString();
  }

  /** Omits what is inherited, so that the identity follows changes of the cluster's settings. */
  private static void appendConsistency(StringBuilder text, ConsistencyRules rules) {
    ReadLevel defaultLevel = rules.defaultReadLevel();
    if (defaultLevel != null) {
      text.append("\ndefault_read_level = ").append(quoteLevel(defaultLevel));
    }
    if (rules.requiredReadLevel() != ReadLevel.ANY) {
      text.append("\nrequired_read_level = ").append(quoteLevel(rules.requiredReadLevel()));
    }
    if (rules.defaultSiteCount() != WriteRequest.DEFAULT_SITE_COUNT) {
      text.append("\ndefault_sites = ").append(rules.defaultSiteCount());
    }
  }

  /** Omits the defaults, because release 0.2 stops at an unknown key. */
  private static void appendQuota(StringBuilder text, Quota quota) {
    if (quota.maxReadsPerSecond() != Quota.UNLIMITED) {
      text.append("\nmax_reads_per_second = ").append(quota.maxReadsPerSecond());
    }
    if (quota.maxWritesPerSecond() != Quota.UNLIMITED) {
      text.append("\nmax_writes_per_second = ").append(quota.maxWritesPerSecond());
    }
    if (quota.priority() != Quota.Priority.NORMAL) {
      text.append("\npriority = ").append(quoteText(quota.priority().toString()));
    }
  }

  static Identity checkUnique(Identity identity, List<Identity> others) {
    for (Identity other : others) {
      if (other.name().equalsIgnoreCase(identity.name())) {
        throw new IllegalArgumentException("identity " + other.name() + " already exists");
      }
      if (other.tokenHash().equals(identity.tokenHash())) {
        throw new IllegalArgumentException("identity " + other.name() + " has the same token");
      }
    }
    return identity;
  }

  private static Identity readIdentity(TomlSection section) {
    section.checkKeys(
        "name",
        "rights",
        "key_prefixes",
        "allowed_fields",
        "excluded_fields",
        "audit_access",
        "reads_latest",
        "default_read_level",
        "required_read_level",
        "default_sites",
        "max_reads_per_second",
        "max_writes_per_second",
        "priority",
        "token_sha256",
        "expires");
    String name = section.getValue("name", Checks::checkName);
    List<Right> rights = section.findValues("rights", Right::parse).orElse(List.of());
    Optional<List<String>> prefixes = section.findValues("key_prefixes", KeyScope::checkPrefix);
    List<String> fields = section.findValues("excluded_fields", text -> text).orElse(List.of());
    Optional<List<String>> allowed =
        section.findValues("allowed_fields", FieldScope::checkAllowedName);
    boolean auditsAccess = section.findValue("audit_access", Units::parseBoolean).orElse(false);
    boolean readsLatest = section.findValue("reads_latest", Units::parseBoolean).orElse(false);
    ConsistencyRules consistency = readConsistency(section);
    Quota quota =
        new Quota(
            section.findValue("max_reads_per_second", Quota::parseRate).orElse(Quota.UNLIMITED),
            section.findValue("max_writes_per_second", Quota::parseRate).orElse(Quota.UNLIMITED),
            section.findValue("priority", Quota.Priority::parse).orElse(Quota.Priority.NORMAL));
    String tokenHash = section.getValue("token_sha256", text -> text.toLowerCase(Locale.ROOT));
    Optional<Instant> expiry = section.findValue("expires", IdentityFile::parseInstant);
    return section.createValidated(
        () ->
            new Identity(
                name,
                Set.copyOf(rights),
                prefixes.map(list -> checkNotEmpty(list, "key_prefixes", "keys")).orElse(List.of()),
                allowed
                    .map(list -> checkNotEmpty(list, "allowed_fields", "fields"))
                    .orElse(List.of()),
                fields,
                auditsAccess,
                readsLatest,
                consistency,
                quota,
                tokenHash,
                expiry.orElse(null)));
  }

  /** An operator would mean nothing by an empty list, but an identity without one may use all. */
  private static List<String> checkNotEmpty(List<String> list, String key, String noun) {
    if (list.isEmpty()) {
      throw new IllegalArgumentException(key + " is empty; omit it to allow all " + noun);
    }
    return list;
  }

  private static ConsistencyRules readConsistency(TomlSection section) {
    return new ConsistencyRules(
        section.findValue("default_read_level", ConsistencyRules::parseLevel).orElse(null),
        section
            .findValue("required_read_level", ConsistencyRules::parseLevel)
            .orElse(ReadLevel.ANY),
        section
            .findValue("default_sites", ConsistencyRules::parseSiteCount)
            .orElse(WriteRequest.DEFAULT_SITE_COUNT));
  }

  static Instant parseInstant(String text) {
    try {
      return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant(); // TOML allows both.
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected a time such as 2030-01-31T12:00:00Z, but found '%s'".formatted(text), e);
    }
  }

  static String parseFormatVersion(String text) {
    if (!text.equals(FORMAT_VERSION)) {
      throw new IllegalArgumentException(
          "this release reads format %s, but found %s".formatted(FORMAT_VERSION, text));
    }
    return text;
  }

  private static String formatArray(List<String> elements) {
    return elements.stream().map(IdentityFile::quoteText).collect(joining(", ", "[", "]"));
  }

  private static String quoteLevel(ReadLevel level) {
    return quoteText(ConsistencyRules.formatLevel(level));
  }

  private static String quoteText(String text) {
    return "\"" + Toml.tomlEscape(text) + "\"";
  }
}
