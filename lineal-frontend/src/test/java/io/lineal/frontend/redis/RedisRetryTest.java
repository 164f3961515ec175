package io.lineal.frontend.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.RefusedException;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client that repeats refused writes must not reorder the writes to a key. */
final class RedisRetryTest {
  private static final String REFUSAL = "-(TRYAGAIN|REFUSED) .*unreachable";

  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final TestSocket socket = new TestSocket(node.getConfig(0).respPort());

  RedisRetryTest() throws IOException {}

  /** Loads the classes, because a write that takes over a second gets no {@code TRYAGAIN}. */
  @BeforeEach
  void runFirstWrite() {
    await().until(() -> socket.call("HSET first x 1").startsWith(":"));
  }

  private void refuseNextWrite() {
    node.getSite().failNextWrite(new RefusedException(Status.UNREACHABLE));
  }

  @Test
  void refusesARetryThatALaterWriteHasOvertaken() throws IOException {
    refuseNextWrite();
    assertThat(socket.call("HSET a x old")).startsWith("-TRYAGAIN");
    assertThat(socket.call("HSET a x new")).isEqualTo(":1");

    assertThat(socket.call("HSET a x old")).startsWith("-REFUSED a later write");
    assertThat(socket.call("HGET a x")).isEqualTo("new");
    await().until(() -> socket.call("HSET a x old").equals(":0"));
  }

  @Test
  void refusesThePipelinedWritesBehindAnOvertakenRetry() throws IOException {
    refuseNextWrite();
    assertThat(socket.call("HSET a x old")).startsWith("-TRYAGAIN");
    assertThat(socket.call("HSET a x new")).isEqualTo(":1");
    socket.send("HSET a x old\r\nHSET a y 1\r\n");

    assertThat(socket.readReplies(2)).allMatch(reply -> reply.startsWith("-REFUSED a later write"));
  }

  /**
   * The test node is first the old leader, then the new one. It cannot tell that both connections
   * are one client's: journal/bugs/029-redis-retry-overwrites-later-write.md.
   */
  @Test
  @ExpectedToFail(
      value = "Bug 29: a cluster client's redirected write overwrites its later one",
      withExceptions = AssertionError.class)
  void redirectedWriteOverwritesNoLaterOneOfItsClient() throws IOException {
    node.setLeader(1, 1);
    await().until(() -> socket.call("HSET a x old").startsWith("-MOVED"));
    node.setLeader(1, 0);
    try (TestSocket newLeader = new TestSocket(node.getConfig(0).respPort())) {
      await().until(() -> newLeader.call("HSET a x new").startsWith(":"));
      await().until(() -> !newLeader.call("HSET a x old").contains("the timeout expired"));
    }

    assertThat(node.getSite().get("a").getString("x")).isEqualTo("new");
  }

  /**
   * node-redis closes its connections to a port that is no longer listed, and fails their commands.
   */
  @Test
  @ExpectedToFail(
      value = "Bug 281: a handover fails the commands that node-redis has in flight",
      withExceptions = AssertionError.class)
  void listsAPortUntilItHasAnsweredItsCommands() throws IOException {
    CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
    socket.send("HSET a x 1\r\n");
    await().until(() -> gate.getNumberOfDependents() > 0);
    node.setLeader(0, 1);
    node.setLeader(1, 1);

    try (TestSocket discovery = new TestSocket(node.getConfig(0).respPort())) {
      assertThat(discovery.call("CLUSTER SLOTS"))
          .contains(" :" + node.getConfig(0).respPort() + " ");
    }
  }

  @Test
  void acceptsARetryThatNoWriteToItsKeyHasOvertaken() throws IOException {
    for (int index = 0; index < 3; index++) {
      refuseNextWrite();
      assertThat(socket.call("INCR a")).startsWith("-TRYAGAIN");
    }
    assertThat(socket.call("INCR b")).isEqualTo(":1");

    assertThat(socket.call("INCR a")).isEqualTo(":1");
    assertThat(socket.call("INCR a")).isEqualTo(":2");
  }

