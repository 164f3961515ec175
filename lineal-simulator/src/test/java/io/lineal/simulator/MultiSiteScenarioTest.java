package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T5: what a write for two sites reports when it is repeated, or takes no version. */
class MultiSiteScenarioTest extends ScriptedScenario {
  private final List<Status> statuses = new ArrayList<>();

  MultiSiteScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertKey() {
    insertKeyThrough(1);
  }

  @ParameterizedTest
  @CsvSource({"-1, UNCHANGED", "3, CONDITION_FAILED"})
  void repeatedDeleteWaitsForTheSecondSite(long condition, Status expectedStatus) {
    Runnable heal = cutOffSiteZero();
    deleteAtSiteZero();
    submitTwoSiteDelete(condition);
    environment.loop.runFor(500 * MILLISECOND);
    assertThat(statuses).isEmpty();

    heal.run();
    waitUntil(() -> !statuses.isEmpty());
    assertThat(statuses).containsExactly(expectedStatus);
  }

  @Test
  void repeatedDeleteIsRefusedDuringALongCut() {
    var _ = cutOffSiteZero();
    deleteAtSiteZero();
    submitTwoSiteDelete(WriteRequest.UNCONDITIONAL);

    waitUntil(() -> !statuses.isEmpty());
    assertThat(statuses).containsExactly(Status.UNREACHABLE);
  }

  @Test
  void replicatedDeleteIsAcknowledgedDuringACut() {
    deleteAtSiteZero();
    environment.loop.runFor(SECOND);
    var _ = cutOffSiteZero();
    environment.loop.runFor(3 * SECOND);
    submitTwoSiteDelete(WriteRequest.UNCONDITIONAL);

    waitUntil(() -> !statuses.isEmpty());
    assertThat(statuses).containsExactly(Status.UNCHANGED);
  }

  @Test
  void failedConditionIsAnsweredWhileTheRecordKeepsChanging() {
    submitTwoSiteDelete(/* condition= */ 1);
    for (int index = 0; index < 100; index++) {
      submitUpdate(0, KEY, _ -> {});
      environment.loop.runFor(10 * MILLISECOND);
    }

    assertThat(statuses).containsExactly(Status.CONDITION_FAILED);
  }

  @Test
  void retryAfterAMoveReportsTheMasterOfItsOwnVersion() {
    Write write =
        createWrite(
            KEY,
            Operation.UPDATE,
            encodeField("name"),
            /* siteCount= */ 2,
            WriteRequest.AUTOMATIC_MASTER);
    awaitVersion(client.write(0, write));
    awaitVersion(moveKey(KEY, 1));
    List<Reply> replies = new ArrayList<>();

    cluster.replyChecker.submitWrite(cluster.selectLeader(0), write, replies::add);

    waitUntil(() -> !replies.isEmpty());
    assertThat(RecordFormat.getMasterSite(replies.getFirst().record(), 0)).isZero();
  }

  private Runnable cutOffSiteZero() {
    return cluster.network.cutLinks(
        (source, target) -> (source.site == 0) != (target.site == 0), /* buffersMessages= */ true);
  }

  private void deleteAtSiteZero() {
    awaitVersion(write(0, KEY, Operation.DELETE, Bytes.EMPTY, WriteRequest.AUTOMATIC_MASTER));
  }

  private void submitTwoSiteDelete(long condition) {
    WriteRequest request =
        new WriteRequest(
            0,
            KEY,
            environment.loop.getNanos() + TIMEOUT,
            environment.random.nextLong(),
            Operation.DELETE,
            Bytes.EMPTY,
            condition,
            /* siteCount= */ 2,
            WriteRequest.AUTOMATIC_MASTER);
    cluster.replyChecker.submitWrite(
        cluster.selectLeader(0),
        cluster.timelines.registerWrite(request),
        reply -> statuses.add(reply.status()));
  }
}
