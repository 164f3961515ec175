package io.lineal.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.WriteRequest;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RequestValidatorTest {
  private static final Key KEY = Key.of("key");

  /**
   * T1 remembers a write ID only for about the maximum timeout. The clock's origin is arbitrary.
   */
  @Property(seed = "1")
  void deadlineIsLimitedToTheMaximumTimeoutInBothDirections(
      @ForAll long nowNanos, @ForAll long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    long maxNanos = Limits.MAX_TIMEOUT.toNanos();
    long expectedNanos = nowNanos + Math.clamp(timeoutNanos, -maxNanos, maxNanos);
    ReadRequest read = new ReadRequest(1, KEY, deadlineNanos, ReadLevel.ANY, 0);
    WriteRequest write = Write.delete().toRequest(1, KEY, deadlineNanos, 2);
    assertThat(RequestValidator.validateRead(read, nowNanos).deadlineNanos())
        .isEqualTo(expectedNanos);
    assertThat(RequestValidator.validateWrite(write, List.of("us-west"), nowNanos))
        .isEqualTo(write.withAttempt(1, expectedNanos));
  }
}
