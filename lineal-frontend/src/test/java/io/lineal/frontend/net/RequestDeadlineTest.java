package io.lineal.frontend.net;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.Settings;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write's timeout counts from its arrival at the host, whatever delays it afterwards. */
final class RequestDeadlineTest {
  private static final Duration LONG_DELAY = Limits.DEFAULT_TIMEOUT.plusMillis(100);

  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final TestSocket redis = new TestSocket(node.getConfig(0).respPort());
  @AutoClose private final TestSocket http = new TestSocket(node.getConfig(0).httpPort());

  RequestDeadlineTest() throws IOException {}

  private static String formatPut(String key) {
    return "PUT /v1/records/" + key + " HTTP/1.1\r\nContent-Length: 9\r\n\r\n{\"a\":\"1\"}";
  }

  /** Netty accepts 16 connections in one pass, so the later ones wait for further passes. */
  @Test
  void refusesWritesThatArrivedDuringAPause() throws Exception {
    assertThat(redis.call("PING")).isEqualTo("+PONG");
    List<TestSocket> accepted = new ArrayList<>();
    try {
      node.pauseEventLoops(
          LONG_DELAY,
          () -> {
            redis.send("HSET k a 1\r\n");
            http.send(formatPut("k"));
            while (accepted.size() < 50) {
              accepted.add(new TestSocket(node.getConfig(0).httpPort()));
              accepted.getLast().send(formatPut("k"));
            }
            return true;
          });

      assertThat(redis.readReply()).startsWith("-REFUSED the timeout expired");
      assertThat(http.readLine()).startsWith("HTTP/1.1 503 ");
      for (TestSocket socket : accepted) {
        assertThat(socket.readLine()).startsWith("HTTP/1.1 503 ");
      }
    } finally {
      for (TestSocket socket : accepted) {
        socket.close();
      }
    }
    assertThat(node.getSite().get("k").isPresent()).isFalse();
    await().until(() -> redis.call("HSET k a 2").equals(":1"));
  }

  /** A stock client would send it to the new leader, after its own later writes. */
  @Test
  void redirectsNoWriteThatArrivedDuringAPause() throws Exception {
    node.pauseEventLoops(
        LONG_DELAY,
        () -> {
          redis.send("HSET a x 1\r\n");
          node.setLeader(1, 1);
          return true;
        });

    assertThat(redis.readReply()).isEqualTo("-REFUSED another node leads the slot");
  }

  @Test
  void refusesWritesThatWaitedBehindOthers() throws Exception {
    List<CompletableFuture<Boolean>> gates =
        List.of(node.getSite().holdNextWrite(), node.getSite().holdNextWrite());
    redis.send("HSET r x 1\r\nHSET r x 2\r\n");
    http.send(formatPut("h") + formatPut("late").repeat(2));
    await().until(() -> gates.stream().allMatch(gate -> gate.getNumberOfDependents() > 0));
    http.send(formatPut("late").repeat(2));
    http.shutdownOutput();
    Thread.sleep(LONG_DELAY);
    gates.forEach(gate -> gate.complete(true));

    assertThat(redis.readReply()).isEqualTo(":1");
    assertThat(redis.readReply()).startsWith("-REFUSED the timeout expired");
    assertThat(http.readToEnd().split("HTTP/1.1 503 ", -1)).hasSize(5);
    assertThat(node.getSite().get("r").getString("x")).isEqualTo("1");
    assertThat(node.getSite().get("late").isPresent()).isFalse();
  }

  /** Without a budget the node cannot read ahead, so the last request waits in the socket. */
  @Test
  void refusesAWriteThatWaitedInTheSocket() throws Exception {
    Duration timeout = Duration.ofMinutes(1);
    try (TestNode limited =
            new TestNode(Settings.DEFAULTS, new ConnectionLimits(8, 0, timeout, timeout));
        TestSocket socket = new TestSocket(limited.getConfig(0).httpPort())) {
      CompletableFuture<Boolean> gate = limited.getSite().holdNextWrite();
      socket.send(formatPut("h").repeat(3));
      await().until(() -> gate.getNumberOfDependents() > 0);
      socket.send(formatPut("late"));
      socket.shutdownOutput();
      Thread.sleep(LONG_DELAY);
      gate.complete(true);

      assertThat(socket.readToEnd()).containsOnlyOnce("HTTP/1.1 200 ");
    }
  }

