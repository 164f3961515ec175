package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.WriteFrame;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** T3: a node reads the first write of a burst, and the others only after their deadline. */
final class WriteBacklogTest extends ScriptedSite {
  private static final Duration TIMEOUT = Duration.ofMillis(700);
  private static final int WRITE_COUNT = 60;

  private final Set<Key> receivedKeys = ConcurrentHashMap.newKeySet();

  @Test
  @ExpectedToFail(
      value =
          "Bug 95: a write that expires in the buffers of its connection has an unknown outcome",
      withExceptions = AssertionError.class)
  void writesThatExpireInTheSocketAreRefused() {
    Set<Key> refusedKeys = runBurst(/* valueBytes= */ 1);

    assumeThat(receivedKeys).as("the writes that were sent before their deadline").isNotEmpty();
    assertThat(refusedKeys).hasSizeGreaterThanOrEqualTo(WRITE_COUNT - 1);
  }

  @Test
  void writeThatHasNoTimeLeftAfterItsPredecessorIsNotSent() throws Exception {
    Duration timeout = Duration.ofSeconds(3);
    Write write = Write.update(Map.of("name", "x"));
    CompletableFuture<WriteResult> first =
        client.writeAsync(KEY, write.withTimeout(Duration.ofSeconds(10)));
    ScriptedNode.Attempt attempt = leader.takeAttempt();
    CompletableFuture<WriteResult> second = client.writeAsync(KEY, write.withTimeout(timeout));
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    leader.setHandler(next -> next.reply(Status.OK, 2));
    leader.holdPongs();
    await().until(() -> isReadRefused(deadlineNanos));

    attempt.reply(Status.OK, 1);

    assertThat(first.join().version()).isEqualTo(1);
    assertThatThrownBy(second::join).hasCauseInstanceOf(RefusedException.class);
  }

  private boolean isReadRefused(long deadlineNanos) {
    Duration timeout = Duration.ofNanos(Math.max(deadlineNanos - System.nanoTime(), 1_000_000));
    return client
        .getAsync(KEY, ReadOptions.MONOTONIC.withTimeout(timeout))
        .handle((record, failure) -> failure != null)
        .join();
  }

  /** Starts all writes in one pass of the I/O thread, and returns the keys of the refused ones. */
  private Set<Key> runBurst(int valueBytes) {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    leader.setHandler(
        attempt -> {
          if (attempt.frame() instanceof WriteFrame) {
            receivedKeys.add(attempt.getWrite().key());
            resumption.join();
            attempt.reply(Status.DEADLINE_EXCEEDED);
          } else {
            attempt.reply(Status.OK, 0);
          }
        });
    Write write = Write.update(Map.of("name", "x".repeat(valueBytes))).withTimeout(TIMEOUT);
    waitForRead();
    Set<Key> refusedKeys;
    try {
      refusedKeys =
          CompletableFuture.supplyAsync(() -> startWrites(write), client.getIoExecutor())
              .join()
              .entrySet()
              .stream()
              .filter(entry -> entry.getValue().join() instanceof RefusedException)
              .map(Map.Entry::getKey)
              .collect(Collectors.toSet());
    } finally {
      resumption.complete(true);
    }
    waitForRead();
    return refusedKeys;
  }

  /** Returns the failure of each write by its key. */
  private Map<Key, CompletableFuture<Throwable>> startWrites(Write write) {
    return IntStream.range(0, WRITE_COUNT)
        .mapToObj(index -> Key.of("{user:1}" + index))
        .collect(
            Collectors.toMap(
                key -> key, key -> client.writeAsync(key, write).handle((result, cause) -> cause)));
  }

  /** Reads on the connection of the writes, so the node has then received all that were sent. */
  private void waitForRead() {
    client.getAsync(KEY, ReadOptions.MONOTONIC).join();
  }
}
