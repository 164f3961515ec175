package io.lineal.frontend.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DrainTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void servesHttpDuringTheDelayButEndsKeepAlive() throws IOException {
    try (TestNode node = new TestNode();
        TestSocket socket = new TestSocket(node.getConfig(0).httpPort());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      assertThat(fetchHeaders(socket)).doesNotContain("connection: close");

      Future<?> drain = startDrain(executor, node, Duration.ofDays(1));
      try {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(() -> assertThat(fetchHeaders(socket)).contains("connection: close"));
      } finally {
        drain.cancel(true);
      }
    }
  }

  @Test
  void runsNoPipelinedRequestAfterTheReplyThatEndsKeepAlive() throws IOException {
    try (TestNode node = new TestNode();
        TestSocket probe = new TestSocket(node.getConfig(0).httpPort());
        TestSocket socket = new TestSocket(node.getConfig(0).httpPort());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> drain = startDrain(executor, node, Duration.ofDays(1));
      try {
        await().atMost(TIMEOUT).until(() -> fetchHeaders(probe).contains("connection: close"));
        socket.send("HEAD /health/live HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(3));

        assertThat(socket.readToEnd()).containsOnlyOnce("HTTP/1.1 200 OK");
      } finally {
        drain.cancel(true);
      }
    }
  }

  @Test
  void closesIdleConnectionsAndCompletesARequestInProgress() throws IOException {
    try (TestNode node = new TestNode();
        TestSocket idle = new TestSocket(node.getConfig(0).respPort());
        TestSocket busy = new TestSocket(node.getConfig(0).respPort());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      assertThat(idle.call("PING")).isEqualTo("+PONG");
      busy.send("*2\r\n$4\r\nECHO\r\n$50000\r\n" + "x".repeat(49_999));
      await().atMost(TIMEOUT).until(() -> LimitedNodeFixture.getBufferedBytes(node) > 0);

      Future<?> drain = startDrain(executor, node, Duration.ZERO);
      assertThat(idle.readToEnd()).isEmpty();
      busy.send("y\r\n");

      assertThat(busy.readReply()).hasSize(50_000).endsWith("y");
      assertThat(drain).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void answersEveryAppliedWriteOfAConnectionThatIsNeverIdle() throws IOException {
    try (TestNode node = new TestNode();
        TestSocket socket = new TestSocket(node.getConfig(0).respPort());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
      socket.send("INCR k0\r\n");
      assertThat(awaitStart(gate)).isTrue();
      Future<?> drain = startDrain(executor, node, Duration.ZERO);

      // Each write ends only after the next one has started, until the node starts no more.
      int index = 0;
      for (boolean started = true; started; index++) {
        assertThat(drain).isNotDone();
        CompletableFuture<Boolean> next = node.getSite().holdNextWrite();
        socket.send("INCR k" + (index + 1) + "\r\n");
        started = awaitStart(next);
        gate.complete(true);
        assertThat(socket.readReply()).isEqualTo(":1");
        gate = next;
      }
      gate.complete(true);

      assertThat(socket.readToEnd()).isEmpty();
      assertThat(drain).succeedsWithin(TIMEOUT);
      assertThat(node.getSite().get("k" + index).isPresent()).isFalse();
    }
  }

  /** The end of the other connection shows that the grace period is over. */
  @Test
  void answersTheWholePipelineThatItInterrupts() throws Exception {
    try (TestNode node = new TestNode();
        TestSocket socket = new TestSocket(node.getConfig(0).respPort());
        TestSocket other = new TestSocket(node.getConfig(0).respPort());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      other.send("PI");
      CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
      socket.send("INCR k\r\n" + "PING\r\n".repeat(1500));
      await().until(() -> gate.getNumberOfDependents() > 0);
      Future<?> drain = startDrain(executor, node, Duration.ZERO);
      try {
        assertThat(other.readToEnd()).isEmpty();
        node.pauseEventLoops(Duration.ZERO, () -> true);
        gate.complete(true);

        assertThat(socket.readToEnd().lines())
            .hasSize(1501)
            .startsWith(":1")
            .containsOnly(":1", "+PONG");
      } finally {
        drain.cancel(true);
      }
    }
  }

  /** The client would resend the first write, because the second has no reply. */
  @Test
  @ExpectedToFail(
      value = "Bug 282: a planned stop cuts a pipeline whose next part is still on its way",
      withExceptions = AssertionError.class)
  void answersAPipelineWhoseNextPartIsStillOnItsWay() throws IOException {
    try (TestNode node = new TestNode();
        TestSocket socket = new TestSocket(node.getConfig(0).respPort());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      socket.send(TestSocket.encodeCommand("INCR", "k") + "*2\r\n$4\r\nINCR\r\n");
      socket.readReply();
      Future<?> drain = startDrain(executor, node, Duration.ZERO);
      try {
        assertThat(socket.readToEnd()).startsWith("-REFUSED");
      } finally {
        drain.cancel(true);
      }
    }
  }

  /** A command that reaches a closed socket causes a reset, which can discard unread replies. */
  @Test
  void leavesABusyRedisClientFourSecondsToReadItsLastReply() throws Exception {
    try (TestNode node = new TestNode();
        TestSocket socket = new TestSocket(node.getConfig(0).respPort())) {
      long startNanos = System.nanoTime();
      assertThat(socket.call("PING")).isEqualTo("+PONG");

      node.getFrontend().drain(Duration.ZERO);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(4));
    }
  }

  private static boolean awaitStart(CompletableFuture<Boolean> gate) {
    try {
      await().atMost(Duration.ofSeconds(2)).until(() -> gate.getNumberOfDependents() > 0);
      return true;
    } catch (ConditionTimeoutException _) {
      return false;
    }
  }

  private static Future<?> startDrain(ExecutorService executor, TestNode node, Duration delay) {
    return executor.submit(
        () -> {
          node.getFrontend().drain(delay);
          return true;
        });
  }

  private static List<String> fetchHeaders(TestSocket socket) throws IOException {
    socket.send("HEAD /health/live HTTP/1.1\r\nHost: localhost\r\n\r\n");
    List<String> lines = new ArrayList<>();
    for (String line = socket.readLine(); !line.isEmpty(); line = socket.readLine()) {
      lines.add(line);
    }
    assertThat(lines).first().isEqualTo("HTTP/1.1 200 OK");
    return lines;
  }
}
