package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** Loses a site with unsent writes, and takes it over. */
abstract class TakeoverScenario extends ScriptedScenario {
  static final Key NEW_KEY = Key.of("new");

  TakeoverScenario() {
    super(
        new Configuration(
            List.of(2, 2, 2, 2, 2),
            /* importsByValue= */ false,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 1 << 20,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ 1 << 20,
            /* maxLogBytes= */ 1 << 30,
            FaultRates.NONE));
  }

  @BeforeEach
  void insertRecordThatAllSitesKeep() {
    insertKeyThrough(2);
  }

  /** The successor's scan takes several seconds for these. */
  List<Key> insertManyKeys() {
    List<Key> keys = IntStream.range(0, 200).mapToObj(index -> Key.of("key" + index)).toList();
    keys.forEach(key -> awaitVersion(update(0, key, "name")));
    liveness.checkConvergence();
    return keys;
  }

  void loseWritesExceptAtStandbyOfSiteOne() {
    loseWritesExceptAtStandbyOf(1, /* nextMasterSite= */ 2);
  }

  /** Leaves that standby paused, and its leader without the imports that the log refers to. */
  void loseWritesExceptAtStandbyOf(int site, int nextMasterSite) {
    logMovesByReference();
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) ->
                (source.site == 0 || source.site == site)
                    && target.site != 0
                    && target.site != site,
            /* buffersMessages= */ false);
    awaitVersion(update(0, NEW_KEY, "lost"));
    awaitVersion(write(0, KEY, Operation.UPDATE, encodeField("lost"), nextMasterSite));
    environment.loop.runFor(SECOND / 2);
    cluster.getNodes(site).getLast().getProcess().pause();
    cutOff(0);
    restartWithEmptyDisks(List.of(cluster.getNodes(site).getFirst()));
    environment.loop.runFor(SECOND);
    heal.run();
  }

  void cutOff(int site) {
    var _ = cluster.network.isolateSite(site);
  }

  /** Returns as soon as one site has committed the end of the stream. */
  void takeOver(int site) {
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(4, SiteSet.EMPTY.with(site));
    assertThat(
            environment.loop.runUntil(
                () -> cluster.timelines.takeoverChecker.isTakenOver(site), 30 * SECOND))
        .isTrue();
    withdraw.run();
  }
}
