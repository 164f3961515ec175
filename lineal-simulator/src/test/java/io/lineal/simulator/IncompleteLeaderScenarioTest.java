package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.SiteCommand;
import io.lineal.protocol.Operation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** B5: site 0 restarts during a cut, and lacks an import that its log has by reference. */
class IncompleteLeaderScenarioTest extends ScriptedScenario {
  IncompleteLeaderScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 26);
    liveness.checkConvergence();
  }

  @Test
  void servesItsOwnRecord() {
    assertThat(awaitVersion(readAfterRestart(update(0, KEY, "name")))).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 940: an incomplete leader awaits its peers' clocks until the cut ends",
      withExceptions = AssertionError.class)
  void servesItsOwnRecordWithAnExpiryTime() {
    Write write = createExpiringWrite(Operation.UPDATE, "name", Duration.ofDays(1));
    Client.Call read = runSetUp(() -> readAfterRestart(client.write(0, write)));
    waitUntil(read::isDone);

    assertThat(read.getFinalReply()).as("the reply before the timeout").isNotNull();
    assertThat(awaitVersion(read)).isEqualTo(1);
  }

  /** Returns a read of {@link #KEY}, which {@code insert} creates, 30 s after the restart. */
  private Client.Call readAfterRestart(Client.Call insert) {
    awaitVersion(insert);
    awaitVersion(write(1, OTHER_KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 1));
    awaitVersion(update(1, OTHER_KEY, "theme"));
    liveness.checkConvergence();
    var _ = cluster.network.isolateSite(0);
    restartWithEmptyDisks(cluster.getNodes(0));
    environment.loop.runFor(10 * SECOND);
    cluster.selectLeader(0).run(replica -> replica.handleCommand(new SiteCommand.Confirm()));
    environment.loop.runFor(20 * SECOND);
    assertThat(cluster.selectLeader(0).getStatus().readable()).as("has every import").isFalse();
    return readAny(0, KEY);
  }
}
