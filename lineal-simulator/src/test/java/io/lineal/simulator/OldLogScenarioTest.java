package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Operation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** K5 on logs as release 0.1.0 wrote them, which have other sites' moves only by reference. */
class OldLogScenarioTest extends ScriptedScenario {
  OldLogScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 1 << 20);
  }

  @Test
  void rebuiltSuccessorReusesNoVersion() {
    checkRebuildOfSuccessor();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 89: a rebuild relies on moves that an old log lacks",
      withExceptions = Violation.class)
  void rebuiltSuccessorReusesNoVersionAfterAMoveByReference() {
    logMovesByReference();
    checkRebuildOfSuccessor();
  }

  private void checkRebuildOfSuccessor() {
    liveness.checkSitesServing();
    cluster.getNodes(1).getLast().crash(); // The log is kept for this standby.
    awaitVersion(updateAtSiteZero());
    awaitVersion(moveKey(KEY, 1));
    awaitVersion(moveKey(KEY, 0));
    awaitVersion(moveKey(KEY, 2));
    environment.loop.runFor(SECOND);
    var _ = cluster.network.isolateSite(2);
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(0, SiteSet.EMPTY.with(2));
    environment.loop.runFor(20 * SECOND);
    withdraw.run();
    long inheritedVersion = awaitVersion(updateAtSiteZero());

    destroySiteZero();
    restartWithEmptyDisks(cluster.getNodes(1));
    rebuildSiteZero();

    assertThat(awaitVersion(update(0, KEY, "name"))).isGreaterThan(inheritedVersion);
  }

  private Client.Call updateAtSiteZero() {
    return write(0, KEY, Operation.UPDATE, encodeField("name"), /* masterSite= */ 0);
  }
}
