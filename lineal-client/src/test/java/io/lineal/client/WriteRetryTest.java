package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ScriptedNode.Attempt;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ErrorFrame;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rules T1 to T3. */
final class WriteRetryTest extends ScriptedSite {
  private static final Duration TIMEOUT = Duration.ofMillis(700);

  @Test
  void retryKeepsWriteIdAndStatesDeadlineEarlyOnEachServersClock() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE);
    long leaderDeadline = leader.readClock() + Limits.MAX_TIMEOUT.toNanos();
    long standbyDeadline = standby.readClock() + Limits.MAX_TIMEOUT.toNanos();
    Attempt first = leader.takeAttempt();
    standby.publishTopology(createTopology(1, 2));
    Attempt second = standby.takeAttempt();
    second.reply(Status.OK, 4);

    assertThat(write.join()).isEqualTo(new WriteResult(4, ScriptedNode.MASTER_SITE, true, 0));
    assertThat(second.getWrite().writeId()).isEqualTo(first.getWrite().writeId());
    assertThat(Duration.ofNanos(leaderDeadline - first.getWrite().deadlineNanos()))
        .isBetween(Duration.ofMillis(50), Duration.ofSeconds(5));
    assertThat(Duration.ofNanos(standbyDeadline - second.getWrite().deadlineNanos()))
        .isBetween(Duration.ofMillis(50), Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "UNREACHABLE",
        "OVERLOADED",
        "QUEUE_FULL",
        "DEADLINE_EXCEEDED",
        "TOO_LARGE",
        "INVALID"
      })
  void refusalOfSoleAttemptIsDefinite(Status status) throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE);
    leader.takeAttempt().reply(status);
    assertRefused(write, status);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNREACHABLE", "OVERLOADED", "KEY_EXPIRED", "KEY_IN_FUTURE", "KEY_LIMIT"})
  void refusalOfAKeyedWriteIsAnUnknownOutcome(Status status) throws Exception {
    CompletableFuture<WriteResult> write =
        client.writeAsync(KEY, UPDATE.withIdempotencyKey(IdempotencyKey.generate()));
    leader.takeAttempt().reply(status);

    assertThat(awaitFailure(write, UnknownOutcomeException.class).getRefusal())
        .extracting(RefusedException::getStatus)
        .isEqualTo(status);
  }

  @Test
  void writesThatThePreviousReleaseCannotDecodeAreRefusedAndOthersRetried() throws Exception {
    CompletableFuture<WriteResult> aliasWrite =
        client.writeAsync(KEY, UPDATE.withAliases("email:ada"), client.createSession());
    CompletableFuture<WriteResult> keyedWrite =
        client.writeAsync(
            KEY, UPDATE.withIdempotencyKey(IdempotencyKey.generate()), client.createSession());
    CompletableFuture<WriteResult> plainWrite =
        client.writeAsync(KEY, UPDATE.withExpiry(ExpiryChange.after(TIMEOUT)));
    Attempt first = leader.takeAttempt();
    leader.takeAttempt();
    leader.takeAttempt();
    leader.setHandler(attempt -> attempt.reply(Status.OK, 4));
    first.send(new ErrorFrame("operation is 16; expected 0 to 6"));

    assertRefused(aliasWrite, Status.NOT_FINALIZED);
    assertThat(awaitFailure(keyedWrite, UnknownOutcomeException.class).getRefusal())
        .extracting(RefusedException::getStatus)
        .isEqualTo(Status.NOT_FINALIZED);
    assertThat(plainWrite.join().version()).isEqualTo(4);
  }

  @Test
  void recordedRejectionOfAKeyedWriteIsDefiniteAfterAnUnknownAttempt() throws Exception {
    CompletableFuture<WriteResult> write =
        client.writeAsync(KEY, UPDATE.ifAbsent().withIdempotencyKey(IdempotencyKey.generate()));
    leader.takeAttempt().reply(Status.UNKNOWN);
    leader.takeAttempt().reply(Status.CONDITION_FAILED, 3);

    assertThat(awaitFailure(write, ConditionFailedException.class).getVersion()).isEqualTo(3);
  }

  @Test
  void failureAfterNotLeaderIsDefinite() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE.ifAbsent());
    leader.takeAttempt().reply(Status.NOT_LEADER);
    leader.takeAttempt().reply(Status.CONDITION_FAILED, 3);
    assertThat(awaitFailure(write, ConditionFailedException.class).getVersion()).isEqualTo(3);
  }

  @Test
  void unchangedWriteReportsCurrentVersion() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, Write.delete());
    leader.takeAttempt().reply(Status.UNCHANGED, 6);
    assertThat(write.join()).isEqualTo(new WriteResult(6, ScriptedNode.MASTER_SITE, false, 0));
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "UNCHANGED",
        "CONDITION_FAILED",
        "UNREACHABLE",
        "OVERLOADED",
        "NOT_LEADER",
        "UNKNOWN"
      })
  void replyAfterLostAttemptEndsAsUnknownAtDeadline(Status status) throws Exception {
    long startNanos = System.nanoTime();
    CompletableFuture<WriteResult> write =
        client.writeAsync(KEY, UPDATE.ifAbsent().withTimeout(TIMEOUT));
    Attempt first = leader.takeAttempt();
    leader.setHandler(attempt -> attempt.reply(status, 3));
    first.disconnect();

    awaitFailure(write, UnknownOutcomeException.class);
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(TIMEOUT.toNanos());
  }

  @Test
  void mismatchAfterUnknownIsDefiniteOnlyOnceExpectedVersionIsObsolete() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE.ifVersion(5));
    leader.takeAttempt().reply(Status.UNKNOWN);
    leader.takeAttempt().reply(Status.CONDITION_FAILED, 4);
    leader.takeAttempt().reply(Status.CONDITION_FAILED, 6);
    assertThat(awaitFailure(write, ConditionFailedException.class).getVersion()).isEqualTo(6);
  }

  @Test
  void retryAfterLostConnectionReturnsFirstResult() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE);
    leader.takeAttempt().disconnect();
    leader.takeAttempt().reply(Status.OVERLOADED);
    leader.takeAttempt().reply(Status.OK, 9);
    assertThat(write.join().version()).isEqualTo(9);
  }

  @Test
  void lateRefusalOfEarlierAttemptMakesFailureDefinite() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE.ifAbsent());
    Attempt first = leader.takeAttempt();
    standby.setHandler(
        attempt -> {
          attempt.reply(Status.CONDITION_FAILED, 2);
          standby.setHandler(retry -> retry.reply(Status.CONDITION_FAILED, 2));
          first.reply(Status.NOT_LEADER);
        });
    standby.publishTopology(createTopology(1, 2));
    assertThat(awaitFailure(write, ConditionFailedException.class).getVersion()).isEqualTo(2);
  }

  @Test
  void unansweredWriteIsUnknownAndIsNotSentAgain() throws Exception {
    awaitRoundTrip();
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE.withTimeout(TIMEOUT));
    leader.takeAttempt();
    awaitFailure(write, UnknownOutcomeException.class);
    leader.assertNoAttempt();
  }

  @Test
  void refusalOfEveryAttemptIsDefinite() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE);
    leader.takeAttempt().reply(Status.NOT_LEADER);
    leader.takeAttempt().reply(Status.NOT_LEADER);
    leader.takeAttempt().reply(Status.DEADLINE_EXCEEDED);
    assertRefused(write, Status.DEADLINE_EXCEEDED);
  }

  @Test
  void writeThatWasNeverSentIsRefused() {
    leader.publishTopology(createTopology(-1, 1));
    standby.publishTopology(createTopology(-1, 1));
    try (LinealClient leaderless = createBuilder().connect()) {
      assertRefused(
          leaderless.writeAsync(KEY, UPDATE.withTimeout(Duration.ofMillis(50))),
          Status.DEADLINE_EXCEEDED);
    }
    leader.assertNoAttempt();
  }
}
