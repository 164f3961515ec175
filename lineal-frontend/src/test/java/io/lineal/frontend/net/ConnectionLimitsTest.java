package io.lineal.frontend.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.Settings;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ConnectionLimitsTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
  private static final Pattern BUFFERED_BYTES =
      Pattern.compile("lineal_frontend_buffered_bytes\\{.*protocol=\"redis\".*} (\\S+)");

  private static TestNode startNode(
      int maxConnections, long sharedBytes, Duration idleTimeout, Duration stallTimeout) {
    return new TestNode(
        Settings.DEFAULTS,
        new ConnectionLimits(maxConnections, sharedBytes, idleTimeout, stallTimeout));
  }

  private static TestSocket connectToRedis(TestNode node) throws IOException {
    return new TestSocket(node.getConfig(0).respPort());
  }

  static double getBufferedBytes(TestNode node) throws IOException {
    try (TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
      socket.send("GET /metrics HTTP/1.0\r\n\r\n");
      Matcher metric = BUFFERED_BYTES.matcher(socket.readToEnd());
      assertThat(metric.find()).isTrue();
      return Double.parseDouble(metric.group(1));
    }
  }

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
   * Each reply is a hundred times its record. The first makes the channel unwritable, because the
   * client reads only after the second has been encoded.
   */
  @Test
  void refusesAReadWhoseReplyExceedsTheBudgetAndKeepsItsConnection() throws Exception {
    String read = "HMGET b" + " f".repeat(100) + "\r\n";
    try (TestNode node = startNode(8, 3 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      node.getSite().update("b", Map.of("f", "x".repeat(20_000)));
      node.getSite().update("a", Map.of("f", "x".repeat(20_000)));
      CompletableFuture<Boolean> firstGate = node.getSite().holdReads();
      CompletableFuture<Boolean> writeGate = node.getSite().holdNextWrite();
      socket.send(read + "HSET a g 1\r\n" + read.replace(" b ", " a "));
      await().until(() -> writeGate.getNumberOfDependents() > 0);
      firstGate.complete(true);
      assertThat(socket.readLine()).isEqualTo("*100");
      writeGate.complete(true);
      await().until(() -> node.getSite().getReadCount() == 2);
      node.pauseEventLoops(Duration.ZERO, () -> true);

      socket.readReplies(100);
      assertThat(socket.readReply()).isEqualTo(":1");
      assertThat(socket.readReply()).startsWith("-REFUSED connection buffers exceed");
      assertThat(socket.call("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void chargesReadResultsToTheBudget() throws IOException {
    try (TestNode node = startNode(8, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket redis = connectToRedis(node);
        TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      node.getSite().update("b", Map.of("f", "x".repeat(400_000)));

      assertThat(redis.call("EXISTS b b")).isEqualTo(":2");
      assertThat(redis.call("EXISTS b b b")).startsWith("-ERR the results of one request exceed");
      String body = "{\"keys\":[\"b\",\"b\",\"b\"]}";
      http.send(
          "POST /v1/multi-get HTTP/1.0\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
      assertThat(http.readToEnd()).containsOnlyOnce("overloaded").hasSizeBetween(800_000, 900_000);
      await().until(() -> getBufferedBytes(node) == 0);
    }
  }

  /**
   * The replies of the first connection wait behind its write, and would take 93% of the budget.
   */
  @Test
  void largeReadsOfOneConnectionLeaveRoomForThoseOfAnother() throws IOException {
    try (TestNode node = startNode(8, 4 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket large = connectToRedis(node);
        TestSocket other = connectToRedis(node)) {
      node.getSite().update("b", Map.of("_string", "x".repeat(100_000)));
      CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
      large.send("HSET a x 1\r\nMGET" + " b".repeat(39) + "\r\n");
      await().until(() -> gate.getNumberOfDependents() > 0);

      await().during(Duration.ofMillis(300)).until(() -> other.call("EXISTS b b b b").equals(":4"));
      gate.complete(true);
    }
  }

  /** Each connection holds less than an eighth of the budget, behind a write. */
  @Test
  void largeReadsOfManyConnectionsLeaveRoomForThoseOfAnotherAddress() throws IOException {
    checkLargeReadBesideManyConnections("127.0.0.2");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 217: one client can fill the buffers against the others at its address",
      withExceptions = AssertionError.class)
  void largeReadsOfManyConnectionsLeaveRoomForThoseOfTheSameAddress() throws IOException {
    checkLargeReadBesideManyConnections("127.0.0.1");
  }

  private static void checkLargeReadBesideManyConnections(String source) throws IOException {
    List<TestSocket> held = new ArrayList<>();
    try (TestNode node = startNode(32, 4 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket other =
            new TestSocket(node.getConfig(0).respPort(), InetAddress.ofLiteral(source))) {
      node.getSite().update("b", Map.of("_string", "x".repeat(100_000)));
      while (held.size() < 30) {
        CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
        int readCount = node.getSite().getReadCount();
        held.add(connectToRedis(node));
        held.getLast().send("HSET a x 1\r\nMGET b b\r\n");
        await()
            .until(
                () ->
                    gate.getNumberOfDependents() > 0 && node.getSite().getReadCount() > readCount);
      }
      await().until(() -> getBufferedBytes(node) > 3_600_000);

      assertThat(other.call("EXISTS b b")).isEqualTo(":2");
    } finally {
      for (TestSocket socket : held) {
        socket.close();
      }
    }
  }

  /** The request has 400 KB, and its failures would have 1.8 MB. */
  @Test
  void chargesTheFailuresOfAMultiGetToTheBudget() throws IOException {
    String key =
        '"' + Base64.getEncoder().encodeToString("\u0001".repeat(1000).getBytes(UTF_8)) + '"';
    String body = "{\"keys\":[" + String.join(",", Collections.nCopies(300, key)) + "]}";
    try (TestNode node = startNode(8, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      node.getSite().stallReads();
      http.send(
          "POST /v1/multi-get?name_encoding=base64&timeout_ms=10 HTTP/1.0\r\nContent-Length: "
              + body.length()
              + "\r\n\r\n"
              + body);

      assertThat(http.readLine()).startsWith("HTTP/1.1 503 ");
    }
  }

  @Test
  void slowsAPipelineOfLargeReadsInsteadOfRefusingIt() throws IOException {
    String value = "x".repeat(400_000);
    try (TestNode node = startNode(8, 4 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      node.getSite().update("b", Map.of("f", value));

      socket.send("HGET b f\r\n".repeat(100));

      assertThat(socket.readReplies(100)).allMatch(value::equals);
    }
  }

  /** The commands and the replies are 20 MB each, which exceeds the buffers of the sockets. */
  @Test
  void answersAPipelineThatIsWrittenBeforeAnyReplyIsRead() throws IOException {
    String value = "x".repeat(10_000);
    try (TestNode node = new TestNode();
        TestSocket socket = connectToRedis(node)) {
      socket.send(TestSocket.encodeCommand("ECHO", value).repeat(2000));

      assertThat(socket.readReplies(2000)).allMatch(value::equals);
    }
  }

  @Test
  void refusesTheExcessOfAPipelineAndKeepsItsConnection() throws IOException {
    String value = "x".repeat(10_000);
    try (TestNode node = startNode(8, 4 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket socket = connectToRedis(node)) {
      socket.send(TestSocket.encodeCommand("ECHO", value).repeat(5000));

      assertThat(socket.readReplies(5000))
          .allMatch(reply -> reply.equals(value) || reply.startsWith("-REFUSED the pipeline"))
          .startsWith(value)
          .anyMatch(reply -> reply.startsWith("-REFUSED"));
      assertThat(socket.call("PING")).isEqualTo("+PONG");
      await().until(() -> getBufferedBytes(node) == 0);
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

  /**
   * The padding exceeds the socket buffers, so the node has shed the first write once it is sent.
   */
  @Test
  void refusesAWriteThatArrivesBeforeTheReplyToAShedOneIsSent() throws IOException {
    String largeCommand = TestSocket.encodeCommand("ECHO", "x".repeat(1_800_000));
    String padding = TestSocket.encodeCommand("ECHO", "x".repeat(10_000)).repeat(4000);
    try (TestNode node = startNode(8, 4 << 20, LONG_TIMEOUT, LONG_TIMEOUT);
        TestSocket incomplete = connectToRedis(node);
        TestSocket socket = connectToRedis(node)) {
      node.getSite().update("l", Map.of("_string", "x".repeat(200_000)));
      incomplete.send(largeCommand.substring(0, largeCommand.length() - 1));
      await().until(() -> getBufferedBytes(node) > 1_700_000);
      // One read takes all of these, so none is shed, and 50 MB of replies precede the shed ones.
      socket.send("GET l\r\n".repeat(280));
      assertThat(socket.readReply()).hasSize(200_000);
      socket.send(padding + "HSET k password 1\r\n" + padding);
      socket.readReplies(19);
      socket.send("HSET k privacy 1\r\n");

      for (int index = 0; index < 260; index++) {
        assertThat(socket.readReply()).hasSize(200_000);
      }
      List<String> replies = socket.readReplies(8002);
      assertThat(replies.get(4000)).startsWith("-REFUSED the pipeline");
      assertThat(replies.getLast()).startsWith("-REFUSED the pipeline");
      await().until(() -> socket.call("HSET k privacy 1").equals(":1"));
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

  @Test
  void pausesAClientThatDoesNotReadAndLosesNoReply() throws IOException {
    String value = "x".repeat(50_000);
    int commandCount = 4000;
    try (TestNode node = new TestNode();
        TestSocket socket = connectToRedis(node)) {
      node.getSite().update("a", Map.of("f", value));
      socket.send("HGET a f\r\n".repeat(commandCount));
      await().until(() -> getBufferedBytes(node) > 0);
      assertThat(getBufferedBytes(node)).isLessThan(10 << 20);
      for (int index = 0; index < commandCount; index++) {
        assertThat(socket.readReply()).isEqualTo(value);
      }
      await().until(() -> getBufferedBytes(node) == 0);
    }
  }
}
