package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.cluster.fault.Fault;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The promises that mastership follows the writer, and that failover is not per record. */
final class MastershipCheck {
  private static final long MAX_GAP_GROWTH_MILLIS = 200;

  private final History history;
  private final Consumer<Violation> violations;

  MastershipCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  /** P15: the last of a site's consecutive writes to a travel key finds it mastered there. */
  void checkMoves() {
    Map<String, Call> lastWrites = new HashMap<>();
    history.calls().stream()
        .filter(call -> call.isAcknowledgedWrite() && KeyClass.TRAVEL.containsKey(call.getKey()))
        .sorted(Comparator.comparingLong(Call::endNanos))
        .forEach(write -> lastWrites.put(write.getKey() + "@" + write.site(), write));
    for (Call write : lastWrites.values()) {
      if (write.response().masterSite() != write.site()) {
        violations.accept(
            Violation.of("P15", "a record did not move to the site that keeps writing it", write));
      }
    }
  }

  /** P16: compares the median write gaps at the lowest and the highest record count. */
  void checkFailoverScaling() {
    NavigableMap<Long, List<Fault>> samples =
        history.findFaults(Fault.Kind.FAILOVER_SAMPLE).stream()
            .collect(Collectors.groupingBy(Fault::recordCount, TreeMap::new, Collectors.toList()));
    if (samples.isEmpty()) {
      return;
    }
    WriteGaps gaps = new WriteGaps(history);
    long smallGapMillis = computeMedianGapMillis(gaps, samples.firstEntry().getValue());
    long largeGapMillis = computeMedianGapMillis(gaps, samples.lastEntry().getValue());
    if (largeGapMillis > smallGapMillis + MAX_GAP_GROWTH_MILLIS) {
      violations.accept(
          Violation.of(
              "P16",
              String.format(
                  Locale.ROOT,
                  "the write gap is %d ms with %d records and %d ms with %d",
                  smallGapMillis,
                  samples.firstKey(),
                  largeGapMillis,
                  samples.lastKey())));
    }
  }

  private static long computeMedianGapMillis(WriteGaps gaps, List<Fault> faults) {
    return faults.stream()
        .mapToLong(gaps::computeWorstGapMillis)
        .sorted()
        .toArray()[faults.size() / 2];
  }
}
