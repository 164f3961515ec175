package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Site 1 forwards 5 writes a second to site 0, whose busy CPUs apply 50 changes a second. */
class ColdSiteScenarioTest extends ScriptedScenario {
  private static final long APPLY_TIME = 20 * MILLISECOND;
  private static final long WRITE_INTERVAL = 200 * MILLISECOND;
  private static final int WRITE_COUNT = 50;
  private static final int BACKLOG_COUNT = 500;
  private static final int BACKLOG_KEY_COUNT = 50;

  ColdSiteScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 100 << 20);
  }

  @BeforeEach
  void placeKeys() {
    insertKeyThrough(1);
    cluster.prefixOperator.setHomeSite("remote", 2);
    liveness.checkPrefixesAtHome();
  }

  @Test
  void runningSiteServesEveryWrite() {
    assertThat(forwardWritesToSlowSite()).containsOnly(Status.OK);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 93: writes time out at a restarted site that catches up on busy CPUs",
      withExceptions = AssertionError.class)
  void restartedSiteServesOrRefusesEveryWrite() {
    List<Status> statuses =
        runSetUp(
            () -> {
              restartSiteWithBacklog();
              return forwardWritesToSlowSite();
            });

    assertThat(statuses).doesNotContain(Status.UNKNOWN, Status.DEADLINE_EXCEEDED);
  }

  private void restartSiteWithBacklog() {
    cluster.getNodes(0).forEach(Node::crash);
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      submitUpdate(2, Key.of("remote" + index % BACKLOG_KEY_COUNT), _ -> {});
      environment.loop.runFor(20 * MILLISECOND);
    }
    cluster.getNodes(0).forEach(Node::start);
  }

  private List<Status> forwardWritesToSlowSite() {
    cluster.getNodes(0).forEach(node -> node.setApplyTime(APPLY_TIME));
    waitUntil(() -> cluster.getNodes(0).stream().anyMatch(Node::isLeader));
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < WRITE_COUNT; index++) {
      cluster.replyChecker.submitWrite(
          cluster.selectLeader(1), createDefaultUpdate(KEY), reply -> statuses.add(reply.status()));
      environment.loop.runFor(WRITE_INTERVAL);
    }
    waitUntil(() -> statuses.size() == WRITE_COUNT);
    return statuses;
  }
}
