package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** F3 while a rolling restart changes the lease, so that the nodes of a site differ. */
class LeaseScenarioTest extends ScriptedScenario {
  private static final Duration LONG_LEASE = Duration.ofSeconds(5);

  LeaseScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void newLeaderWaitsForTheLeaseOfItsPredecessor() {
    List<Node> nodes = cluster.nodes.stream().filter(node -> node.site == 0).toList();
    nodes.forEach(node -> restartNode(node, LONG_LEASE));
    liveness.checkConvergence();
    nodes.stream()
        .filter(node -> !node.isLeader())
        .forEach(node -> restartNode(node, cluster.configuration.leaseDuration()));

    assertThat(measureFailoverNanos()).isGreaterThan(LONG_LEASE.toNanos());
    assertThat(measureFailoverNanos()).isLessThan(2 * SECOND);
  }

  private void restartNode(Node node, Duration leaseDuration) {
    node.crash();
    node.setLeaseDuration(leaseDuration);
    node.start();
  }

  /** Returns the simulated time from a crash of the leader to the next acknowledged write. */
  private long measureFailoverNanos() {
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "before"));
    Node leader = cluster.selectLeader(0);
    long startNanos = environment.loop.getNanos();
    leader.crash();
    // The client's random retry delay would count as failover time, so each poll sends a write.
    List<Status> statuses = new ArrayList<>();
    waitUntil(
        () -> {
          submitUpdate(0, KEY, reply -> statuses.add(reply.status()));
          return statuses.contains(Status.OK);
        });
    long failoverNanos = environment.loop.getNanos() - startNanos;
    leader.start();
    return failoverNanos;
  }
}
