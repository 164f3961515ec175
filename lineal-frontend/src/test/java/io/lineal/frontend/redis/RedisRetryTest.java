package io.lineal.frontend.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.RefusedException;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client that repeats refused writes must not reorder the writes to a key. */
final class RedisRetryTest {
  private static final String REFUSAL = "-REFUSED .*unreachable";

  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final TestSocket socket = new TestSocket(node.getConfig(0).respPort());

  RedisRetryTest() throws IOException {}

  /** Loads the classes, because a write that takes over a second gets no {@code MOVED}. */
  @BeforeEach
  void runFirstWrite() {
    await().until(() -> socket.call("HSET first x 1").startsWith(":"));
  }

  private void refuseNextWrite() {
    node.getSite().failNextWrite(new RefusedException(Status.UNREACHABLE));
  }

  /** Stock clients repeat {@code TRYAGAIN} behind later writes, or with their whole pipeline. */
  @ParameterizedTest
  @ValueSource(strings = {"", "go-redis(,go1.25)", "ioredis", "redis-rs"})
  void invitesNoClientToRetry(String libraryName) throws IOException {
    if (!libraryName.isEmpty()) {
      assertThat(socket.call("CLIENT SETINFO LIB-NAME " + libraryName)).isEqualTo("+OK");
    }
    refuseNextWrite();
    assertThat(socket.call("HSET a x 1")).matches(REFUSAL);
    assertThat(socket.call("record.get a atleast 9")).startsWith("-REFUSED");

    socket.send("RECORD.GET a ATLEAST 9\r\nincr b\r\nRECORD.GET c ATLEAST 9\r\n");

    assertThat(socket.readReplies(3))
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly("-REFUSED", ":1", "-REFUSED");
  }

  /** redis-rs would send the whole pipeline to the new leader. */
  @Test
  void forwardsTheCommandsBehindAWriteWhoseSlotHasMoved() throws IOException {
    CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
    socket.send("INCR {a}1\r\nGET {a}1\r\n");
    await().until(() -> gate.getNumberOfDependents() > 0);
    node.setLeader(1, 1);
    socket.send("INCR {a}2\r\n");
    await().until(() -> node.getSite().get("{a}2").isPresent());
    gate.complete(true);

    assertThat(socket.readReplies(3)).containsExactly(":1", "1", ":1");
    assertThat(socket.call("GET {a}1")).startsWith("-MOVED");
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

    assertThat(socket.readReplies(2)).allMatch(reply -> reply.startsWith("-REFUSED"));
    assertThat(node.getSite().get("a").isPresent()).isTrue();
  }

  @Test
  void runsTheWriteToALocalKeyBehindAnMgetThatARemoteKeyFails() throws IOException {
    node.getSite().cutMasterOf("{u}remote");
    socket.send("MGET {u}local {u}remote\r\nSET {u}local 1\r\n");

    assertThat(socket.readReplies(2).getLast()).isEqualTo("+OK");
  }

  /**
   * The level that the command names counts, and not that of the connection. The slot returns while
   * the redirect of the write is unsent.
   */
  @ParameterizedTest
  @CsvSource({
    "x:any, MONOTONIC, true",
    "x:any, LATEST, true",
    "x:any, '', false",
    "x, '', true",
    "x, ANY, false"
  })
  void redirectsAReadBehindARedirectedWriteUnlessItsLevelIsAny(
      String clientName, String level, boolean isRedirected) throws IOException {
    assertThat(socket.call("CLIENT SETNAME " + clientName)).isEqualTo("+OK");

    // After a stall of the machine the write gets REFUSED, and the read may run.
    List<String> replies =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> sendBehindRedirectedWrite("RECORD.GET a " + level),
                candidate -> candidate.getFirst().startsWith("-MOVED"));

    assertThat(replies.getLast().startsWith("-MOVED")).as("%s", replies).isEqualTo(isRedirected);
  }

  /** Returns the replies to the write and to {@code command}. Key b has partition 0. */
  private List<String> sendBehindRedirectedWrite(String command) throws IOException {
    node.setLeader(1, 1);
    CompletableFuture<Boolean> first = node.getSite().holdNextWrite();
    CompletableFuture<Boolean> second = node.getSite().holdNextWrite();
    CompletableFuture<Boolean> third = node.getSite().holdNextWrite();
    socket.send("INCR {b}1\r\nHSET a x 1\r\nINCR {b}2\r\n");
    await().until(() -> second.getNumberOfDependents() > 0);
    node.setLeader(1, 0);
    socket.send(command + "\r\nINCR {b}3\r\n");
    await().until(() -> third.getNumberOfDependents() > 0);
    List.of(first, second, third).forEach(gate -> gate.complete(true));
    List<String> replies = socket.readReplies(5);
    return List.of(replies.get(1), replies.get(3));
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