  @Test
  void invitesOnlyOneWriteToAKeyToRetry() throws IOException {
    refuseNextWrite();
    assertThat(socket.call("HSET a x 1")).startsWith("-TRYAGAIN");
    refuseNextWrite();
    assertThat(socket.call("HSET a x 2")).startsWith("-REFUSED");
    node.setLeader(1, 1);
    assertThat(socket.call("HSET a x 3")).startsWith("-REFUSED");
  }

  @Test
  void invitesNoRetryThatItCannotRemember() throws IOException {
    List<String> replies = new ArrayList<>();
    for (int index = 0; index <= PendingRetries.MAX_KEY_COUNT; index++) {
      refuseNextWrite();
      replies.add(socket.call("INCR k" + index));
    }

    assertThat(replies)
        .allMatch(reply -> reply.matches(REFUSAL))
        .anyMatch(reply -> reply.startsWith("-REFUSED"));
  }

  /**
   * Nothing tells the resend from a new command: journal/bugs/087-redis-resend-and-incr-on-hash.md.
   */
  @Test
  @ExpectedToFail(
      value = "Bug 87: a resend after a lost connection is a second write",
      withExceptions = AssertionError.class)
  void appliesAResendAfterALostConnectionOnce() throws IOException {
    try (TestSocket lost = new TestSocket(node.getConfig(0).respPort())) {
      lost.send("HINCRBY a n 1\r\n");
      await().until(() -> node.getSite().get("a").isPresent());
    }

    assertThat(socket.call("HINCRBY a n 1")).isEqualTo(":1");
  }

  @Test
  void refusesTheWriteBehindARefusedRead() throws IOException {
    node.getSite().update("a", Map.of("x", "1"));
    socket.send("RECORD.GET a ATLEAST 9\r\nDEL a\r\n");

    assertThat(socket.readReplies(2)).allMatch(reply -> reply.matches("-(TRYAGAIN|REFUSED) .*"));
    assertThat(node.getSite().get("a").isPresent()).isTrue();
  }

  /** journal/bugs/346-refused-mget-refuses-local-write.md has the attempt that was dropped. */
  @Test
  @ExpectedToFail(
      value = "Bug 346: a refused MGET refuses the pipelined writes to its reachable keys",
      withExceptions = AssertionError.class)
  void runsTheWriteToALocalKeyBehindAnMgetThatARemoteKeyFails() throws IOException {
    node.getSite().cutMasterOf("{u}remote");
    socket.send("MGET {u}local {u}remote\r\nSET {u}local 1\r\n");

    assertThat(socket.readReplies(2).getLast()).isEqualTo("+OK");
  }

  /** The level that the command names counts, and not that of the connection. */
  @ParameterizedTest
  @CsvSource({
    "CLIENT SETNAME x:any, MONOTONIC, true",
    "CLIENT SETNAME x:any, LATEST, true",
    "CLIENT SETNAME x:any, '', false",
    "READWRITE, ANY, false"
  })
  void refusesARecordGetBehindAWriteThatWillBeRetriedUnlessItsLevelIsAny(
      String mode, String level, boolean isRefused) throws IOException {
    assertThat(socket.call(mode)).isEqualTo("+OK");

    List<String> replies =
        await()
            .until(
                () -> {
                  refuseNextWrite();
                  socket.send("HSET a x 1\r\nRECORD.GET a " + level + "\r\n");
                  return socket.readReplies(2);
                },
                candidate -> candidate.getFirst().startsWith("-TRYAGAIN"));

    assertThat(replies.getLast().startsWith("-")).as("%s", replies).isEqualTo(isRefused);
  }

  /** After a stall of the machine the write gets {@code REFUSED}, and the read may run. */
  @Test
  void refusesTheReadBehindAWriteThatWillBeRetried() {
    List<String> replies =
        await()
            .until(
                () -> {
                  refuseNextWrite();
                  socket.send("HSET a x 1\r\nHGET a x\r\nHGET b x\r\n");
                  return socket.readReplies(3);
                },
                candidate -> candidate.getFirst().startsWith("-TRYAGAIN"));

    assertThat(replies.subList(1, 3)).containsExactly(replies.getFirst(), "$-1");
  }

