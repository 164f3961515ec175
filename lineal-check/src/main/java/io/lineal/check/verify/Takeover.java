package io.lineal.check.verify;

import io.lineal.check.history.HashCall;
import io.lineal.check.history.History;
import io.lineal.check.history.LostRange;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Fault;
import java.util.List;
import java.util.Optional;

/**
 * The takeover of a history, which has at most one.
 *
 * @param rejoinNanos the start of the lost site's rebuild, or {@link Long#MAX_VALUE}
 */
record Takeover(Fault command, List<LostRange> lostRanges, long rejoinNanos) {
  static Optional<Takeover> findIn(History history) {
    long rejoinNanos =
        history.findFaults(Fault.Kind.REBUILD_SITE).stream()
            .mapToLong(Fault::startNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    return history.findFaults(Fault.Kind.TAKE_OVER_SITE).stream()
        .findFirst()
        .map(command -> new Takeover(command, history.lostRanges(), rejoinNanos));
  }

  /** Returns true for a call at the lost site that ended after the reported time. */
  boolean mayDependOnLostRange(int site, String key, long endNanos) {
    return site == command.site()
        && endNanos < rejoinNanos
        && lostRanges.stream()
            .anyMatch(range -> range.containsKey(key) && endNanos > range.afterNanos());
  }

  /** Returns true if a call of the lost site began too late to reach any other site. */
  boolean precedesCall(long startNanos) {
    return command.endNanos() < startNanos;
  }

  /** A hash command has no version, so the reported time alone says whether it may be lost. */
  HashCall normalizeCall(HashCall call) {
    if (call.outcome() == Outcome.REFUSED
        || !mayDependOnLostRange(call.site(), call.getKey(), call.endNanos())) {
      return call;
    }
    Outcome outcome = precedesCall(call.startNanos()) ? Outcome.REFUSED : Outcome.UNKNOWN;
    return new HashCall(
        call.site(), call.words(), call.startNanos(), call.endNanos(), outcome, call.reply());
  }
}
