package io.lineal.simulator;

import static io.lineal.core.format.InsertRecord.NO_HOME_SITE;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.ReplicaStatus.PrefixStatus;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** M9: prefixes that name their insert site. Site 0 is the default one. */
class PrefixScenarioTest extends ScriptedScenario {
  PrefixScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void formCluster() {
    liveness.checkConvergence();
  }

  @Test
  void homeSiteInsertsWithoutForwarding() {
    setHomeSite("a", 1);
    setHomeSite("ab", 2);

    assertThat(awaitVersion(update(1, Key.of("a1"), "name"))).isEqualTo(1);
    assertThat(awaitVersion(update(2, Key.of("ab1"), "name"))).isEqualTo(1);

    assertThat(cluster.nodes).allMatch(node -> node.getStatus().counters().forwards() == 0);
    liveness.checkPrefixesServeAlone();
  }

  @Test
  void removedPrefixReturnsToItsParentAndKeepsItsChildren() {
    setHomeSite("abc", 0);
    setHomeSite("a", 1);
    setHomeSite("ab", 2);
    awaitVersion(update(2, Key.of("ab1"), "name"));

    setHomeSite("ab", NO_HOME_SITE);

    assertThat(cluster.timelines.getMasterSite(Key.of("ab2"))).isEqualTo(1);
    assertThat(cluster.timelines.getMasterSite(Key.of("abc1"))).isEqualTo(0);
    assertThat(awaitVersion(update(1, Key.of("ab1"), "name"))).isEqualTo(2);
  }

  @Test
  void orderThatNamesAnUnusedSiteChangesNothing() {
    setHomeSite("a", 1);

    cluster.prefixOperator.sendOrder(2, "b", /* homeSite= */ 9);
    environment.loop.runFor(2 * SECOND);

    assertThat(getPrefixes(0)).containsExactly(new PrefixStatus("a", 1, 1, false));
  }

  @Test
  void prefixMovesWhileTheDefaultInsertSiteIsCutOff() {
    setHomeSite("a", 1);
    var _ = cluster.network.isolateSite(0);

    cluster.prefixOperator.setHomeSite("a", 2);

    waitUntil(() -> getPrefixes(1).equals(List.of(new PrefixStatus("a", 2, 2, false))));
    assertThat(awaitVersion(update(2, Key.of("a1"), "name"))).isEqualTo(1);
  }

  @Test
  void prefixWaitsForAHomeSiteThatLacksItsEarlierInserts() {
    setHomeSite("a", 0);
    cluster.network.stallStreams(0, 2, 5 * SECOND);
    awaitVersion(update(0, Key.of("a1"), "name"));
    setHomeSite("a", 1);

    cluster.prefixOperator.setHomeSite("a", 2);
    environment.loop.runFor(SECOND);

    assertThat(cluster.timelines.getMasterSite(Key.of("a2"))).isEqualTo(1);
    assertThat(awaitVersion(update(1, Key.of("a2"), "name"))).isEqualTo(1);
    waitUntil(() -> getPrefixes(1).equals(List.of(new PrefixStatus("a", 2, 2, false))));
  }

  @Test
  void prefixMovesToASiteWhoseLinksTakeOverASecond() {
    setHomeSite("a", 0);
    for (int step = 0; step < 8; step++) {
      cluster.network.addLatency(0, 2, SECOND / 5);
      cluster.network.addLatency(1, 2, SECOND / 5);
      writeForOneSecond();
    }

    cluster.prefixOperator.setHomeSite("a", 2);
    for (int second = 0; second < 10; second++) {
      writeForOneSecond();
    }

    assertThat(getPrefixes(0)).containsExactly(new PrefixStatus("a", 2, 2, false));
    assertThat(awaitVersion(update(2, Key.of("a1"), "name"))).isEqualTo(1);
  }

  @Test
  void prefixLeavesADrainedSiteAndReturns() {
    setHomeSite("a", 1);

    liveness.checkDrain(1);

    liveness.checkPrefixesAtHome();
  }

  @Test
  void rebuiltSiteKeepsItsPrefixes() {
    setHomeSite("a", 1);
    setHomeSite("ab", 0);
    destroySiteZero();
    assertThat(awaitVersion(update(1, Key.of("a1"), "name"))).isEqualTo(1);

    rebuildSiteZero();

    liveness.checkPrefixesAtHome();
    liveness.checkPrefixesServeAlone();
  }

  @Test
  void delayedRequestDoesNotUndoALaterChange() {
    moveWithOneOrder(1);
    Runnable heal =
        cluster.network.cutLinks(
            (from, to) -> from.site == 2 && to.site == 1, /* buffersMessages= */ true);
    cluster.prefixOperator.sendOrder(2, "a", 2);
    moveWithOneOrder(0);
    moveWithOneOrder(1);
    long version = cluster.timelines.getInsertRecord(Key.of("a")).version();

    heal.run();
    environment.loop.runFor(2 * SECOND);

    assertThat(cluster.timelines.getInsertRecord(Key.of("a")).version()).isEqualTo(version);
  }

  @Test
  void masterRefusesPrefixesBeyondTheLimit() {
    for (int index = 0; index <= Limits.MAX_PREFIX_COUNT; index++) {
      cluster.prefixOperator.sendOrder(0, "prefix" + index, 0);
    }
    environment.loop.runFor(SECOND);

    assertThat(getPrefixes(0)).hasSize(Limits.MAX_PREFIX_COUNT);
  }

  private void writeForOneSecond() {
    for (int count = 0; count < 10; count++) {
      submitUpdate(0, KEY, reply -> assertThat(reply.status()).isEqualTo(Status.OK));
      environment.loop.runFor(SECOND / 10);
    }
  }

  private void setHomeSite(String prefix, int homeSite) {
    cluster.prefixOperator.setHomeSite(prefix, homeSite);
    liveness.checkPrefixesAtHome();
  }

  private List<PrefixStatus> getPrefixes(int site) {
    return cluster.selectLeader(site).getStatus().prefixes();
  }

  private void moveWithOneOrder(int homeSite) {
    cluster.prefixOperator.sendOrder(0, "a", homeSite);
    waitUntil(
        () ->
            getPrefixes(0).stream()
                .anyMatch(
                    prefix -> prefix.homeSite() == homeSite && prefix.masterSite() == homeSite));
    environment.loop.runFor(SECOND / 4);
  }
}
