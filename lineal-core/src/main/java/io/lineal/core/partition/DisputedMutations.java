package io.lineal.core.partition;

import io.lineal.core.format.Change;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * C10: the last mutations that this replica has repeated with another result than their master's.
 * Either of the two may be the suspect, so only the written fields are known to be right.
 */
public final class DisputedMutations {
  private static final int MAX_COUNT = 4096;

  private record MutationId(int origin, long sequence) {}

  private final SequencedSet<MutationId> mutationIds = new LinkedHashSet<>();

  void add(Change mutation) {
    mutationIds.add(new MutationId(mutation.getOrigin(), mutation.getSequence()));
    if (mutationIds.size() > MAX_COUNT) {
      mutationIds.removeFirst();
    }
  }

  public boolean contains(Change mutation) {
    return !mutationIds.isEmpty()
        && mutationIds.contains(new MutationId(mutation.getOrigin(), mutation.getSequence()));
  }
}
