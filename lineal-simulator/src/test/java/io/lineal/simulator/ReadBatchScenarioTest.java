package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** R7: site 1 reads, at {@code LATEST}, records that site 0 masters. */
class ReadBatchScenarioTest {
  /** The longest round trip of the simulated network, with a fence check. */
  private static final long ROUND_TRIP = 165 * MILLISECOND;

  abstract static class Scenario extends ScriptedScenario {
    final List<Message> messages = new ArrayList<>();
    final List<Reply> replies = new ArrayList<>();

    Scenario(FormatLevel level) {
      super(
          createConfiguration(/* importsByValue= */ true, 1 << 20, 1 << 30, FaultRates.NONE)
              .withInitialFormatLevel(level));
    }

    /** The first read is forwarded, and its probe lets the next ones be batched. */
    @BeforeEach
    void insertAndReadRecords() {
      liveness.checkConvergence();
      awaitVersion(update(0, KEY, "first"));
      awaitVersion(update(0, OTHER_KEY, "first"));
      liveness.checkConvergence();
      readLatest(KEY);
      environment.loop.runFor(ROUND_TRIP);
      cluster.network.alterMessages(
          (_, bytes) -> {
            messages.add(MessageCodec.decode(bytes));
            return bytes;
          });
    }

    void submitRead(Key key) {
      long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
      cluster.replyChecker.submitRead(
          cluster.selectLeader(1),
          new ReadRequest(0, key, deadlineNanos, ReadLevel.LATEST, 0),
          replies::add);
    }

    Reply awaitReply() {
      waitUntil(() -> !replies.isEmpty());
      Reply reply = replies.removeFirst();
      assertThat(reply.status()).isEqualTo(Status.OK);
      return reply;
    }

    Reply readLatest(Key key) {
      submitRead(key);
      return awaitReply();
    }

    long commitWrite(Node leader, Write write) {
      List<Reply> writeReplies = new ArrayList<>();
      cluster.replyChecker.submitWrite(leader, write, writeReplies::add);
      waitUntil(() -> !writeReplies.isEmpty());
      assertThat(writeReplies.getFirst().status()).isEqualTo(Status.OK);
      return writeReplies.getFirst().getVersion();
    }

    long commitUpdate(Node leader, Key key) {
      return commitWrite(
          leader,
          createWrite(key, Operation.UPDATE, encodeField("next"), WriteRequest.AUTOMATIC_MASTER));
    }

    long countMessages(Class<? extends Message> type) {
      return messages.stream().filter(type::isInstance).count();
    }
  }

  @Nested
  class AtThePreviousLevel extends Scenario {
    AtThePreviousLevel() {
      super(FormatLevel.PREVIOUS);
    }

    @Test
    void everyReadIsForwarded() {
      for (int count = 0; count < 5; count++) {
        assertThat(readLatest(KEY).getVersion()).isOne();
      }

      assertThat(countMessages(Message.Forward.class)).isEqualTo(5);
      assertThat(countMessages(Message.ChangesRequest.class)).isZero();
    }
  }

  @Nested
  class AtTheCurrentLevel extends Scenario {
    AtTheCurrentLevel() {
      super(FormatLevel.CURRENT);
    }

    @Test
    void readsOfPresentAndAbsentKeysShareRequests() {
      for (int index = 0; index < 100; index++) {
        submitRead(index % 2 == 0 ? KEY : Key.of("absent" + index));
      }
      environment.loop.runFor(ROUND_TRIP);

      assertThat(replies).hasSize(100).allMatch(reply -> reply.status() == Status.OK);
      assertThat(countMessages(Message.ChangesRequest.class)).isBetween(1L, 3L);
      assertThat(countMessages(Message.Forward.class)).isZero();
    }

    @Test
    void onlyTheReadOfAChangedKeyWaitsForTheStream() {
      cluster.network.stallStreams(0, 1, 5 * SECOND);
      commitUpdate(cluster.selectLeader(0), KEY);

      submitRead(KEY);
      submitRead(OTHER_KEY);
      environment.loop.runFor(ROUND_TRIP);

      assertThat(replies).map(Reply::getVersion).containsExactly(1L);
      replies.clear();
      environment.loop.runFor(2 * ROUND_TRIP); // S6: the forward brings a copy.
      assertThat(replies).map(Reply::getVersion).containsExactly(2L);
    }

    @Test
    void readsOfAKeyThatIsWrittenAllTheTimeAreNotForwarded() {
      for (int count = 0; count < 200; count++) {
        submitUpdate(0, KEY, _ -> {});
        submitRead(KEY);
        environment.loop.runFor(5 * MILLISECOND);
      }
      environment.loop.runFor(ROUND_TRIP + 20 * MILLISECOND);

      assertThat(replies).hasSize(200).allMatch(reply -> reply.status() == Status.OK);
      assertThat(countMessages(Message.Forward.class)).isZero();
    }

    @Test
    void readDoesNotOvertakeAnUncommittedWrite() {
      Runnable resumeDisks = cluster.getLog(0).stallDisks();
      submitUpdate(0, KEY, _ -> {});

      submitRead(KEY);
      environment.loop.runFor(SECOND);

      assertThat(replies).isEmpty();
      resumeDisks.run();
      assertThat(awaitReply().getVersion()).isEqualTo(2);
    }

