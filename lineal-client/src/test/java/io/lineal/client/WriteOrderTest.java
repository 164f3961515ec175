package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ScriptedNode.Attempt;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** Rule T4. The expected version of each write identifies it. */
final class WriteOrderTest extends ScriptedSite {
  @Test
  void laterWriteWaitsForRetriesOfEarlierWrite() throws Exception {
    CompletableFuture<WriteResult> first = client.writeAsync(KEY, UPDATE.ifVersion(1));
    CompletableFuture<WriteResult> second = client.writeAsync(KEY, UPDATE.ifVersion(2));
    takeWrite(1).reply(Status.UNKNOWN);
    takeWrite(1).reply(Status.OK, 2);
    takeWrite(2).reply(Status.OK, 3);
    assertThat(first.join().version()).isEqualTo(2);
    assertThat(second.join().version()).isEqualTo(3);
  }

  @Test
  void sessionsDoNotWaitForEachOther() throws Exception {
    awaitRoundTrip();
    CompletableFuture<WriteResult> first =
        client.createSession().writeAsync(KEY, UPDATE.ifVersion(1));
    CompletableFuture<WriteResult> second =
        client.createSession().writeAsync(KEY, UPDATE.ifVersion(2));
    Attempt firstAttempt = takeWrite(1);
    Attempt secondAttempt = takeWrite(2);
    secondAttempt.reply(Status.OK, 3);
    firstAttempt.reply(Status.OK, 2);
    assertThat(first.join().version()).isLessThan(second.join().version());
    assertThat(firstAttempt.getWrite().writeId()).isNotEqualTo(secondAttempt.getWrite().writeId());
  }

  @Test
  void incrementsWithoutSessionOverlapAndLeaveTheQueueIntact() throws Exception {
    awaitRoundTrip();
    Write increment = Write.increment("count", 1);
    CompletableFuture<WriteResult> first = client.writeAsync(KEY, UPDATE.ifVersion(1));
    CompletableFuture<WriteResult> overlapping = client.writeAsync(KEY, increment.ifVersion(7));
    Attempt firstAttempt = takeWrite(1);
    takeWrite(7).reply(Status.OVERFLOW);
    assertRefused(overlapping, Status.OVERFLOW);

    CompletableFuture<WriteResult> second = client.writeAsync(KEY, UPDATE.ifVersion(2));
    awaitRoundTrip();
    firstAttempt.reply(Status.OK, 2);
    takeWrite(2).reply(Status.OK, 3);
    assertThat(first.join().version()).isLessThan(second.join().version());
  }

  @Test
  void queuedWriteThatTimesOutIsRefusedAndUnblocksNothing() throws Exception {
    Session session = client.createSession();
    CompletableFuture<WriteResult> first = session.writeAsync(KEY, UPDATE.ifVersion(1));
    CompletableFuture<WriteResult> second =
        session.writeAsync(KEY, UPDATE.ifVersion(2).withTimeout(Duration.ofMillis(20)));
    CompletableFuture<WriteResult> third = session.writeAsync(KEY, UPDATE.ifVersion(3));
    Attempt firstAttempt = takeWrite(1);
    assertRefused(second, Status.DEADLINE_EXCEEDED);
    awaitRoundTrip();

    firstAttempt.reply(Status.OK, 2);
    takeWrite(3).reply(Status.OK, 4);
    assertThat(first.join().version()).isEqualTo(2);
    assertThat(third.join().version()).isEqualTo(4);
  }

  @Test
  void writeOnIoThreadDoesNotOvertakeWriteFromAnotherThread() throws Exception {
    Semaphore submitted = new Semaphore(0);
    CompletableFuture<WriteResult> second =
        CompletableFuture.runAsync(submitted::acquireUninterruptibly, client.getIoExecutor())
            .thenCompose(unused -> client.writeAsync(KEY, UPDATE.ifVersion(2)));
    CompletableFuture<WriteResult> first = client.writeAsync(KEY, UPDATE.ifVersion(1));
    submitted.release();
    takeWrite(1).reply(Status.OK, 2);
    takeWrite(2).reply(Status.OK, 3);
    assertThat(first.join().version()).isLessThan(second.join().version());
  }

  private Attempt takeWrite(long expectedCondition) throws InterruptedException {
    Attempt attempt = leader.takeAttempt();
    assertThat(attempt.getWrite().condition()).isEqualTo(expectedCondition);
    return attempt;
  }
}
