package io.lineal.frontend.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits on the replies and the pipelines of a connection. */
final class ReplyBudgetTest extends LimitedNodeFixture {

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
