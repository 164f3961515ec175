package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O7: site 1 forwards writes to site 0, which has capacity for all of them. */
class ForwardWindowScenarioTest extends ScriptedScenario {
  private final List<Status> statuses = new ArrayList<>();
  private int submittedCount;

  ForwardWindowScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void setMaster() {
    liveness.checkConvergence();
    cluster.prefixOperator.setHomeSite("user", 0);
    liveness.checkPrefixesAtHome();
  }

  /** Bug 95: the stall once counted as a queue, so the held writes were refused at its end. */
  @Test
  void stallOfTheLinkCausesNoRefusal() {
    Runnable heal = () -> {};
    for (int millis = 0; millis < 2000; millis += 2) {
      if (millis == 200) {
        heal =
            cluster.network.cutLinks(
                (from, to) -> from.site + to.site == 1, /* buffersMessages= */ true);
      } else if (millis == 1200) {
        heal.run();
      }
      submitPlainWrite();
      environment.loop.runFor(2 * MILLISECOND);
    }
    assertAllWritesSucceed();
  }

  @Test
  void writesThatAwaitASlowThirdSiteDelayNoOthers() {
    cluster.network.addLatency(0, 2, 900 * MILLISECOND);
    environment.loop.runFor(3 * SECOND);
    for (int index = 0; index < 1000; index++) {
      cluster.replyChecker.submitWrite(
          cluster.selectLeader(1),
          createWrite(
              Key.of("user-durable" + index),
              Operation.UPDATE,
              encodeField("name"),
              /* siteCount= */ 3,
              WriteRequest.AUTOMATIC_MASTER),
          _ -> {});
      if (index % 3 == 0) {
        submitPlainWrite();
      }
      environment.loop.runFor(3 * MILLISECOND);
    }
    assertAllWritesSucceed();
  }

  private void submitPlainWrite() {
    submitUpdate(1, Key.of("user" + submittedCount++), reply -> statuses.add(reply.status()));
  }

  private void assertAllWritesSucceed() {
    waitUntil(() -> statuses.size() == submittedCount);
    assertThat(statuses).containsOnly(Status.OK);
  }
}