    @Test
    void moveThatArrivesDuringTheBatchSendsTheReadToTheNewMaster() {
      cluster.network.stallStreams(2, 1, 5 * SECOND);
      Runnable heal =
          cluster.network.cutLinks(
              (source, target) -> source.site == 0 && target.site == 1,
              /* buffersMessages= */ true);
      commitWrite(cluster.selectLeader(0), createWrite(KEY, Operation.MOVE, Bytes.EMPTY, 2));
      environment.loop.runFor(ROUND_TRIP / 2);
      assertThat(commitUpdate(cluster.selectLeader(2), KEY)).isEqualTo(3);

      submitRead(KEY);
      environment.loop.runFor(10 * MILLISECOND);
      heal.run();

      assertThat(awaitReply().getVersion()).isEqualTo(3);
      assertThat(countMessages(Message.ChangesRequest.class)).isPositive();
    }

    @Test
    void insertUnderAPrefixThatHasMovedIsSeen() {
      Key key = Key.of("a:new");
      for (Node source : cluster.nodes) {
        for (Node target : cluster.getNodes(1)) {
          if (source.site != 1) {
            cluster.network.stallLane(source, target, Transport.Lane.CONTROL, 1200 * MILLISECOND);
          }
        }
      }
      cluster.network.stallStreams(2, 1, 5 * SECOND);
      cluster.prefixOperator.setHomeSite("a:", 2);
      environment.loop.runFor(700 * MILLISECOND);
      assertThat(commitUpdate(cluster.selectLeader(2), key)).isOne();
      assertThat(countMessages(Message.Forward.class)).isZero();

      assertThat(readLatest(key).getVersion()).isOne();
      assertThat(countMessages(Message.ChangesRequest.class)).isPositive();
    }

    @Test
    void insertOfAnEarlierInsertSiteIsSeen() {
      Key key = Key.of("a:new");
      cluster.prefixOperator.setHomeSite("a:", 2);
      environment.loop.runFor(2 * SECOND);
      cluster.network.stallStreams(2, 1, 8 * SECOND);
      assertThat(commitUpdate(cluster.selectLeader(2), key)).isOne();
      cluster.prefixOperator.setHomeSite("a:", 0);
      environment.loop.runFor(2 * SECOND);
      readLatest(KEY);
      environment.loop.runFor(ROUND_TRIP);

      assertThat(readLatest(key).getVersion()).isOne();
    }

    @Test
    void frozenMasterConfirmsNoBatchAfterItsSuccessorHasWritten() {
      Node leader = cluster.selectLeader(0);
      Node successor = cluster.getNodes(0).get(1);
      leader.getProcess().suspend();
      Runnable heal =
          cluster.network.cutLinks(
              (source, target) ->
                  (target == leader && source.site != 1)
                      || (source == successor && target.site != 0),
              /* buffersMessages= */ false);
      waitUntil(successor::isLeader);
      assertThat(commitUpdate(successor, KEY)).isEqualTo(2);

      submitRead(KEY);
      environment.loop.runFor(ROUND_TRIP / 2);
      leader.getProcess().resumeWithStoppedWallClock();
      environment.loop.runFor(ROUND_TRIP);

      assertThat(countMessages(Message.ChangesRequest.class)).isPositive();
      assertThat(replies).isEmpty();
      heal.run();
      assertThat(awaitReply().getVersion()).isEqualTo(2);
    }

    @Test
    void lostReplyHidesNoChangedKey() {
      cluster.network.stallStreams(0, 1, 5 * SECOND);
      commitUpdate(cluster.selectLeader(0), KEY);
      Runnable heal =
          cluster.network.cutLinks((_, target) -> target.site == 1, /* buffersMessages= */ false);
      submitRead(KEY);
      environment.loop.runFor(ROUND_TRIP);
      heal.run();

      submitRead(KEY);

      assertThat(awaitReply().getVersion()).isEqualTo(2);
      assertThat(awaitReply().getVersion()).isEqualTo(2);
    }

    @Test
    void batchWithoutAReplyIsForwarded() {
      Runnable heal =
          cluster.network.cutLinks((_, target) -> target.site == 1, /* buffersMessages= */ false);
      submitRead(KEY);
      environment.loop.runFor(ROUND_TRIP);
      heal.run();

      assertThat(awaitReply().getVersion()).isOne();
      assertThat(countMessages(Message.Forward.class)).isOne();
    }

    @Test
    void recordThatExpiresDuringItsBatchIsDeletedFirst() {
      WriteRequest request =
          new WriteRequest(
              0,
              KEY,
              environment.loop.getNanos() + TIMEOUT,
              /* writeId= */ 1,
              Operation.REPLACE,
              encodeField("session"),
              WriteRequest.UNCONDITIONAL,
              /* siteCount= */ 1,
              WriteRequest.AUTOMATIC_MASTER,
              ExpiryChange.after(Duration.ofSeconds(1)));
      commitWrite(cluster.selectLeader(0), cluster.timelines.registerWrite(request));
      environment.loop.runFor(600 * MILLISECOND);
      Runnable resumeDisks = cluster.getLog(0).stallDisks();
      assertThat(readLatest(KEY).getVersion()).isEqualTo(2);
      assertThat(countMessages(Message.Forward.class)).isZero();
      cluster.network.stallLane(
          cluster.selectLeader(0), cluster.selectLeader(1), Transport.Lane.CALL, 500 * MILLISECOND);

      submitRead(KEY);
      environment.loop.runFor(600 * MILLISECOND);
      resumeDisks.run();

      assertThat(RecordFormat.isPresent(awaitReply().record(), 0)).isFalse();
    }
  }
}
