package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.Replica;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** R2, R4 and C6: what a fence check confirms, and what still needs a commit. */
class FenceCheckScenarioTest extends ScriptedScenario {
  private static final long MAX_REPLY_NANOS = 100 * MILLISECOND;

  private final List<Reply> replies = new ArrayList<>();

  /** The requests that a leader answers from its committed record after a confirmation. */
  enum Query {
    MONOTONIC_READ,
    SESSION_READ,
    LATEST_READ,
    FAILED_CONDITION
  }

  FenceCheckScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertRecords() {
    liveness.checkConvergence();
    awaitVersion(update(0, KEY, "first"));
    awaitVersion(update(0, OTHER_KEY, "first"));
    liveness.checkConvergence();
  }

  @ParameterizedTest
  @EnumSource
  void heldReplyConfirmsNoRequestThatArrivedAfterItsCheck(Query query) {
    Node leader = cluster.selectLeader(0);
    Runnable releaseReplies = cluster.getLog(0).holdFenceReplies();
    List<Reply> earlyReplies = new ArrayList<>();
    submitQuery(leader, query, KEY, earlyReplies::add);
    environment.loop.runFor(MAX_REPLY_NANOS);
    assertThat(earlyReplies).isEmpty();
    replaceFrozenLeaderAndWrite(leader);

    releaseReplies.run();
    // The request is handled first, and the reply to the earlier check directly after it.
    submitQuery(leader, query, KEY, replies::add);
    environment.loop.runFor(MAX_REPLY_NANOS);
    leader.getProcess().resumeWithStoppedWallClock();

    waitUntil(() -> !replies.isEmpty());
    assertThat(earlyReplies).map(Reply::getVersion).containsExactly(1L);
    assertThat(replies).map(Reply::status).containsExactly(Status.NOT_LEADER);
  }

  @ParameterizedTest
  @EnumSource
  void confirmationIsNotReusedAfterAPause(Query query) {
    Node leader = cluster.selectLeader(0);
    submitQuery(leader, query, KEY, replies::add);
    waitUntil(() -> !replies.isEmpty());
    replies.clear();
    replaceFrozenLeaderAndWrite(leader);

    leader.getProcess().resumeWithStoppedWallClock();
    submitQuery(leader, query, KEY, replies::add);

    waitUntil(() -> !replies.isEmpty());
    assertThat(replies).map(Reply::status).containsExactly(Status.NOT_LEADER);
  }

  @ParameterizedTest
  @EnumSource
  void requestIsAnsweredWhileTheQueueDisksStall(Query query) {
    Node leader = cluster.selectLeader(0);
    cluster.getLog(0).stallDisks();
    List<Reply> writeReplies = new ArrayList<>();
    submitUpdate(0, OTHER_KEY, writeReplies::add);

    for (int index = 0; index < 10; index++) {
      submitQuery(leader, query, KEY, replies::add);
      environment.loop.runFor(MAX_REPLY_NANOS);
      assertThat(replies.removeFirst().getVersion()).isEqualTo(1);
    }
    assertThat(writeReplies).isEmpty();
  }

  @Test
  void forwardedLatestReadIsAnsweredWhileTheQueueDisksOfBothSitesStall() {
    cluster.getLog(0).stallDisks();
    cluster.getLog(1).stallDisks();

    submitQuery(cluster.selectLeader(1), Query.LATEST_READ, KEY, replies::add);
    environment.loop.runFor(SECOND);

    assertThat(replies).map(Reply::getVersion).containsExactly(1L);
  }

  @Test
  void readsOfOnePassShareOneCheckAndAppendNothing() {
    SimulatedLog log = cluster.getLog(0);
    long position = log.getLastPosition();
    long checkCount = log.getFenceCheckCount();

    for (Query query : Query.values()) {
      submitQuery(cluster.selectLeader(0), query, KEY, replies::add);
    }
    waitUntil(() -> replies.size() == Query.values().length);

    assertThat(log.getFenceCheckCount()).isEqualTo(checkCount + 1);
    assertThat(log.getLastPosition()).isEqualTo(position);
  }

  @ParameterizedTest
  @EnumSource(names = {"LATEST_READ", "FAILED_CONDITION"})
  void masterAwaitsAnOrderedWriteToTheKey(Query query) {
    Runnable resumeDisks = cluster.getLog(0).stallDisks();
    submitUpdate(0, KEY, _ -> {});
    submitQuery(cluster.selectLeader(0), query, KEY, replies::add);
    environment.loop.runFor(SECOND);
    assertThat(replies).isEmpty();

    resumeDisks.run();

    waitUntil(() -> !replies.isEmpty());
    assertThat(replies).map(Reply::getVersion).containsExactly(2L);
  }