  @Test
  void invitesNoRetryOfAClientThatResendsWholePipelines() throws IOException {
    assertThat(socket.call("CLIENT SETINFO LIB-NAME go-redis(,go1.25)")).isEqualTo("+OK");
    refuseNextWrite();

    assertThat(socket.call("HSET a x 1")).startsWith("-REFUSED");
    assertThat(socket.call("RECORD.GET a ATLEAST 9")).startsWith("-REFUSED");
  }

  @Test
  void invitesNoResendOfALowerCasePipelineOfAnUnnamedClient() throws IOException {
    String pipeline = "record.get a atleast 9\r\nincr b\r\n";
    socket.send(pipeline);
    assertThat(socket.readReplies(2).getFirst()).startsWith("-REFUSED");

    assertThat(socket.call("CLIENT SETINFO LIB-NAME ioredis")).isEqualTo("+OK");
    socket.send(pipeline);
    assertThat(socket.readReplies(2).getFirst()).startsWith("-TRYAGAIN");
  }

  /** go-redis would send the pipeline again after {@code TRYAGAIN}, with its applied write. */
  @Test
  @ExpectedToFail(
      value = "Bug 277: an unnamed go-redis is missed if its first command is in upper case",
      withExceptions = AssertionError.class)
  void invitesNoResendOfAPipelineThatBeginsInUpperCase() throws IOException {
    socket.send("RECORD.GET a ATLEAST 9\r\nincr b\r\n");

    assertThat(socket.readReplies(2).getFirst()).doesNotStartWith("-TRYAGAIN");
  }

  /** The test stands in for a network that delays the write until the read has its reply. */
  @Test
  @ExpectedToFail(
      value = "Bug 277: an unnamed go-redis is missed if the first part of its pipeline only reads",
      withExceptions = AssertionError.class)
  void invitesNoResendOfAPipelineThatArrivesInParts() throws IOException {
    try (TestSocket unnamed = new TestSocket(node.getConfig(0).respPort())) {
      String firstReply = unnamed.call("record.get a atleast 9");
      unnamed.call("incr b");

      assertThat(firstReply).doesNotStartWith("-TRYAGAIN");
    }
  }

  @Test
  void repeatedRefusalCoversItsOtherKeys() throws IOException {
    refuseNextWrite();
    socket.send("HSET {u}a x 1\r\nDEL {u}a {u}b\r\nHSET {u}b x 1\r\n");

    assertThat(socket.readReplies(3)).allMatch(reply -> reply.matches(REFUSAL));
  }

  @Test
  void refusesAWriteThatArrivesBeforeARepeatedRefusalIsSent() throws IOException {
    refuseNextWrite();
    CompletableFuture<Boolean> otherKey = node.getSite().holdNextWrite();
    socket.send("HSET a x 1\r\nHSET b x 1\r\nHSET a x 2\r\n");
    assertThat(socket.readReply()).matches(REFUSAL);
    socket.send("HSET a x 3\r\nHSET c x 1\r\n");
    await().pollDelay(Duration.ZERO).until(() -> node.getSite().get("c").isPresent());
    otherKey.complete(true);

    assertThat(socket.readReplies(4).subList(1, 3)).allMatch(reply -> reply.matches(REFUSAL));
  }

  @Test
  void refusesAWriteAtTheEndOfALongPipeline() throws IOException {
    CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
    socket.send("HSET a x 1\r\n" + "PING\r\n".repeat(20_000) + "HSET a x 2\r\n");
    await().until(() -> gate.getNumberOfDependents() > 0);
    gate.completeExceptionally(new RefusedException(Status.UNREACHABLE));

    List<String> replies = socket.readReplies(20_002);
    assertThat(List.of(replies.getFirst(), replies.getLast()))
        .allMatch(reply -> reply.matches(REFUSAL));
  }
}
