package io.lineal.bench.workload;

import io.lineal.protocol.Key;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Determines whether a key belongs to this generator's {@link Share}. Immutable. */
public final class KeyOwnership {
  private final KeySpace keySpace;
  private final Predicate<Key> owned;
  private final BitSet foreignUsers = new BitSet();

  public KeyOwnership(Workload workload, Predicate<Key> owned) {
    this.keySpace = new KeySpace(workload.record());
    this.owned = owned;
    IntStream.range(0, workload.recordCount())
        .filter(user -> !ownsKey(user))
        .forEach(foreignUsers::set);
  }

  public boolean ownsKey(long keyId) {
    return owned.test(keySpace.createKey(keyId));
  }

  /** The same as {@link #ownsKey}, without hashing the key. */
  public boolean ownsUser(int user) {
    return !foreignUsers.get(user);
  }
}
