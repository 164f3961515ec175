package io.lineal.frontend.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ConnectionLimitsTest extends LimitedNodeFixture {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);

  @Test
  void refusesConnectionsBeyondTheLimit() throws IOException {
    try (TestNode node = startNode(1, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket first = connectToRedis(node)) {
      assertThat(first.call("PING")).isEqualTo("+PONG");
      try (TestSocket second = connectToRedis(node)) {
        assertThat(second.readToEnd()).startsWith("-REFUSED connection count exceeds");
      }
      assertThat(first.call("PING")).isEqualTo("+PONG");
    }
  }

  /** The connections are silent, stop within a request, or never close after their response. */
  @ParameterizedTest
  @ValueSource(strings = {"", "GET /v1/records/a HTT", "GET /v1/records/a HTTP/1.1\r\n\r\n"})
  void answersProbesWhileTheHttpPortIsFull(String input) throws IOException {
    List<TestSocket> held = new ArrayList<>();
    try (TestNode node = startNode(8, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT)) {
      for (int index = 0; index < 300; index++) {
        held.add(new TestSocket(node.getConfig(0).httpPort()));
        held.getLast().send(input);
      }
      for (String path : List.of("/health/live", "/health/ready", "/metrics")) {
        try (TestSocket probe = new TestSocket(node.getConfig(0).httpPort())) {
          probe.send("GET " + path + " HTTP/1.1\r\n\r\n");
          assertThat(probe.readToEnd()).startsWith("HTTP/1.1 200 ");
        }
      }
    } finally {
      for (TestSocket socket : held) {
        socket.close();
      }
    }
  }

  @Test
  void servesOneRequestOfAnHttpConnectionBeyondTheLimit() throws IOException {
    try (TestNode node = startNode(0, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
      socket.send("GET /v1/records/a HTTP/1.1\r\n\r\n".repeat(2));
      assertThat(socket.readToEnd())
          .containsOnlyOnce("HTTP/1.1 404 ")
          .contains("connection: close");
    }
  }

  @Test
  void closesIdleConnections() throws IOException {
    try (TestNode node = startNode(8, 1 << 20, SHORT_TIMEOUT, SHORT_TIMEOUT);
        TestSocket idle = connectToRedis(node)) {
      assertThat(idle.readToEnd()).isEmpty();
    }
  }

  @Test
  void closesIdleConnectionsSoonerWhileThePortIsFull() throws IOException {
    try (TestNode node = startNode(1, 1 << 20, Duration.ofHours(1), SHORT_TIMEOUT);
        TestSocket idle = connectToRedis(node)) {
      assertThat(idle.readToEnd()).isEmpty();
    }
  }

  @Test
  void chargesHttpHeadersForTheirObjects() throws IOException {
    try (TestNode node = startNode(8, 0, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
      socket.send("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(1000));
      assertThat(socket.readToEnd())
          .contains(" 503 ", "connection buffers exceed")
          .doesNotContainIgnoringCase("Lineal-Session");
    }
  }

  @Test
  void closesAConnectionWhoseRequestStaysIncomplete() throws IOException {
    try (TestNode node = startNode(8, 1 << 20, LONG_TIMEOUT, SHORT_TIMEOUT);
        TestSocket stalled = connectToRedis(node)) {
      stalled.send("*2\r\n$4\r\nECHO\r\n$100\r\nx");
      assertThat(stalled.readToEnd()).isEmpty();
    }
  }

  @Test
  void refusesLargeRequestsButNotSmallOnesWhileTheBudgetIsUsed() throws IOException {
    String command = TestSocket.encodeCommand("ECHO", "x".repeat(700_000));
    try (TestNode node = startNode(8, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT)) {
      try (TestSocket incomplete = connectToRedis(node);
          TestSocket large = connectToRedis(node);
          TestSocket small = connectToRedis(node)) {
        incomplete.send(command.substring(0, command.length() - 1));
        await().until(() -> getBufferedBytes(node) > 600_000);
        large.send(command);
        assertThat(large.readReply()).startsWith("-REFUSED connection buffers exceed");
        assertThat(large.call("PING")).isEqualTo("+PONG");
        assertThat(small.call("PING")).isEqualTo("+PONG");
      }
      await().until(() -> getBufferedBytes(node) == 0);
    }
  }

  @Test
  void valueAboveTheBudgetIsRefusedAsTooLargeAndNotAsRetryable() throws IOException {
    try (TestNode node = startNode(8, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      socket.send(TestSocket.encodeCommand("HSET", "b", "f", "x".repeat(8 << 20)) + "PING\r\n");
      socket.shutdownOutput();

      assertThat(socket.readToEnd()).startsWith("-ERR command exceeds").endsWith("+PONG\r\n");
      await().until(() -> getBufferedBytes(node) == 0);
    }
  }

  @Test
  void deletesMoreKeysInOneCommandThanAHashHasWords() throws IOException {
    List<String> keys = IntStream.range(0, 5000).mapToObj(index -> "{s}" + index).toList();
    try (TestNode node = new TestNode();
        TestSocket socket = connectToRedis(node)) {
      node.getSite().update(keys.getLast(), Map.of("f", "1"));

      socket.send(
          TestSocket.encodeCommand(
              Stream.concat(Stream.of("del"), keys.stream()).toArray(String[]::new)));

      assertThat(socket.readReply()).isEqualTo(":1");
    }
  }

  @Test
  void chargesShortRequestsForTheirObjects() throws IOException {
    try (TestNode node = startNode(8, 0, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      socket.send("PING\n".repeat(1000));
      socket.shutdownOutput();
      assertThat(socket.readToEnd()).containsSubsequence("+PONG", "-REFUSED connection buffers");
    }
  }

  /** After a close, a stock client would send the whole pipeline again. */
  @Test
  void answersEveryCommandOfAPipelineThatArrivesWhileTheBudgetIsUsed() throws IOException {
    try (TestNode node = startNode(8, 0, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      socket.send(TestSocket.encodeCommand("ECHO", "x").repeat(3000));

      assertThat(socket.readReplies(3000))
          .allMatch(reply -> reply.equals("x") || reply.startsWith("-REFUSED"))
          .anyMatch(reply -> reply.startsWith("-REFUSED connection buffers exceed"));
      assertThat(socket.call("PING")).isEqualTo("+PONG");
    }
  }

  /** The first write and its 288 bytes of objects fill the connection's 32 KiB exactly. */
  @ParameterizedTest
  @ValueSource(strings = {"*", "*2\r\n", "*2\r\n$4"})
  void keepsAConnectionWhoseExcessInputHasOnlyAHeader(String header) throws IOException {
    String write = TestSocket.encodeCommand("HSET", "a", "f", "x".repeat(32_442));
    assertThat(write).hasSize((32 << 10) - 288);
    try (TestNode node = startNode(8, 0, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
      socket.send(write);
      await().until(() -> gate.getNumberOfDependents() > 0);
      socket.send(header);
      getBufferedBytes(node); // During this round trip, the node reads the header by itself.
      socket.send(TestSocket.encodeCommand("ECHO", "x").substring(header.length()));
      gate.complete(true);

      assertThat(socket.readReply()).isEqualTo(":1");
      assertThat(socket.readReply()).matches("x|-REFUSED connection buffers exceed.*");
      assertThat(socket.call("PING")).isEqualTo("+PONG");
    }
  }

  /** The pause makes the first read exceed the connection's 32 KiB. */
  @Test
  void answersEveryCommandWithoutArgumentsThatArrivesWhileTheBudgetIsUsed() throws Exception {
    try (TestNode node = startNode(8, 0, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      node.pauseEventLoops(
          Duration.ZERO,
          () -> {
            socket.send(TestSocket.encodeCommand("PING").repeat(1000));
            return true;
          });
      socket.shutdownOutput();

      assertThat(socket.readToEnd().lines().count()).isEqualTo(1000);
    }
  }

  @Test
  void answersTheCommandBehindALargeInlineOneWhileTheBudgetIsUsed() throws IOException {
    try (TestNode node = startNode(8, 0, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      socket.send("ECHO " + "x".repeat(40_000));
      getBufferedBytes(node); // During this round trip, the node reads the incomplete line.
      socket.send("\r\nPING\r\n");
      socket.shutdownOutput();

      assertThat(socket.readToEnd()).startsWith("-REFUSED").endsWith("+PONG\r\n").hasLineCount(2);
    }
  }

  /** The {@code MULTI} arrives while the budget is used, and the write once it is free. */
  @Test
  void runsNoCommandOfATransactionWhoseStartWasRefused() throws IOException {
    try (TestNode node = startNode(8, 0, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      socket.send("PING\n".repeat(300) + "MULTI\n");
      socket.readReplies(301);

      assertThat(socket.call("INCR a")).startsWith("-ERR transactions");
      assertThat(socket.call("EXEC")).startsWith("-ERR transactions");
      assertThat(socket.call("INCR a")).isEqualTo(":1");
    }
  }

  /**
   * TCP shows no progress of a client that reads 10 KB/s, so its pipeline is shed within seconds.
   */
  @Test
  @ExpectedToFail(
      value = "Bug 216: a client that reads very slowly is taken for stalled",
      withExceptions = AssertionError.class)
  void shedsNoRequestOfAClientThatReadsVerySlowly() throws Exception {
    String value = "x".repeat(10_000);
    int commandCount = 5000;
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        TestNode node = startNode(8, 4 << 20, Duration.ofHours(1), Duration.ofHours(1));
        TestSocket socket = connectToRedis(node)) {
      Future<?> sender =
          executor.submit(
              () -> {
                socket.send(TestSocket.encodeCommand("ECHO", value).repeat(commandCount));
                return true;
              });
      List<String> replies = new ArrayList<>();
      while (!sender.isDone() && replies.size() < 60) {
        replies.add(socket.readReply());
        Thread.sleep(Duration.ofSeconds(1));
      }
      replies.addAll(socket.readReplies(commandCount - replies.size()));

      assertThat(replies.stream().filter(reply -> !reply.equals(value)).count()).isZero();
    }
  }

  /** At half of the budget, each of the other connections would run one command at a time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesTheBudgetToOthersWhileALongPipelineWaits(boolean isBulk) throws Exception {
    long sharedBytes = 4 << 20;
    int commandCount = 100_000;
    try (TestNode node = startNode(8, sharedBytes, LONG_TIMEOUT, LONG_TIMEOUT);
        ExecutorService executor = Executors.newSingleThreadExecutor();
        TestSocket socket = connectToRedis(node)) {
      socket.send("CLIENT SETNAME " + (isBulk ? "test:bulk" : "test") + "\r\n");
      assertThat(socket.readReply()).isEqualTo("+OK");
      CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
      String command = TestSocket.encodeCommand("HGET", "a", "f".repeat(200));
      Future<?> sender =
          executor.submit(
              () -> {
                socket.send("HSET a f 1\r\n" + command.repeat(commandCount));
                return true;
              });
      await().until(() -> getBufferedBytes(node) > sharedBytes / 4.0);
      await()
          .during(Duration.ofMillis(500))
          .until(() -> getBufferedBytes(node) < sharedBytes / 2.0);
      gate.complete(true);

      assertThat(socket.readReply()).isEqualTo(":1");
      // Unless isBulk, all commands share a timeout of 1.8 s, which a busy machine exceeds.
      assertThat(socket.readReplies(commandCount))
          .allMatch(reply -> reply.equals("$-1") || (!isBulk && reply.startsWith("-REFUSED")));
      assertThat(sender).succeedsWithin(LONG_TIMEOUT);
    }
  }
}
