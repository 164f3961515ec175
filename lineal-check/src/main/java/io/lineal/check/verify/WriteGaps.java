package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.cluster.fault.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Measures outages as the intervals between the acknowledged writes of each probe. A probe writes
 * to one partition at one site, and has one call in flight.
 */
public final class WriteGaps {
  /** The time between two acknowledged writes, or after the last one if later calls failed. */
  record Gap(Call first, Call last) {
    long getMillis() {
      return TimeUnit.NANOSECONDS.toMillis(last.endNanos() - first.endNanos());
    }
  }

  private final List<Gap> gaps = new ArrayList<>();

  public WriteGaps(History history) {
    history.calls().stream()
        .filter(call -> !call.request().isRead() && KeyClass.isProbeKey(call.getKey()))
        .sorted(Comparator.comparingLong(Call::endNanos))
        .collect(Collectors.groupingBy(call -> KeyClass.getProbeName(call.getKey())))
        .values()
        .forEach(this::addGaps);
  }

  /** Returns the longest interval that overlaps {@code fault}, at the sites that it affects. */
  public long computeWorstGapMillis(Fault fault) {
    return findWorstGap(fault).map(Gap::getMillis).orElse(0L);
  }

  Optional<Gap> findWorstGap(Fault fault) {
    return gaps.stream()
        .filter(gap -> fault.affectsSite(gap.last().site()))
        .filter(gap -> fault.overlapsInterval(gap.first().endNanos(), gap.last().endNanos()))
        .max(Comparator.comparingLong(Gap::getMillis));
  }

  private void addGaps(List<Call> writes) {
    Call first = writes.getFirst();
    for (Call write : writes) {
      if (write.isAcknowledgedWrite() || write.id() == writes.getLast().id()) {
        gaps.add(new Gap(first, write));
        first = write;
      }
    }
  }
}
