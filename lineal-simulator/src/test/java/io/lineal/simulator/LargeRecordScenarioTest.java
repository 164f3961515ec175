package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O1, O2: small requests for a large record. */
class LargeRecordScenarioTest extends ScriptedScenario {
  private static final int RECORD_BYTES = 100_000;
  private static final int MEMORY_BYTES = 40 * RECORD_BYTES;

  private final List<Status> replies = new ArrayList<>();

  LargeRecordScenarioTest() {
    super(
        new Configuration(
            List.of(2),
            /* importsByValue= */ true,
            /* suspicionTimeout= */ Duration.ofMillis(250),
            /* historyBytes= */ 1 << 20,
            MEMORY_BYTES,
            /* retentionBytes= */ 100 << 20,
            /* maxLogBytes= */ 200 << 20,
            FaultRates.NONE));
  }

  @BeforeEach
  void writeLargeRecord() {
    liveness.checkConvergence();
    awaitVersion(
        write(0, KEY, Operation.UPDATE, encodeLargeField(RECORD_BYTES), /* masterSite= */ 0));
    liveness.checkConvergence();
  }

  @Test
  void eachOrderedUpdateIsChargedForTheWholeRecord() {
    long firstPosition = cluster.selectLeader(0).getStatus().position();

    submitUpdates(100);

    assertThat(replies).containsOnly(Status.OK);
    long entryCount = cluster.selectLeader(0).getStatus().position() - firstPosition;
    assertThat(entryCount).isGreaterThanOrEqualTo(100 / (MEMORY_BYTES / 4 / RECORD_BYTES));
  }

  @Test
  void excessIsRefusedAndItsMemoryIsReleased() {
    submitUpdates(1500);
    assertThat(replies).containsOnly(Status.OK, Status.OVERLOADED);

    submitUpdates(100);
    assertThat(replies).containsOnly(Status.OK);
  }

  @Test
  void waitingWritesAreLimitedAndDoNotBlockReads() {
    for (int index = 0; index < 40; index++) {
      submitUpdate(
          0,
          Key.of("user" + index),
          encodeLargeField(RECORD_BYTES),
          reply -> replies.add(reply.status()));
    }
    List<Status> readStatuses = new ArrayList<>();
    cluster.replyChecker.submitRead(
        cluster.selectLeader(0),
        new ReadRequest(0, KEY, environment.loop.getNanos() + TIMEOUT, ReadLevel.LATEST, 0),
        reply -> readStatuses.add(reply.status()));
    waitUntil(() -> replies.size() == 40 && readStatuses.size() == 1);

    assertThat(Collections.frequency(replies, Status.OK))
        .isEqualTo(MEMORY_BYTES / 4 / RECORD_BYTES);
    assertThat(replies).containsOnly(Status.OK, Status.OVERLOADED);
    assertThat(readStatuses).containsOnly(Status.OK);

    submitUpdate(0, KEY, encodeLargeField(RECORD_BYTES), reply -> replies.add(reply.status()));
    waitUntil(() -> replies.size() == 41);
    assertThat(replies).endsWith(Status.OK);
  }

  @Test
  void readsThatOneCommitReleasesAreAnsweredInTurns() {
    List<Long> replyNanos = new ArrayList<>();
    ReadRequest read =
        new ReadRequest(0, KEY, environment.loop.getNanos() + TIMEOUT, ReadLevel.LATEST, 0);

    for (int index = 0; index < 100; index++) {
      cluster.replyChecker.submitRead(
          cluster.selectLeader(0),
          read,
          reply -> {
            replies.add(reply.status());
            replyNanos.add(environment.loop.getNanos());
          });
    }
    waitUntil(() -> replies.size() == 100);

    assertThat(replies).containsOnly(Status.OK);
    assertThat(replyNanos).allMatch(nanos -> Collections.frequency(replyNanos, nanos) <= 3);
  }

  private void submitUpdates(int count) {
    replies.clear();
    for (int index = 0; index < count; index++) {
      submitUpdate(0, KEY, reply -> replies.add(reply.status()));
    }
    assertThat(environment.loop.runUntil(() -> replies.size() == count, SECOND)).isTrue();
  }
}
