package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static io.lineal.simulator.Violation.require;

import io.lineal.core.format.Change;
import io.lineal.core.format.KeyedWrite;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * T7: checks that the logs have one result for each idempotency key, and that every final reply is
 * that result. Only a result that was lost with its site may be followed by another.
 */
final class KeyChecker {
  /** By then the memory of T1 has forgotten the write. */
  private static final long LATE_NANOS = 12 * SECOND;

  private final Environment environment;
  private final Timelines timelines;
  private final Map<Long, List<LoggedResult>> resultsById = new HashMap<>();
  private final Map<Integer, Integer> lossCountsBySite = new HashMap<>();

  private record LoggedResult(KeyedWrite result, int site, int lossCount, long nanos) {}

  KeyChecker(Environment environment, Timelines timelines) {
    this.environment = environment;
    this.timelines = timelines;
  }

  /** Notes that {@code site} has lost its log or its stores. */
  void recordLoss(int site) {
    lossCountsBySite.merge(site, 1, Integer::sum);
  }

  void recordChange(int site, Change change) {
    if (change.getKind() == Change.Kind.OUTCOME) {
      change.getKeyedWrites().writes().forEach(result -> recordResult(site, result));
    } else if (change.isMutation() && change.getOrigin() == site && change.hasStamp()) {
      recordResult(site, KeyedWrite.ofMutation(change));
    }
  }

  private void recordResult(int site, KeyedWrite result) {
    List<LoggedResult> results =
        resultsById.computeIfAbsent(result.writeId(), _ -> new ArrayList<>());
    environment.trace(
        "site %d commits %s for write %x", site, result.getStatus(), result.writeId());
    require(
        timelines.takeoverChecker.isTakenOver(site) || results.stream().allMatch(this::mayBeLost),
        "second result",
        "site %d logged %s for %s after %s",
        site,
        result.getStatus(),
        timelines.getWrite(result.writeId()),
        results);
    results.add(
        new LoggedResult(
            result, site, lossCountsBySite.getOrDefault(site, 0), environment.loop.getNanos()));
  }

  /** {@link Timelines} checks separately that no surviving mutation is repeated. */
  private boolean mayBeLost(LoggedResult logged) {
    return timelines.takeoverChecker.isTakenOver(logged.site())
        || logged.lossCount() < lossCountsBySite.getOrDefault(logged.site(), 0);
  }

  /** {@code stamp} is that of the attempt. */
  void checkReply(Write write, IdempotencyStamp stamp, Reply reply) {
    List<LoggedResult> results = resultsById.getOrDefault(write.request.writeId(), List.of());
    Status status = reply.status();
    require(
        !stamp.isFinal(status)
            || results.stream().anyMatch(logged -> explains(logged.result(), stamp, reply)),
        "not the first result",
        "%s got %s; its results are %s",
        write,
        reply,
        results);
    boolean isLate =
        !results.isEmpty() && environment.loop.getNanos() - results.getFirst().nanos() > LATE_NANOS;
    switch (status) {
      case OK -> environment.count(Coverage.LATE_REPEAT_ACKNOWLEDGED, isLate ? 1 : 0);
      case CONDITION_FAILED -> environment.count(Coverage.LATE_REPEAT_REJECTED, isLate ? 1 : 0);
      case KEY_REUSED -> environment.count(Coverage.KEY_REUSED);
      case KEY_EXPIRED -> environment.count(Coverage.FORGOTTEN_KEY_REFUSED, results.size());
      case KEY_IN_FUTURE -> environment.count(Coverage.KEY_IN_FUTURE);
      default -> {}
    }
  }

  private static boolean explains(KeyedWrite result, IdempotencyStamp stamp, Reply reply) {
    if (result.fingerprint() != stamp.fingerprint()) {
      return reply.status() == Status.KEY_REUSED;
    }
    return reply.status() == result.getStatus()
        && reply.getVersion() == result.toRecentWrite().version()
        && (reply.status() != Status.CONDITION_FAILED || reply.affectedCount() == result.result());
  }
}
