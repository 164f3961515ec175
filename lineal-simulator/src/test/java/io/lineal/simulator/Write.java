package io.lineal.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lineal.core.format.Change;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.ReservedField;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One client write, across all its attempts. Its deadline is in simulated time. */
final class Write {
  /** T7: a repeat of a keyed write replaces it by one with a later deadline. */
  WriteRequest request;

  /** The attempts that a replica has received and has not refused. */
  int openAttemptCount;

  /** The version that it committed, or 0. */
  long version;

  /** The versions that it committed at sites that were taken over, and that did not survive. */
  final Set<Long> lostVersions = new HashSet<>();

  boolean acknowledged;

  /** I2: an earlier request with the same write ID, and another condition. */
  @Nullable Write earlierVariant;

  Write(WriteRequest request) {
    this.request = request;
  }

  /** Returns the request with this ID that can have made {@code mutation}, or else this one. */
  Write selectVariant(Version previous, Change mutation) {
    if (earlierVariant == null) {
      return this;
    }
    for (Write variant = this; variant != null; variant = variant.earlierVariant) {
      if (variant.openAttemptCount > 0
          && !variant.isCommitted()
          && FieldsFormat.getCount(variant.request.fields(), 0) > 0
          && variant.isConditionMet(previous)
          && variant.hasRevisionOf(mutation)) {
        return variant;
      }
    }
    return this;
  }

  /** Each attempt draws its own revision for a list of aliases. */
  private boolean hasRevisionOf(Change mutation) {
    List<String> lines = ReservedField.ALIASES.readLines(request.fields(), 0);
    return lines == null
        || lines.isEmpty()
        || new String(mutation.bytes(), ISO_8859_1).contains(lines.getFirst());
  }

  private boolean isConditionMet(Version previous) {
    return request.hasRevisionCondition()
        ? previous
            .fields()
            .getOrDefault("\0lineal:aliases", "")
            .startsWith(request.condition() + "")
        : request.isConditionMet(previous.number(), previous.isPresent());
  }

  boolean isCommitted() {
    return version > 0;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "write %x (%s %s if %d, sites %d, master %d)",
        request.writeId(),
        request.operation(),
        request.key(),
        request.condition(),
        request.siteCount(),
        request.masterSite());
  }
}