  @ParameterizedTest
  @EnumSource(names = {"LATEST_READ", "FAILED_CONDITION"})
  void masterAwaitsAPendingMembershipChange(Query query) {
    Runnable resumeDisks = cluster.getLog(0).stallDisks();
    new PrefixOperator(cluster).sendOrder(/* site= */ 0, "a", /* homeSite= */ 1);
    environment.loop.runFor(MAX_REPLY_NANOS);
    submitQuery(cluster.selectLeader(0), query, KEY, replies::add);
    environment.loop.runFor(SECOND);
    assertThat(replies).isEmpty();

    resumeDisks.run();

    waitUntil(() -> !replies.isEmpty());
    assertThat(replies).map(Reply::getVersion).containsExactly(1L);
  }

  /** The record leaves, and is written at its new master, while the check's reply is delayed. */
  @Test
  void latestReadTestsTheMasterAgainAfterItsCheck() {
    Runnable releaseReplies = cluster.getLog(0).holdFenceReplies();
    submitQuery(cluster.selectLeader(0), Query.LATEST_READ, KEY, replies::add);
    awaitVersion(moveKey(KEY, 1));
    cluster.network.cutLinks((from, to) -> from.site != to.site && to.site == 0, false);
    long version = awaitVersion(update(1, KEY, "second"));

    releaseReplies.run();
    environment.loop.runFor(SECOND);

    assertThat(replies).noneMatch(reply -> reply.status() == Status.OK);
    assertThat(version).isEqualTo(3);
  }

  @Test
  void parkedReadFailsAtItsDeadlineAndLaterOnesAreAnswered() {
    Node leader = cluster.selectLeader(0);
    Runnable releaseReplies = cluster.getLog(0).holdFenceReplies();
    long deadlineNanos = environment.loop.getNanos() + MAX_REPLY_NANOS;
    cluster.replyChecker.submitRead(
        leader, new ReadRequest(0, KEY, deadlineNanos, ReadLevel.MONOTONIC, 0), replies::add);
    submitQuery(leader, Query.MONOTONIC_READ, KEY, replies::add);
    environment.loop.runFor(2 * MAX_REPLY_NANOS);
    assertThat(replies).map(Reply::status).containsExactly(Status.DEADLINE_EXCEEDED);

    releaseReplies.run();
    environment.loop.runFor(MAX_REPLY_NANOS);

    assertThat(replies).map(Reply::status).containsExactly(Status.DEADLINE_EXCEEDED, Status.OK);
  }

  @Test
  void discardedReplicaRefusesItsParkedAndItsForwardedReads() {
    Node leader = cluster.selectLeader(1);
    cluster.getLog(0).holdFenceReplies();
    submitQuery(leader, Query.LATEST_READ, KEY, replies::add);
    environment.loop.runFor(MAX_REPLY_NANOS);
    cluster.getLog(1).holdFenceReplies();
    submitQuery(leader, Query.MONOTONIC_READ, KEY, replies::add);
    environment.loop.runFor(MAX_REPLY_NANOS);
    assertThat(replies).isEmpty();

    leader.run(Replica::abortReads);
    environment.loop.runFor(MILLISECOND);

    assertThat(replies).map(Reply::status).containsExactly(Status.NOT_LEADER, Status.NOT_LEADER);
  }

  @Test
  void newLeaderAcknowledgesAWriteAtOnce() {
    cluster.selectLeader(0).crash();
    waitUntil(cluster.getNodes(0).get(1)::isLeader);

    submitUpdate(0, KEY, replies::add);
    environment.loop.runFor(20 * MILLISECOND);

    assertThat(replies).map(Reply::status).containsExactly(Status.OK);
  }

  /** Stops all clocks of {@code leader}, and has its successor write version 2. */
  private void replaceFrozenLeaderAndWrite(Node leader) {
    leader.getProcess().suspend();
    // The cuts keep the news of its successor from the frozen leader.
    cluster.network.cutLinks((_, to) -> to == leader, /* buffersMessages= */ false);
    Node successor = cluster.getNodes(0).get(1);
    waitUntil(successor::isLeader);
    Write write =
        createWrite(KEY, Operation.UPDATE, encodeField("second"), WriteRequest.AUTOMATIC_MASTER);
    cluster.replyChecker.submitWrite(successor, write, replies::add);
    waitUntil(() -> !replies.isEmpty());
    assertThat(replies.removeFirst().getVersion()).isEqualTo(2);
  }

  private void submitQuery(Node node, Query query, Key key, Consumer<Reply> onReply) {
    long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
    if (query == Query.FAILED_CONDITION) {
      WriteRequest request =
          new WriteRequest(
              0,
              key,
              deadlineNanos,
              environment.random.nextLong(),
              Operation.UPDATE,
              encodeField("conditional"),
              /* condition= */ 1000,
              /* siteCount= */ 1,
              WriteRequest.AUTOMATIC_MASTER);
      cluster.replyChecker.submitWrite(node, cluster.timelines.registerWrite(request), onReply);
    } else {
      ReadLevel level = query == Query.LATEST_READ ? ReadLevel.LATEST : ReadLevel.MONOTONIC;
      long minVersion = query == Query.SESSION_READ ? 1 : 0;
      cluster.replyChecker.submitRead(
          node, new ReadRequest(0, key, deadlineNanos, level, minVersion), onReply);
    }
  }
}
