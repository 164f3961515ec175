package io.lineal.bench.verify;

import io.lineal.bench.workload.KeySpace;
import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.List;

/** Counts wrong answers, and keeps the first few as examples. Thread-safe. */
public final class Violations {
  public static final int MAX_EXAMPLE_COUNT = 20;

  private final KeySpace keySpace;
  private final List<Violation> examples = new ArrayList<>();
  private long count;

  /** The promise that an answer broke. */
  public enum Kind {
    CORRUPT_FIELD,
    MISSING_FIELD,
    UNCOMMITTED_VERSION,
    STALE_ANY_READ,
    STALE_MONOTONIC_READ,
    STALE_SESSION_READ,
    STALE_LATEST_READ,
    WRONG_CONDITION_RESULT,
    FORKED_VERSION,
    WRONG_CONTENTS,
    WRONG_COUNTER_VALUE,
    LOST_WRITE,
    DIVERGED_REPLICAS
  }

  /** One wrong answer. The detail names versions and fields, never values. */
  public record Violation(Kind kind, String key, String detail) {}

  Violations(KeySpace keySpace) {
    this.keySpace = keySpace;
  }

  void addViolation(Kind kind, long keyId, String detail) {
    addViolation(kind, keySpace.createKey(keyId), detail);
  }

  synchronized void addViolation(Kind kind, Key key, String detail) {
    count++;
    if (examples.size() < MAX_EXAMPLE_COUNT) {
      examples.add(new Violation(kind, key.toString(), detail));
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<Violation> getExamples() {
    return List.copyOf(examples);
  }
}
