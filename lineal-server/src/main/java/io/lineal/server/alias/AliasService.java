package io.lineal.server.alias;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.alias.AliasWrite;
import io.lineal.alias.Outcome;
import io.lineal.alias.SiteRecords;
import io.lineal.client.LinealClient;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.AliasChange;
import io.lineal.server.net.Shard;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits and runs the writes with aliases that reach this node, from any interface. Thread-safe.
 */
public final class AliasService {
  private static final Logger LOG = LoggerFactory.getLogger(AliasService.class);

  /** Bounds the writes in progress to half of what the node's client may have in flight. */
  private static final int MAX_CHARGED_BYTES = 32 << 20;

  /** Is charged for the record, and for each alias, besides the write's fields. */
  private static final int STEP_BYTES = 2 << 10;

  /** T3: the steps end earlier than the caller's wait, so that a refusal still reaches it. */
  private static final long MAX_REPLY_MARGIN_NANOS = Duration.ofMillis(50).toNanos();

  private final Supplier<@Nullable FormatLevel> formatLevel;
  private final Semaphore availableBytes = new Semaphore(MAX_CHARGED_BYTES);
  private volatile @Nullable Connection connection;

  private record Connection(ClientRecords records, UsageMarker marker) {}

  public AliasService(Supplier<@Nullable FormatLevel> formatLevel) {
    this.formatLevel = formatLevel;
  }

  /**
   * Starts to serve through {@code client}, and returns the sweep that the node must run.
   *
   * @param wallClock E4: the expiry clock, on which the sites agree
   */
  public AliasSweeper start(LinealClient client, LongSupplier wallClock, int nodeId) {
    ClientRecords records = new ClientRecords(client, wallClock);
    UsageMarker marker = new UsageMarker(records);
    connection = new Connection(records, marker);
    return new AliasSweeper(records, marker, nodeId);
  }

  public static boolean changesAliases(Request request) {
    return request instanceof WriteRequest write && AliasChange.isIn(write.fields());
  }

  /** Runs a write that is valid and authorized, and calls {@code responder} on {@code shard}. */
  public void submitWrite(WriteRequest write, Shard shard, Responder responder) {
    Consumer<Outcome> reply =
        outcome ->
            shard.executeUnlessShutDown(
                () ->
                    responder.respond(
                        write.requestId(),
                        outcome.status(),
                        outcome.affectedCount(),
                        outcome.record(),
                        outcome.record().length));
    Connection current = connection;
    int byteCount =
        write.fields().length + STEP_BYTES * (1 + AliasChange.parse(write.fields()).added().size());
    FormatLevel level = formatLevel.get();
    if (current == null || level == null) {
      reply.accept(Outcome.of(Status.NOT_LEADER));
    } else if (level != FormatLevel.CURRENT) {
      reply.accept(Outcome.of(Status.NOT_FINALIZED));
    } else if (write.hasPredecessor()) {
      reply.accept(Outcome.of(Status.NOT_ORDERED));
    } else if (!availableBytes.tryAcquire(byteCount)) {
      reply.accept(Outcome.of(Status.OVERLOADED));
    } else {
      startWrite(current, write, reply, byteCount);
    }
  }

  private void startWrite(
      Connection current, WriteRequest write, Consumer<Outcome> reply, int byteCount) {
    SiteRecords records = current.records();
    long marginNanos =
        Math.clamp((write.deadlineNanos() - records.getNanos()) / 10, 0, MAX_REPLY_MARGIN_NANOS);
    WriteRequest attempt = write.withAttempt(0, write.deadlineNanos() - marginNanos);
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    var _ = outcome.thenAccept(reply);
    var _ =
        completedFuture(attempt.deadlineNanos())
            .thenComposeAsync(
                current.marker()::ensureExists, current.records().client().getIoExecutor())
            .thenCompose(
                marking ->
                    marking.status() == Status.OK
                        ? AliasWrite.start(records, attempt, outcome::complete).thenApply(_ -> true)
                        : completedFuture(outcome.complete(marking)))
            .whenComplete(
                (_, failure) -> {
                  availableBytes.release(byteCount);
                  if (failure != null
                      && !(failure.getCause() instanceof RejectedExecutionException)) {
                    LOG.error("A write with aliases failed", failure);
                  }
                  outcome.complete(Outcome.of(Status.UNKNOWN));
                });
  }
}
