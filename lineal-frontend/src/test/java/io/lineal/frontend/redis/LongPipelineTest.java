package io.lineal.frontend.redis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.time.Duration;
import java.util.List;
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

  /** journal/bugs/276-pipeline-to-one-key-is-refused.md has the attempt that was undone. */
  @Test
  @ExpectedToFail(
      value = "Bug 276: the late writes of a long pipeline are refused",
      withExceptions = AssertionError.class)
  void servesEveryWriteOfAPipelineThatMakesProgress() throws Exception {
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
}
