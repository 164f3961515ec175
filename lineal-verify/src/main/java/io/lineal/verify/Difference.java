package io.lineal.verify;

import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/**
 * A key whose replicas differ by more than lag. It holds no field values.
 *
 * @param key decoded as UTF-8; {@code keyBase64} is exact
 * @param suspects the nodes that conflict with the majority; empty if there is no majority
 */
public record Difference(
    String key, String keyBase64, List<String> suspects, List<Version> replicas) {
  /** What one node holds. */
  public record Version(String node, long version, String hash) {}

  static Difference of(Comparison comparison) {
    return new Difference(
        comparison.key().toString(),
        Base64.getEncoder().encodeToString(comparison.key().getBytes()),
        comparison.findSuspects(),
        comparison.copies().stream()
            .map(
                copy ->
                    new Version(
                        copy.replica().getName(),
                        copy.digest().version(),
                        HexFormat.of().toHexDigits(copy.digest().hash())))
            .toList());
  }
}
