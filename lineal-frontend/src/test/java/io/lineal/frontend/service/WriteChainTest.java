package io.lineal.frontend.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Counters;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import io.lineal.protocol.WriteRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each late write has its deadline at second 2, and starts at second 4. */
final class WriteChainTest {
  private static final Write UPDATE = Write.update(Map.of("a", "1"));

  private final WriteChain chain = new WriteChain();

  private static WriteRequest createRequest(Write write) {
    return write.toRequest(0, Key.of("k"), 0, 0);
  }

  private void recordWrite(Write write, long version, long second) {
    long nanos = SECONDS.toNanos(second);
    chain.recordResult(createRequest(write), new WriteResult(version, 0, true, 0), nanos, nanos);
  }

  private @Nullable WriteRequest findLateRequest(Write write) {
    Write conditional =
        chain.findConditionalWrite(
            write, createRequest(write), SECONDS.toNanos(2), SECONDS.toNanos(4));
    return conditional == null ? null : createRequest(conditional);
  }

  @Test
  void lateWriteNeedsTheLastVersion() {
    recordWrite(UPDATE, 7, 1);
    recordWrite(UPDATE, 8, 3);

    assertThat(findLateRequest(Write.update(Map.of("a", "2"))))
        .extracting(WriteRequest::condition)
        .isEqualTo(8L);
  }

  @Test
  void lateStringIncrementKeepsItsFieldAndAmount() {
    recordWrite(Write.increment("a", 1).ifNoOtherField(), 7, 2);

    assertThat(findLateRequest(Write.increment("a", 5).ifNoOtherField()))
        .extracting(WriteRequest::condition, WriteRequest::fields)
        .containsExactly(7L, Counters.encodeField("a".getBytes(UTF_8), 5));
  }

  /** Each could undo a write without effect, or would lose its own condition. */
  @Test
  void writeThatDiffersInMoreThanItsValuesCannotBeLate() {
    recordWrite(UPDATE, 7, 2);

    assertThat(
            List.of(
                Write.update(Map.of("b", "1")),
                Write.update(Map.of("a", "1", "b", "1")),
                Write.update(Map.of(), List.of("a")),
                Write.replace(Map.of("a", "1")),
                UPDATE.withExpiry(ExpiryChange.NEVER),
                UPDATE.ifVersion(3),
                Write.delete()))
        .allSatisfy(write -> assertThat(findLateRequest(write)).isNull());
  }

  @Test
  void writeThatSetsAnExpiryTimeCannotBeLate() {
    Write expiring = UPDATE.withExpiryTime(Instant.ofEpochSecond(100));
    recordWrite(expiring, 7, 2);

    assertThat(findLateRequest(expiring)).isNull();
  }

  @Test
  void otherWriteAfterTheDeadlineEndsTheChain() {
    recordWrite(UPDATE, 7, 1);
    recordWrite(UPDATE, 9, 3);

    assertThat(findLateRequest(UPDATE)).isNull();
  }

  @Test
  void failureEndsTheChain() {
    recordWrite(UPDATE, 7, 2);
    chain.recordResult(createRequest(UPDATE), null, SECONDS.toNanos(3), SECONDS.toNanos(3));

    assertThat(findLateRequest(UPDATE)).isNull();
  }

  @Test
  void stallEndsTheChain() {
    recordWrite(UPDATE, 7, 1);

    assertThat(findLateRequest(UPDATE)).isNull();
  }
}
