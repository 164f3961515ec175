package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.cluster.fault.Fault;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Turns one key's calls around a site rebuild (F8) into a timeline without gaps, which the other
 * checks can read. It subtracts {@link #VERSION_STEP} from raised versions, and marks each write
 * that the destruction may have lost as indeterminate.
 */
final class RebuiltTimeline {
  /** What the first rebuild of a cluster adds to a version. */
  static final long VERSION_STEP = 1_000_000_000;

  /** A condition that no version meets, like one from before the rebuild. */
  static final long OBSOLETE_CONDITION = Long.MAX_VALUE / 2;

  private final List<Call> calls;
  private final Optional<Fault> destruction;
  private final Optional<Call> newestSafeCall;

  /** {@code destruction} is empty if the site kept its queue, and so must lose nothing. */
  RebuiltTimeline(List<Call> calls, Optional<Fault> destruction) {
    this.calls = calls;
    this.destruction = destruction;
    this.newestSafeCall =
        calls.stream()
            .filter(call -> call.hasVersion() && !isRaised(call.getVersion()) && isSafe(call))
            .reduce((first, second) -> second.getVersion() > first.getVersion() ? second : first);
  }

  /** Reports a rebuild that continued from a version below one that had to survive. */
  void checkKey(Consumer<Violation> violations) {
    newestSafeCall.ifPresent(
        safe ->
            calls.stream()
                .filter(call -> isRaised(call.getVersion()))
                .filter(call -> getPrecedingVersion(call) < safe.getVersion())
                .findFirst()
                .map(
                    call ->
                        Violation.of(
                            safe.request().siteCount() > 1 ? "T5" : "F8",
                            "a rebuild lost a version that a surviving queue or site had",
                            safe,
                            call))
                .ifPresent(violations));
  }

  List<Call> normalizeCalls() {
    return calls.stream()
        .filter(call -> !mayBeLost(call) || call.isAcknowledgedWrite())
        .map(call -> mayBeLost(call) ? makeIndeterminate(call) : removeStep(call))
        .toList();
  }

  /** Returns the acknowledged writes that the timeline after the rebuild does not build on. */
  long countLostWrites() {
    long keptVersion =
        calls.stream()
            .filter(call -> call.hasVersion() && !precedesDestruction(call))
            .filter(
                call ->
                    isRaised(call.getVersion()) || call.request().level() == Request.Level.AUDIT)
            .mapToLong(RebuiltTimeline::getPrecedingVersion)
            .min()
            .orElse(Long.MAX_VALUE);
    return calls.stream()
        .filter(call -> mayBeLost(call) && call.isAcknowledgedWrite())
        .filter(call -> call.getVersion() > keptVersion)
        .count();
  }

  /** A session that has overflowed reads at the master, which may be the destroyed site. */
  private boolean isSafe(Call call) {
    if (!precedesDestruction(call)) {
      return true;
    }
    boolean isElsewhere = call.site() != destruction.orElseThrow().site();
    return call.isAcknowledgedWrite()
        ? isElsewhere || call.request().siteCount() > 1
        : isElsewhere && !call.isLatestRead() && call.sessionId() == 0;
  }

  private boolean precedesDestruction(Call call) {
    return destruction.isPresent() && call.startNanos() < destruction.get().endNanos();
  }

  private boolean mayBeLost(Call call) {
    return precedesDestruction(call)
        && call.getVersion() > newestSafeCall.map(Call::getVersion).orElse(0L);
  }

  /** The condition keeps the write at its own version, if it has any. */
  static Call makeIndeterminate(Call write) {
    return write.withResult(
        write.request().withCondition(write.getVersion() - 1),
        Response.createFailure(Response.Outcome.UNKNOWN, "acknowledged by a lost site"));
  }

  private static Call removeStep(Call call) {
    Request request = call.request();
    boolean isAnswerRaised = isRaised(call.getVersion());
    long condition =
        isAnswerRaised && request.condition() > 0 && !isRaised(request.condition())
            ? OBSOLETE_CONDITION
            : removeStep(request.condition());
    long minVersion =
        isAnswerRaised && !isRaised(request.minVersion()) ? 0 : removeStep(request.minVersion());
    return call.withResult(
        request.withCondition(condition).withMinVersion(minVersion),
        call.response().withVersion(removeStep(call.getVersion())));
  }

  private static long getPrecedingVersion(Call call) {
    return removeStep(call.getVersion()) - (call.isAcknowledgedWrite() ? 1 : 0);
  }

  private static long removeStep(long version) {
    return isRaised(version) ? version - VERSION_STEP : version;
  }

  static boolean isRaised(long version) {
    return version >= VERSION_STEP;
  }
}
