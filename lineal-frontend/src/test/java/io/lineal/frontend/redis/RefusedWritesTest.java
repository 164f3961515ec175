package io.lineal.frontend.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.frontend.net.Arrival;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RefusedWritesTest {
  private static final List<Key> KEYS = List.of(Key.of("a"));

  /** While a socket is never emptied, all its commands count as received at the same time. */
  @Test
  void repetitionsEndAlthoughTheSocketKeepsABacklog() {
    RefusedWrites writes = new RefusedWrites();
    long backlogStartNanos = DeadlineClock.SYSTEM.getNanos();
    Arrival first = new Arrival(backlogStartNanos, backlogStartNanos);
    writes.add(1, KEYS, new Reply.Refusal("REFUSED"));
    assertThat(writes.repeatRefusal(2, KEYS, first)).isNotNull();
    writes.handleReplySent(1, first);
    long lateNanos = DeadlineClock.SYSTEM.getNanos() + 2 * Limits.DEFAULT_TIMEOUT.toNanos();

    assertThat(writes.repeatRefusal(3, KEYS, first)).isNotNull();
    assertThat(writes.repeatRefusal(4, KEYS, new Arrival(lateNanos, backlogStartNanos))).isNull();
  }
}
