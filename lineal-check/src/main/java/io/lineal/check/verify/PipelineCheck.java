package io.lineal.check.verify;

import io.lineal.check.history.Call;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P23: the requests of one pipeline to one key take effect in the order of their call IDs. */
final class PipelineCheck {
  private record Result(Call call, long version) {}

  private final Timeline timeline;
  private final Consumer<Violation> violations;

  PipelineCheck(Timeline timeline, Consumer<Violation> violations) {
    this.timeline = timeline;
    this.violations = violations;
  }

  void checkKey() {
    Stream<Result> knownResults =
        timeline.getVersionedCalls().stream().map(call -> new Result(call, call.getVersion()));
    Stream<Result> resolvedWrites =
        timeline.getResolvedCandidates().entrySet().stream()
            .map(entry -> new Result(entry.getValue().write(), entry.getKey()));
    Stream.concat(knownResults, resolvedWrites)
        .filter(result -> isOrdered(result.call()))
        .sorted(Comparator.comparingLong(result -> result.call().id()))
        .collect(Collectors.groupingBy(result -> result.call().batchId()))
        .values()
        .forEach(this::checkPipeline);
  }

  private void checkPipeline(List<Result> results) {
    for (int index = 1; index < results.size(); index++) {
      Result earlier = results.get(index - 1);
      Result later = results.get(index);
      if (later.version() < earlier.version() + (later.call().request().isRead() ? 0 : 1)) {
        violations.accept(
            Violation.of(
                "P23",
                "a request took effect before an earlier one of its pipeline",
                earlier.call(),
                later.call()));
      }
    }
  }

  /** The Java client orders only writes. */
  private static boolean isOrdered(Call call) {
    boolean hasConnection =
        call.protocol() == Call.Protocol.HTTP || call.protocol() == Call.Protocol.REDIS;
    return call.batchId() != 0 && (hasConnection || !call.request().isRead());
  }
}
