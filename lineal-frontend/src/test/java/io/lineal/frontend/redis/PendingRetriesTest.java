package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.frontend.net.Arrival;
import io.lineal.protocol.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PendingRetriesTest {
  private static final List<Key> KEYS = List.of(Key.of("k"));
  private static final List<byte[]> OLD_WRITE = List.of("SET k old".getBytes(UTF_8));
  private static final List<byte[]> NEW_WRITE = List.of("SET k new".getBytes(UTF_8));

  private final PendingRetries retries = new PendingRetries();

  private boolean tryStartOldWrite(long second) {
    long nanos = SECONDS.toNanos(second);
    return retries.tryStartWrite(KEYS, OLD_WRITE, new Arrival(nanos, nanos));
  }

  @Test
  void expectsOneRetryForEachIdenticalPipelinedWrite() {
    for (int index = 0; index < 2; index++) {
      assertThat(tryStartOldWrite(0)).isTrue();
      assertThat(retries.tryAddRetry(KEYS, OLD_WRITE, 0, SECONDS.toNanos(1))).isTrue();
    }
    retries.recordAcceptedWrite(KEYS, NEW_WRITE, SECONDS.toNanos(1));

    assertThat(tryStartOldWrite(5)).as("first retry").isFalse();
    assertThat(tryStartOldWrite(6)).as("second retry").isFalse();
    assertThat(tryStartOldWrite(7)).as("new command").isTrue();
  }
}
