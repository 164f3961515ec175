package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.partition.HotKeyLimiter;
import io.lineal.core.partition.Partition;
import io.lineal.protocol.Counters;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

/** C9: the check of an intact record neither prevents a move nor waits for a timer. */
class RecordCheckScenarioTest extends ScriptedScenario {
  RecordCheckScenarioTest() {
    super(
        new Configuration(
            List.of(2, 2),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 16 << 20,
            /* memoryBytes= */ 1L << 30,
            /* retentionBytes= */ 100 << 20,
            /* maxLogBytes= */ 1L << 30,
            FaultRates.NONE));
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
    awaitVersion(update(0, KEY, "name"));
    liveness.checkConvergence();
  }

  @Test
  void hotKeyFollowsItsWriter() {
    for (int index = 0; index < 1500; index++) {
      submitUpdate(0, KEY, _ -> {});
      environment.loop.runFor(MILLISECOND);
    }
    environment.loop.runFor(SECOND);

    for (int index = 0; index < 3; index++) {
      awaitVersion(update(1, KEY, "name"));
    }

    assertThat(cluster.timelines.getMasterSite(KEY)).isEqualTo(1);
  }

  @Test
  void checkedWriteCountsOnceTowardsTheLimitOfAHotKey() {
    long remainingAfterUpdate = countRemainingWrites(Operation.UPDATE);

    assertThat(countRemainingWrites(Operation.INCREMENT))
        .isPositive()
        .isEqualTo(remainingAfterUpdate);
  }

  /** Only 250,000 writes to a key would set its limit, so this sets it directly. */
  private long countRemainingWrites(Operation operation) {
    Node leader = cluster.selectLeader(0);
    HotKeyLimiter limiter =
        assertThat(leader.getReplica())
            .extracting("partition", InstanceOfAssertFactories.type(Partition.class))
            .actual()
            .state()
            .getHotKeyLimiter();
    limiter.releaseKey(KEY);
    limiter.limitKey(KEY);
    List<Reply> replies = new ArrayList<>();
    byte[] field = Counters.encodeField("count".getBytes(UTF_8), 1);
    cluster.replyChecker.submitWrite(
        leader, createWrite(KEY, operation, field, WriteRequest.AUTOMATIC_MASTER), replies::add);
    waitUntil(() -> !replies.isEmpty());
    return Stream.generate(() -> limiter.tryAdmitWrite(KEY, /* isKeyed= */ false))
        .takeWhile(admitted -> admitted)
        .count();
  }

  @Test
  void incrementBehindAPendingUpdateWaitsForNoRetry() {
    byte[] amount = Counters.encodeField("count".getBytes(UTF_8), 1);
    for (int index = 0; index < 200; index++) {
      List<Reply> replies = new ArrayList<>();
      submitUpdate(0, KEY, replies::add);
      environment.loop.runFor(index * MILLISECOND / 50);
      long startNanos = environment.loop.getNanos();

      cluster.replyChecker.submitWrite(
          cluster.selectLeader(0),
          createWrite(KEY, Operation.INCREMENT, amount, WriteRequest.AUTOMATIC_MASTER),
          replies::add);
      waitUntil(() -> replies.size() == 2);

      assertThat(replies).map(Reply::status).containsOnly(Status.OK);
      assertThat(environment.loop.getNanos() - startNanos).isLessThan(100 * MILLISECOND);
    }
  }
}
