package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.Member;
import io.lineal.protocol.Key;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** F8: site 0 loses its storage disks before any site has copied the result of its rebuild. */
class RepeatedRebuildScenarioTest extends ScriptedScenario {
  private static final Key NEW_KEY = Key.of("new");

  RepeatedRebuildScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteThatKeptItsLogLosesNoWrite(boolean failsOver) {
    insertKeyThrough(1);
    liveness.checkConvergence();
    destroySiteZero();
    cluster.operator.rebuild(0);
    waitForSiteZero(Member::isServing);
    Runnable heal = cluster.network.isolateSite(0);
    awaitVersion(update(0, KEY, "password"));
    awaitVersion(update(0, KEY, "privacy"));
    awaitVersion(update(0, NEW_KEY, "password"));
    environment.loop.runFor(300 * SECOND);
    assertThat(cluster.getLog(0).getTrimPosition()).isGreaterThan(1);
    restartWithEmptyDisks(cluster.getNodes(0));
    heal.run();

    cluster.operator.rebuild(0);
    if (failsOver) {
      waitForSiteZero(member -> member.incarnation() == 2);
      environment.loop.runFor(SECOND);
      Node leader = cluster.selectLeader(0);
      leader.crash();
      leader.start();
    }
    liveness.checkSitesServing();
    liveness.checkConvergence();

    assertThat(cluster.timelines.getLatest(KEY).fields())
        .containsOnlyKeys("name", "password", "privacy");
    assertThat(cluster.timelines.getLatest(NEW_KEY).fields()).containsOnlyKeys("password");
    liveness.checkKeysWritable();
  }

  private void waitForSiteZero(Predicate<Member> condition) {
    assertThat(
            environment.loop.runUntil(
                () -> condition.test(cluster.timelines.getOwnMember(0)), 60 * SECOND))
        .isTrue();
  }
}
