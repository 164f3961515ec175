package io.lineal.bench.verify;

import io.lineal.bench.verify.Violations.Kind;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The timeline of one sampled key: the write that holds each version, and the contents that were
 * read at each version, as one write ID per field. Memory grows with versions, not with reads.
 */
final class KeyHistory {
  /** Bounds the memory of a very hot key, whose later versions get only the inline checks. */
  static final int MAX_VERSION_COUNT = 20_000;

  private final long keyId;
  private final int initialVersion;
  private final int[] initialContents;
  private final Violations violations;
  private final Map<Integer, SentWrite> commits = new ConcurrentHashMap<>();
  private final Map<Integer, int[]> observedContents = new ConcurrentHashMap<>();
  private final Queue<SentWrite> unknownWrites = new ConcurrentLinkedQueue<>();

  KeyHistory(long keyId, int initialVersion, int[] initialContents, Violations violations) {
    this.keyId = keyId;
    this.initialVersion = initialVersion;
    this.initialContents = initialContents.clone();
    this.violations = violations;
    observedContents.put(initialVersion, this.initialContents);
  }

  void addCommit(int version, SentWrite write) {
    if (isTracked(version) && commits.putIfAbsent(version, write) != null) {
      violations.addViolation(Kind.FORKED_VERSION, keyId, "two writes hold version " + version);
    }
  }

  void addUnknownWrite(SentWrite write) {
    if (isTracked(write.seenVersion())) {
      unknownWrites.add(write);
    }
  }

  void addObservation(int version, int[] writeIds) {
    if (version < initialVersion) {
      violations.addViolation(
          Kind.STALE_ANY_READ,
          keyId,
          String.format(
              Locale.ROOT, "version %d, although all replicas had %d", version, initialVersion));
    } else if (isTracked(version)) {
      int[] first = observedContents.get(version);
      if (first == null) {
        first = observedContents.putIfAbsent(version, writeIds.clone());
      }
      if (first != null && !Arrays.equals(first, writeIds)) {
        violations.addViolation(
            Kind.FORKED_VERSION, keyId, "version " + version + " was read with two contents");
      }
    }
  }

  /**
   * Replays the writes in version order and compares every read with the result. All requests must
   * have ended.
   *
   * @return the number of versions that were checked
   */
  int checkTimeline(int finalVersion) {
    int versionCount = Math.clamp((long) finalVersion - initialVersion, 0, MAX_VERSION_COUNT);
    int[] expected = initialContents.clone();
    // True for a field that an unacknowledged version may have changed since it was last known.
    boolean[] uncertain = new boolean[expected.length];
    for (int version = initialVersion + 1; version <= initialVersion + versionCount; version++) {
      SentWrite write = commits.get(version);
      if (write == null) {
        Arrays.fill(uncertain, true);
      } else {
        for (int field : write.fields()) {
          expected[field] = write.writeId();
          uncertain[field] = false;
        }
      }
      int[] observed = observedContents.get(version);
      if (observed != null) {
        checkContents(version, observed, expected, uncertain);
        expected = observed.clone();
        Arrays.fill(uncertain, false);
      }
    }
    return versionCount;
  }

  private void checkContents(int version, int[] observed, int[] expected, boolean[] uncertain) {
    for (int field = 0; field < observed.length; field++) {
      if (observed[field] != expected[field]
          && !(uncertain[field] && isUnknownWrite(observed[field]))) {
        violations.addViolation(
            Kind.WRONG_CONTENTS,
            keyId,
            String.format(
                Locale.ROOT,
                "field %d of version %d is from write %d; expected write %d",
                field,
                version,
                observed[field],
                expected[field]));
        return;
      }
    }
  }

  private boolean isUnknownWrite(int writeId) {
    return unknownWrites.stream().anyMatch(write -> write.writeId() == writeId);
  }

  private boolean isTracked(int version) {
    return version - initialVersion <= MAX_VERSION_COUNT;
  }
}
