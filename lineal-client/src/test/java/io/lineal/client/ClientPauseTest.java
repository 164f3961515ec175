package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ScriptedNode.Attempt;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** T2 across a pause that the client's monotonic clock does not count. */
final class ClientPauseTest extends ScriptedSite {
  private static final Duration PAUSE = Duration.ofSeconds(67);

  @Test
  void retryHasExpiredIfOnlyTheServersClockCountedThePause() throws Exception {
    CompletableFuture<WriteResult> write =
        client.writeAsync(KEY, UPDATE.withTimeout(Duration.ofSeconds(2)));
    Attempt first = leader.takeAttempt();
    leader.advanceClock(PAUSE);
    first.disconnect();

    Attempt retry = leader.takeAttempt();

    assertThat(retry.getWrite().deadlineNanos() - leader.readClock()).isNegative();
    retry.reply(Status.DEADLINE_EXCEEDED);
    awaitFailure(write, UnknownOutcomeException.class);
  }

  @Test
  void writeThatNoServerHoldsIsRetriedAfterTheServersClockJumps() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE);
    leader.takeAttempt().reply(Status.NOT_LEADER);
    Attempt second = leader.takeAttempt();
    leader.advanceClock(PAUSE);
    leader.setHandler(
        attempt -> {
          boolean isExpired = attempt.getWrite().deadlineNanos() - leader.readClock() <= 0;
          attempt.reply(isExpired ? Status.NOT_LEADER : Status.OK, 5);
        });
    second.reply(Status.NOT_LEADER);

    assertThat(write.join().version()).isEqualTo(5);
  }

  @Test
  void attemptHasExpiredIfAPausePrecededTheCallOfAWriteWithADeadline() throws Exception {
    long deadlineNanos = DeadlineClock.SYSTEM.getNanos() - PAUSE.toNanos();
    CompletableFuture<WriteResult> write =
        client.writeAsync(KEY, UPDATE.withDeadline(deadlineNanos));

    Attempt attempt = leader.takeAttempt();

    assertThat(attempt.getWrite().deadlineNanos() - leader.readClock()).isNegative();
    attempt.reply(Status.DEADLINE_EXCEEDED);
    awaitFailure(write, RefusedException.class);
  }

  @Test
  void attemptHasExpiredIfTheWallClockCountedThePause() {
    AtomicLong wallMillis = new AtomicLong();
    DeadlineClock deadlineClock = new DeadlineClock(() -> 0, wallMillis::get);
    WriteCall call =
        new WriteCall(0, Limits.MAX_TIMEOUT.toNanos(), KEY, UPDATE, null, deadlineClock);
    long nowNanos = System.nanoTime();
    ServerClock serverClock = new ServerClock(new ServerClock.Reading(0, nowNanos, nowNanos), null);
    assertThat(call.computeServerDeadline(serverClock)).isPositive();

    wallMillis.set(PAUSE.toMillis());

    assertThat(call.computeServerDeadline(serverClock)).isNegative();
  }
}
