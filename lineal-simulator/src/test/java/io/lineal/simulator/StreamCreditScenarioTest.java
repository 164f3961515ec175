package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.Key;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** X8, X9: site 0 writes, and site 2 imports that more slowly, or from a slow queue. */
class StreamCreditScenarioTest extends ScriptedScenario {
  private static final int WRITE_COUNT = 1000;
  private static final int RECEIVER = 2;

  private long deliveredCount;

  StreamCreditScenarioTest() {
    super(
        new Configuration(
            List.of(2, 1, 1),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 1 << 20,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ 200 << 20,
            /* maxLogBytes= */ 400 << 20,
            FaultRates.NONE));
  }

  @BeforeEach
  void countDeliveredMutations() {
    liveness.checkConvergence();
    cluster.network.alterMessages(
        (target, bytes) -> {
          if (target.site == RECEIVER
              && MessageCodec.decode(bytes) instanceof Message.StreamBatch batch) {
            deliveredCount += batch.mutations().countChanges();
          }
          return bytes;
        });
  }

  @Test
  void failoverAtTheSourceRepeatsNothingThatTheImporterHolds() {
    Runnable endStall = fillStalledImporter();

    cluster.selectLeader(0).crash();
    environment.loop.runFor(3 * SECOND);

    assertEachMutationArrivesOnce(endStall);
  }

  @Test
  void changeToARelayRepeatsNothingThatTheImporterHolds() {
    Runnable endStall = fillStalledImporter();

    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source.site + target.site == RECEIVER && source.site != 1,
            /* buffersMessages= */ false);
    environment.loop.runFor(3 * SECOND);
    heal.run();
    environment.loop.runFor(SECOND);

    assertEachMutationArrivesOnce(endStall);
  }

  /** The search for the first mutation takes longer than the subscriber's longest timeout. */
  @Test
  void replayFromASlowQueueOutlastsTheSubscribersTimeouts() {
    Runnable heal = cluster.network.isolateSite(RECEIVER);
    writeBacklog();
    environment.loop.runFor(3 * SECOND);
    cluster.getLog(0).setMinReadLatency(SECOND);

    heal.run();

    assertThat(environment.loop.runUntil(() -> getImportedCount() > 0, 14 * SECOND)).isTrue();
  }

  private Runnable fillStalledImporter() {
    Runnable endStall = cluster.getLog(RECEIVER).stallDisks();
    writeBacklog();
    environment.loop.runFor(SECOND);
    assertThat(deliveredCount).isEqualTo(WRITE_COUNT);
    assertThat(getImportedCount()).isZero();
    return endStall;
  }

  private void assertEachMutationArrivesOnce(Runnable endStall) {
    endStall.run();
    assertThat(environment.loop.runUntil(() -> getImportedCount() == WRITE_COUNT, 5 * SECOND))
        .isTrue();
    assertThat(deliveredCount).isEqualTo(WRITE_COUNT);
  }

  private void writeBacklog() {
    byte[] fields = encodeLargeField(5000);
    for (int index = 0; index < WRITE_COUNT; index++) {
      submitUpdate(0, Key.of("user" + index), fields, _ -> {});
      environment.loop.runFor(2 * MILLISECOND);
    }
  }

  private long getImportedCount() {
    return cluster.selectLeader(RECEIVER).getStatus().cursor().get(0);
  }
}
