package io.lineal.frontend.redis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pipeline of writes to one key that takes longer than a write's timeout. */
final class LongPipelineTest {
  private static final Duration COMMIT_DURATION = Duration.ofMillis(250);

  /** These take 2.5 s, so the last one starts after its deadline. */
  private static final int SLOW_WRITE_COUNT = 10;

  /** A stall of the machine ends the chain, so the pipeline is sent until one has none. */
  @Test
  void runsUntilAnotherClientWritesTheKey() {
    await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(this::runPipeline);
  }

  /** It could undo an HDEL without effect: journal/bugs/276-pipeline-to-one-key-is-refused.md. */
  @Test
  @ExpectedToFail(
      value = "Bug 276: a late write that creates a field or a key is refused",
      withExceptions = AssertionError.class)
  void servesALateWriteThatCreatesAField() throws Exception {
    try (TestNode node = new TestNode();
        TestSocket socket = new TestSocket(node.getConfig(0).respPort())) {
      List<CompletableFuture<Boolean>> gates =
          Stream.generate(node.getSite()::holdNextWrite).limit(SLOW_WRITE_COUNT).toList();
      socket.send(
          IntStream.rangeClosed(0, SLOW_WRITE_COUNT)
              .mapToObj(index -> "HSET k field" + index + " 1\r\n")
              .collect(joining()));
      for (CompletableFuture<Boolean> gate : gates) {
        Thread.sleep(COMMIT_DURATION);
        gate.complete(true);
      }

      assertThat(socket.readReplies(SLOW_WRITE_COUNT + 1)).containsOnly(":1");
    }
  }

  /** Returns true if all writes before that of the other client have run. */
  private boolean runPipeline() throws Exception {
    try (TestNode node = new TestNode();
        TestSocket socket = new TestSocket(node.getConfig(0).respPort())) {
      List<CompletableFuture<Boolean>> gates =
          Stream.generate(node.getSite()::holdNextWrite).limit(SLOW_WRITE_COUNT + 1).toList();
      socket.send("INCR k\r\n".repeat(SLOW_WRITE_COUNT + 2));
      List<String> replies = new ArrayList<>();
      for (CompletableFuture<Boolean> gate : gates.subList(0, SLOW_WRITE_COUNT)) {
        Thread.sleep(COMMIT_DURATION);
        gate.complete(true);
        replies.add(socket.readReply());
      }
      if (!replies.getLast().equals(":" + SLOW_WRITE_COUNT)) {
        return false;
      }
      node.getSite().applyUngatedUpdate("k", Map.of("_string", "0"));
      gates.getLast().complete(true);

      assertThat(socket.readReplies(2)).allMatch(reply -> reply.startsWith("-REFUSED"));
      assertThat(node.getSite().get("k").getString("_string")).isEqualTo("0");
      return true;
    }
  }
}