  /** The reads exceed the window, so the node stops reading, but only for a moment. */
  @Test
  void refusesAWriteThatWasUnreadWhileAnExpiredCommandEnded() throws Exception {
    Duration timeout = Duration.ofMinutes(1);
    try (TestNode limited =
            new TestNode(Settings.DEFAULTS, new ConnectionLimits(8, 0, timeout, timeout));
        TestSocket socket = new TestSocket(limited.getConfig(0).respPort())) {
      CompletableFuture<Boolean> gate = limited.getSite().holdNextWrite();
      socket.send("HSET a x 1\r\n");
      await().until(() -> gate.getNumberOfDependents() > 0);
      Thread.sleep(LONG_DELAY);
      socket.send("HSET b x 1\r\n" + "PING\r\n".repeat(130));
      await().until(() -> limited.getSite().get("b").isPresent());
      socket.send("HSET late x 1\r\n");
      long resumptionNanos = System.nanoTime();
      gate.complete(true);

      String lateReply = socket.readReplies(133).getLast();

      assumeThat(Duration.ofNanos(System.nanoTime() - resumptionNanos))
          .as("the duration of the replies, which the node charges for 1 s")
          .isLessThan(Duration.ofSeconds(1));
      assertThat(lateReply).startsWith("-REFUSED the timeout expired");
    }
  }

  /**
   * The test stands in for a network that holds the first write until its client has given up.
   * Nothing tells it from a new one: journal/bugs/025-paused-node-applies-abandoned-write.md.
   */
  @Test
  @ExpectedToFail(
      value = "Bug 25: a Redis write that the network delays overwrites a later one",
      withExceptions = AssertionError.class)
  void redisWriteThatTheNetworkDelaysOverwritesNoLaterOne() {
    node.getSite().update("k", Map.of("a", "later"));

    await().until(() -> !redis.call("HSET k a 1").contains("the timeout expired"));

    assertThat(node.getSite().get("k").getString("a")).isEqualTo("later");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 25: an HTTP write that the network delays overwrites a later one",
      withExceptions = AssertionError.class)
  void httpWriteThatTheNetworkDelaysOverwritesNoLaterOne() {
    node.getSite().update("k", Map.of("a", "later"));

    await()
        .until(
            () -> {
              try (TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
                socket.send(formatPut("k"));
                return !socket.readLine().startsWith("HTTP/1.1 503 ");
              }
            });

    assertThat(node.getSite().get("k").getString("a")).isEqualTo("later");
  }

  @Test
  void chargesNoRequestForAnIdleConnectionOrASlowSender() throws Exception {
    assertThat(redis.call("HSET r x 1")).isEqualTo(":1");
    String request = formatPut("h");
    http.send(request.substring(0, request.length() - 1));
    Thread.sleep(LONG_DELAY);
    http.send("}");

    assertThat(http.readLine()).isEqualTo("HTTP/1.1 200 OK");
    assertThat(redis.call("HSET r x 2")).isEqualTo(":0");
  }

