package io.lineal.server.alias;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.alias.Outcome;
import io.lineal.alias.SiteRecords;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.WriteLink;
import io.lineal.client.WriteResult;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The records of the site, through the node's own client and on its I/O thread. */
record ClientRecords(LinealClient client, LongSupplier wallClock) implements SiteRecords {
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(1).toNanos();

  @Override
  public CompletableFuture<Outcome> read(ReadRequest read) {
    return send(
        read,
        timeout ->
            client
                .getAsync(read.key(), ReadOptions.of(read.level()).withTimeout(timeout))
                .thenApply(record -> new Outcome(Status.OK, 0, record.getEncoding())));
  }

  @Override
  public CompletableFuture<Outcome> write(WriteRequest write) {
    return send(
        write,
        timeout ->
            client
                .getAdmin()
                .relayWriteAsync(write, timeout)
                .thenApply(result -> convertResult(write, result)));
  }

  private CompletableFuture<Outcome> send(
      Request request, Function<Duration, CompletableFuture<Outcome>> call) {
    long timeoutNanos =
        Math.min(request.deadlineNanos() - getNanos(), Limits.MAX_TIMEOUT.toNanos());
    if (timeoutNanos < MIN_TIMEOUT_NANOS) {
      return completedFuture(Outcome.of(Status.DEADLINE_EXCEEDED));
    }
    return call.apply(Duration.ofNanos(timeoutNanos))
        .handleAsync(
            (outcome, failure) -> failure == null ? outcome : convertFailure(failure),
            client.getIoExecutor());
  }

  private static Outcome convertResult(WriteRequest write, WriteResult result) {
    return new Outcome(
        result.changed() ? Status.OK : Status.UNCHANGED,
        result.affectedCount(),
        createHeader(
            result.version(),
            result.masterSite(),
            result.changed() && write.operation() != Operation.DELETE));
  }

  private static Outcome convertFailure(Throwable failure) {
    return switch (LinealException.unwrap(failure)) {
      case ConditionFailedException mismatch ->
          new Outcome(
              Status.CONDITION_FAILED,
              mismatch.getTag(),
              createHeader(mismatch.getVersion(), mismatch.getMasterSite(), mismatch.isPresent()));
      case UnknownOutcomeException _ -> Outcome.of(Status.UNKNOWN);
      // This node is stopping, so the caller must retry at another.
      case RefusedException refusal
          when refusal.getStatus() == Status.UNREACHABLE && !refusal.isTransient() ->
          Outcome.of(Status.NOT_LEADER);
      case RefusedException refusal when refusal.getStatus() == Status.INVALID ->
          new Outcome(Status.INVALID, 0, String.valueOf(refusal.getMessage()).getBytes(UTF_8));
      case RefusedException refusal -> Outcome.of(refusal.getStatus());
      case Throwable other -> throw new CompletionException(other);
    };
  }

  private static byte[] createHeader(long version, int masterSite, boolean isPresent) {
    byte[] header = RecordFormat.createHeader(version, masterSite);
    RecordFormat.setState(header, version, masterSite, isPresent);
    return header;
  }

  @Override
  public CompletableFuture<?> sleep(long durationNanos) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ = client.getIoExecutor().schedule(() -> end.complete(true), durationNanos, NANOSECONDS);
    return end;
  }

  @Override
  public long getNanos() {
    return DeadlineClock.SYSTEM.getNanos();
  }

  @Override
  public long getWallMillis() {
    return wallClock.getAsLong();
  }

  @Override
  public long generateId() {
    return WriteLink.createFirst().writeId();
  }
}
