package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.Fault;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Measures outages as the intervals between acknowledged writes to each probe key. */
public final class WriteGaps {
  private final Collection<List<Call>> writesByKey;

  public WriteGaps(History history) {
    writesByKey =
        history.calls().stream()
            .filter(call -> call.isAcknowledgedWrite() && KeyClass.PROBE.containsKey(call.getKey()))
            .sorted(Comparator.comparingLong(Call::endNanos))
            .collect(Collectors.groupingBy(Call::getKey))
            .values();
  }

  /** Returns the longest interval that overlaps {@code fault}, at the sites that it affects. */
  public long computeWorstGapMillis(Fault fault) {
    long worstNanos = 0;
    for (List<Call> writes : writesByKey) {
      for (int index = 1; index < writes.size(); index++) {
        long fromNanos = writes.get(index - 1).endNanos();
        long toNanos = writes.get(index).endNanos();
        if (fault.affectsSite(writes.get(index).site())
            && fault.overlapsInterval(fromNanos, toNanos)) {
          worstNanos = Math.max(worstNanos, toNanos - fromNanos);
        }
      }
    }
    return TimeUnit.NANOSECONDS.toMillis(worstNanos);
  }
}