  /** A client whose timeout covers the pipeline would send the write again. */
  @Test
  void endsTheReadsOfAPipelineWithAWriteByTheirArrival() throws Exception {
    List<String> replies = delayPipelineOfReads("INCR r\r\n");

    assertThat(replies.getFirst()).isEqualTo(":1");
    assertThat(replies.getLast()).startsWith("-REFUSED the timeout expired");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CLIENT SETNAME load:bulk\r\nINCR r\r\n"})
  void servesLateReadsIfThePipelineHasNoWriteOrIsABulkLoad(String prefix) throws Exception {
    assertThat(redis.call("INCR earlier")).isEqualTo(":1");

    assertThat(delayPipelineOfReads(prefix)).noneMatch(reply -> reply.startsWith("-"));
  }

  /** The first reads fill the window for longer than a timeout. */
  private List<String> delayPipelineOfReads(String prefix) throws Exception {
    CompletableFuture<Boolean> gate = node.getSite().holdReads();
    String pipeline =
        IntStream.range(0, 200)
            .mapToObj(index -> "GET k" + index + "\r\n")
            .collect(joining("", prefix, ""));
    redis.send(pipeline);
    await().until(() -> node.getSite().getReadCount() > 0);
    Thread.sleep(LONG_DELAY);
    gate.complete(true);
    return redis.readReplies((int) pipeline.lines().count());
  }

  @Test
  void runsTheLateWritesOfABulkLoad() throws Exception {
    CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
    redis.send("CLIENT SETNAME load:bulk\r\nHSET r x 1\r\nHSET r x 2\r\n");
    await().until(() -> gate.getNumberOfDependents() > 0);
    Thread.sleep(LONG_DELAY);
    gate.complete(true);

    assertThat(redis.readReplies(3)).containsExactly("+OK", ":1", ":0");
  }

  /** Jedis resends a command after exactly 2 s. */
  @Test
  void leavesAMarginForTheReplyWithinTwoSeconds() throws IOException {
    redis.call("RECORD.GET r ATLEAST 9"); // The node's client gets the rest of its timeout.

    assertThat(node.getSite().getLastReadOptions().timeout())
        .isLessThanOrEqualTo(Duration.ofMillis(1800));
  }

  /** Each would take a round trip to the master site, and a write behind them would expire. */
  @Test
  void waitingReadsOfAKeyShareOneReadUpToTheNextWrite() throws IOException {
    CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
    String reads = "HGET r x\r\nHLEN r\r\n".repeat(20);
    redis.send("HSET r x a\r\n" + reads + "HSET r x b\r\n" + reads);
    await().until(() -> gate.getNumberOfDependents() > 0);
    gate.complete(true);

    List<String> replies = redis.readReplies(82);
    assertThat(replies.subList(1, 41)).containsOnly("a", ":1");
    assertThat(replies.subList(42, 82)).containsOnly("b", ":1");
    assertThat(node.getSite().getReadCount()).isEqualTo(2);
  }

  /** Without a budget the node cannot read ahead, so it suspends reading again and again. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void chargesNoRequestForTheAgeOfABusyConnection(long sharedBytes) throws Exception {
    Duration timeout = Duration.ofMinutes(1);
    try (TestNode limited =
            new TestNode(
                Settings.DEFAULTS, new ConnectionLimits(8, sharedBytes, timeout, timeout));
        TestSocket socket = new TestSocket(limited.getConfig(0).httpPort())) {
      Duration batchInterval = Duration.ofMillis(100);
      long batchCount = LONG_DELAY.dividedBy(batchInterval) + 5;
      String batch = formatPut("k").repeat(3);
      Queue<CompletableFuture<Boolean>> gates = new ArrayDeque<>();
      for (int index = 0; index < 3 * batchCount; index++) {
        gates.add(limited.getSite().holdNextWrite());
      }
      socket.send(batch);
      // Each batch is in the socket before the previous one ends, so the connection is never idle.
      for (int index = 0; index < batchCount; index++) {
        Thread.sleep(batchInterval);
        socket.send(batch);
        for (int request = 0; request < 3; request++) {
          gates.remove().complete(true);
          String line = socket.readLine();
          while (!line.startsWith("HTTP/")) {
            line = socket.readLine();
          }
          assertThat(line).isEqualTo("HTTP/1.1 200 OK");
        }
      }
    }
  }

  /** One after another, they would take 10 minutes. */
  @Test
  void pipelinedReadsTimeOutTogether() throws IOException {
    node.getSite().stallReads();
    redis.send("HGET r x\r\n".repeat(300));

    assertThat(CompletableFuture.supplyAsync(() -> countRefusals(300)))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(300L);
  }

  private long countRefusals(int replyCount) {
    try {
      return redis.readReplies(replyCount).stream()
          .filter(reply -> reply.startsWith("-REFUSED"))
          .count();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
