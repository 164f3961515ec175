package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O7 at the current format level, where R7 batches reads and writes are still forwarded. */
class BatchedReadOverloadScenarioTest extends ScriptedScenario {
  private static final int CAPACITY_PER_SECOND = 200;

  private final Node leader = cluster.getNodes(1).getFirst();
  private final Map<Status, Integer> readCountsByStatus = new EnumMap<>(Status.class);
  private final Map<Status, Integer> writeCountsByStatus = new EnumMap<>(Status.class);

  BatchedReadOverloadScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void limitMaster() {
    insertKeyThrough(1);
    environment.loop.runFor(6 * SECOND);
    cluster.network.limitForwardRate(CAPACITY_PER_SECOND);
    assertThat(leader.isLeader()).isTrue();
  }

  @Test
  void readsOfAnUnchangedRecordAreNotLimitedByTheForwardRate() {
    int readCount = 30 * CAPACITY_PER_SECOND;
    for (int index = 0; index < readCount; index++) {
      submitRead();
      environment.loop.runFor(SECOND / (10 * CAPACITY_PER_SECOND));
    }
    environment.loop.runFor(TIMEOUT);

    assertThat(readCountsByStatus).containsOnly(Map.entry(Status.OK, readCount));
  }

  @Test
  void excessWritesAreRefusedWithoutAFailover() {
    List<Long> epochs = listEpochs();

    for (int index = 0; index < 15 * CAPACITY_PER_SECOND; index++) {
      submitUpdate(
          1,
          Key.of("user" + index),
          reply -> writeCountsByStatus.merge(reply.status(), 1, Integer::sum));
      submitRead();
      environment.loop.runFor(SECOND / (3 * CAPACITY_PER_SECOND));
    }
    environment.loop.runFor(2 * TIMEOUT);

    assertThat(writeCountsByStatus).containsOnlyKeys(Status.OK, Status.OVERLOADED);
    assertThat(writeCountsByStatus.get(Status.OK)).isGreaterThan(5 * CAPACITY_PER_SECOND * 9 / 10);
    assertThat(readCountsByStatus).containsKey(Status.OK);
    assertThat(readCountsByStatus.keySet()).isSubsetOf(Status.OK, Status.OVERLOADED);
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  private void submitRead() {
    long deadlineNanos = environment.loop.getNanos() + 2 * SECOND;
    cluster.replyChecker.submitRead(
        leader,
        new ReadRequest(0, KEY, deadlineNanos, ReadLevel.LATEST, 0),
        reply -> readCountsByStatus.merge(reply.status(), 1, Integer::sum));
  }

  private List<Long> listEpochs() {
    return List.of(0, 1, 2).stream()
        .map(site -> cluster.selectLeader(site).getStatus().epoch())
        .toList();
  }
}
