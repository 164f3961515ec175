package io.lineal.security;

import io.lineal.config.Checks;
import io.lineal.config.ConfigException;
import io.lineal.config.TomlSection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The revoked certificates. A list of serial numbers would miss the earlier certificates of a
 * renewed node, which are in no file; see journal/revocation.md.
 *
 * @param minStartTimes by node name in lower case: a certificate with an earlier {@code notBefore}
 *     is revoked
 */
record RevocationList(Map<String, Instant> minStartTimes) {
  static final RevocationList EMPTY = new RevocationList(Map.of());

  private static final BinaryOperator<Instant> LATER =
      BinaryOperator.maxBy(Comparator.<Instant>naturalOrder());

  /** A file that may exist, but cannot be read, is an error. */
  static RevocationList read(Path file) throws IOException {
    if (Files.notExists(file)) {
      return EMPTY;
    }
    Map<String, Instant> times = new HashMap<>();
    try {
      TomlSection root = TomlSection.read(file).checkKeys("format", "nodes");
      var _ = root.getValue("format", IdentityFile::parseFormatVersion);
      for (TomlSection node : root.getSections("nodes")) {
        node.checkKeys("name", "min_not_before");
        times.merge(
            toLowerCase(node.getValue("name", Checks::checkName)),
            node.getValue("min_not_before", IdentityFile::parseInstant),
            LATER);
      }
    } catch (ConfigException e) {
      throw new IOException(e.getMessage(), e);
    }
    return new RevocationList(Map.copyOf(times));
  }

  String formatText() {
    StringBuilder text = new StringBuilder("format = 1\n");
    new TreeMap<>(minStartTimes)
        .forEach(
            (name, time) ->
                text.append("\n[[nodes]]\nname = \"" + name + "\"")
                    .append("\nmin_not_before = \"" + time + "\"\n"));
    return text.toString();
  }

  boolean isRevoked(X509Certificate certificate) {
    return !minStartTimes.isEmpty()
        && certificate
            .getNotBefore()
            .toInstant()
            .isBefore(getMinStartTime(CertificateAuthority.getNodeName(certificate)));
  }

  Instant getMinStartTime(String nodeName) {
    return minStartTimes.getOrDefault(toLowerCase(nodeName), Instant.EPOCH);
  }

  /** Returns a list that also revokes the certificates that start before {@code time}. */
  RevocationList withMinStartTime(String nodeName, Instant time) {
    Map<String, Instant> times = new HashMap<>(minStartTimes);
    times.merge(toLowerCase(nodeName), time, LATER);
    return new RevocationList(Map.copyOf(times));
  }

  private static String toLowerCase(String nodeName) {
    return nodeName.toLowerCase(Locale.ROOT);
  }
}
