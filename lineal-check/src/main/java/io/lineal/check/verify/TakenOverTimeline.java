package io.lineal.check.verify;

import static io.lineal.check.verify.RebuiltTimeline.OBSOLETE_CONDITION;
import static io.lineal.check.verify.RebuiltTimeline.VERSION_STEP;
import static io.lineal.check.verify.RebuiltTimeline.isRaised;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * P26: turns one key's calls around a takeover into a timeline without gaps, which the other checks
 * can read. It exempts only calls at the lost site: those that ended after the reported time with a
 * version that no other site has shown, and the freshness of reads once the takeover has begun.
 */
final class TakenOverTimeline {
  private static final long SCAN_MOVE_ID = Integer.MIN_VALUE;

  private final List<Call> calls;
  private final Takeover takeover;

  /** The calls whose version must survive, in version order. */
  private final List<Call> safeCalls;

  private final long newestSafeVersion;
  private final Optional<Call> firstRaisedCall;

  TakenOverTimeline(List<Call> calls, Takeover takeover) {
    this.calls = calls;
    this.takeover = takeover;
    safeCalls =
        calls.stream()
            .filter(call -> call.hasVersion() && isSafe(call))
            .sorted(
                Comparator.comparingLong(Call::getVersion)
                    .thenComparing(call -> !call.isAcknowledgedWrite())
                    .thenComparingLong(Call::endNanos))
            .toList();
    newestSafeVersion =
        safeCalls.stream()
            .mapToLong(Call::getVersion)
            .filter(version -> !isRaised(version))
            .max()
            .orElse(0);
    firstRaisedCall = safeCalls.stream().filter(call -> isRaised(call.getVersion())).findFirst();
  }

  /** Reports a raised version that does not build on every lower one that had to survive. */
  void checkKey(Consumer<Violation> violations) {
    for (int index = 1; index < safeCalls.size(); index++) {
      Call lower = safeCalls.get(index - 1);
      Call higher = safeCalls.get(index);
      if (higher.getVersion() > lower.getVersion()
          && removeSteps(higher.getVersion()) <= removeSteps(lower.getVersion())) {
        violations.accept(
            Violation.of(
                "P26",
                "a takeover lost a version that a surviving site had, or that precedes the reported range",
                lower,
                higher));
      }
    }
  }

  List<Call> normalizeCalls() {
    List<Call> normalized = new ArrayList<>();
    for (Call call : calls) {
      (isSafe(call) ? Optional.of(call) : exemptCall(call))
          .map(this::removeSteps)
          .ifPresent(normalized::add);
    }
    // The successor's scan gives a record its first raised version, unless a write has done so.
    firstRaisedCall
        .filter(
            first ->
                !first.isAcknowledgedWrite()
                    || removeSteps(first.getVersion()) > newestSafeVersion + 1)
        .map(
            first ->
                SiteCheck.createUnreportedMove(
                    SCAN_MOVE_ID, first.getKey(), takeover.command(), first.endNanos()))
        .ifPresent(normalized::add);
    return normalized;
  }

  /** Returns the acknowledged writes that no other site has shown. */
  long countExemptWrites() {
    return calls.stream()
        .filter(call -> call.isAcknowledgedWrite() && !isSafe(call))
        .filter(call -> call.getVersion() > newestSafeVersion)
        .count();
  }

  private boolean isSafe(Call call) {
    return !takeover.mayDependOnLostRange(call.site(), call.getKey(), call.endNanos())
        || isRaised(call.getVersion())
        || (call.isAcknowledgedWrite() && call.request().siteCount() > 1);
  }

  /** Returns what remains to be checked of a call at the lost site. */
  private Optional<Call> exemptCall(Call call) {
    if (call.getVersion() > newestSafeVersion) {
      return call.isAcknowledgedWrite() && !takeover.precedesCall(call.startNanos())
          ? Optional.of(RebuiltTimeline.makeIndeterminate(call))
          : Optional.empty();
    }
    if (!call.hasVersion()
        || call.isAcknowledgedWrite()
        || call.endNanos() < takeover.command().startNanos()) {
      return Optional.of(call);
    }
    return call.isSuccessfulRead() ? Optional.of(allowStaleResult(call)) : Optional.empty();
  }

  private static Call allowStaleResult(Call read) {
    Request request = read.request();
    return request.isLinearizable() || read.sessionId() != 0
        ? read.withResult(
            Request.createRead(request.key(), Request.Level.ANY, request.minVersion()),
            read.response())
        : read;
  }

  private Call removeSteps(Call call) {
    boolean isBelowMinimum = call.getVersion() < call.request().minVersion();
    return call.withResult(
        call.request()
            .withCondition(normalizeCondition(call))
            .withMinVersion(isBelowMinimum ? call.request().minVersion() : 0),
        call.response().withVersion(removeSteps(call.getVersion())));
  }

  /** A condition on an unraised version holds for no write after the one that raises it. */
  private long normalizeCondition(Call call) {
    long condition = call.request().condition();
    boolean raisesVersion = call.isAcknowledgedWrite() && firstRaisedCall.equals(Optional.of(call));
    return condition > 0
            && call.hasVersion()
            && condition / VERSION_STEP != call.getVersion() / VERSION_STEP
            && !raisesVersion
        ? OBSOLETE_CONDITION
        : removeSteps(condition);
  }

  private static long removeSteps(long version) {
    return version % VERSION_STEP;
  }
}
