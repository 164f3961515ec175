package io.lineal.check.verify;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.cluster.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** P20: in a run whose only faults are planned restarts, no request fails. */
final class RestartCheck {
  /** How long a load balancer may go on sending to a node after its SIGTERM. */
  private static final long BALANCER_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final History history;
  private final Consumer<Violation> violations;
  private final List<Fault> restarts;

  RestartCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
    restarts = history.findFaults(Fault.Kind.ROLLING_RESTART);
  }

  void checkCalls() {
    if (restarts.isEmpty() || restarts.size() < history.faults().size()) {
      return;
    }
    history.calls().stream()
        .filter(call -> hasFailed(call) && mustSucceed(call))
        .map(call -> Violation.of("P20", "a request failed during a rolling restart", call))
        .forEach(violations);
  }

  /** A Redis Cluster client follows {@code MOVED}. */
  static boolean hasFailed(Call call) {
    Response response = call.response();
    return !call.hasVersion() && !response.detail().equals("MOVED");
  }

  /** The relay injects faults of its own, and a {@code REPLICA} read is for one node only. */
  static boolean canAlwaysSucceed(Call call) {
    return call.protocol() != Call.Protocol.RELAYED
        && call.request().level() != Request.Level.REPLICA
        && call.request().minVersion() != Request.UNREACHED_VERSION;
  }

  /** A call that ended before the first restart was not affected. */
  private boolean mustSucceed(Call call) {
    return call.endNanos() >= restarts.getFirst().startNanos()
        && canAlwaysSucceed(call)
        && !call.response().detail().equals(Response.PREVIOUS_RELEASE_UNKNOWN)
        && restarts.stream().noneMatch(restart -> isSentToRemovedNode(call, restart));
  }

  private static boolean isSentToRemovedNode(Call call, Fault restart) {
    return call.node().equals(restart.target())
        && call.startNanos() > restart.startNanos() + BALANCER_DELAY_NANOS
        && call.startNanos() < restart.endNanos();
  }
}
