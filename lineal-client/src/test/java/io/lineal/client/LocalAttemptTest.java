package io.lineal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ScriptedNode.Attempt;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.WriteFrame;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A client inside the leader's process follows T1 to T3 across its local and remote attempts. */
final class LocalAttemptTest extends ScriptedSite implements LocalNode {
  private record LocalRequest(Frame frame, Consumer<ReplyFrame> onReply) {
    WriteRequest getWrite() {
      return ((WriteFrame) frame).request();
    }

    void reply(Status status) {
      byte[] record = status == Status.OK ? RecordFormat.createHeader(5, 0) : Bytes.EMPTY;
      onReply.accept(new ReplyFrame(0, status, 0, record));
    }
  }

  private final BlockingQueue<LocalRequest> localRequests = new LinkedBlockingQueue<>();
  private final LinealClient embedded = createBuilder().localNode(this).connect();

  @AfterEach
  void closeEmbeddedClient() {
    embedded.close();
  }

  @Override
  public int getNodeId() {
    return 0;
  }

  @Override
  public void submitRequest(Frame request, Consumer<ReplyFrame> onReply) {
    localRequests.add(new LocalRequest(request, onReply));
  }

  @Test
  void answeredRequestsUseNoSocket() throws Exception {
    CompletableFuture<WriteResult> write = embedded.writeAsync(KEY, UPDATE);
    LocalRequest request = takeLocalRequest();
    request.reply(Status.OK);
    CompletableFuture<VersionedRecord> read = embedded.getAsync(KEY, ReadOptions.LATEST);
    takeLocalRequest().reply(Status.OK);

    assertThat(write.join().version()).isEqualTo(5);
    assertThat(read.join().getVersion()).isEqualTo(5);
    assertThat(request.getWrite().deadlineNanos() - DeadlineClock.SYSTEM.getNanos())
        .isBetween(0L, SECONDS.toNanos(10));
    leader.assertNoAttempt();
  }

  @Test
  void slowReplyIsAwaitedWithoutAnotherAttempt() throws Exception {
    CompletableFuture<WriteResult> write = embedded.writeAsync(KEY, UPDATE);
    LocalRequest request = takeLocalRequest();
    awaitAdoption();

    request.reply(Status.OK);

    assertThat(write.join().version()).isEqualTo(5);
    leader.assertNoAttempt();
  }

  @Test
  void unknownOutcomeIsRetriedWithItsWriteIdAndStaysUnknown() throws Exception {
    CompletableFuture<WriteResult> write =
        embedded.writeAsync(KEY, UPDATE.withTimeout(Duration.ofSeconds(2)));
    LocalRequest request = takeLocalRequest();
    request.reply(Status.UNKNOWN);

    Attempt retry = leader.takeAttempt();
    retry.reply(Status.OVERLOADED);

    assertThat(retry.getWrite().writeId()).isEqualTo(request.getWrite().writeId()).isNotZero();
    awaitFailure(write, UnknownOutcomeException.class);
  }

  @Test
  void refusalAfterTheAdoptionIsDefinite() throws Exception {
    CompletableFuture<WriteResult> write = embedded.writeAsync(KEY, UPDATE);
    LocalRequest request = takeLocalRequest();
    awaitAdoption();
    request.reply(Status.NOT_LEADER);

    leader.takeAttempt().reply(Status.QUEUE_FULL);

    assertRefused(write, Status.QUEUE_FULL);
  }

  @Test
  void unansweredWriteFollowsAFailover() throws Exception {
    CompletableFuture<WriteResult> write = embedded.writeAsync(KEY, UPDATE);
    LocalRequest request = takeLocalRequest();
    standby.publishTopology(createTopology(1, 2));

    Attempt retry = standby.takeAttempt();
    retry.reply(Status.OK, 6);

    assertThat(retry.getWrite().writeId()).isEqualTo(request.getWrite().writeId());
    assertThat(write.join().version()).isEqualTo(6);
    request.reply(Status.UNKNOWN);
    standby.setHandler(attempt -> attempt.reply(Status.OK, 7));
    assertThat(embedded.write(KEY, UPDATE).version()).isEqualTo(7);
    assertThat(localRequests).isEmpty();
  }

  @Test
  void unansweredWriteEndsAtItsDeadline() {
    awaitFailure(
        embedded.writeAsync(KEY, UPDATE.withTimeout(Duration.ofMillis(300))),
        UnknownOutcomeException.class);
  }

  private LocalRequest takeLocalRequest() throws InterruptedException {
    return Objects.requireNonNull(localRequests.poll(10, SECONDS), "no local request arrived");
  }

  /** Timers run in order, so a health check has run before this one. */
  private void awaitAdoption() throws Exception {
    embedded
        .getIoExecutor()
        .schedule(() -> {}, 3L * Connection.CHECK_INTERVAL_MILLIS, MILLISECONDS)
        .get();
  }
}
