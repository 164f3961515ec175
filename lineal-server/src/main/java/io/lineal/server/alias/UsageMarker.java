package io.lineal.server.alias;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.alias.Outcome;
import io.lineal.alias.SiteRecords;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.Aliases;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * I7: a record that is written before a cluster's first entry, so that a cluster without aliases
 * needs no sweep. Confined to the thread of its {@link SiteRecords}.
 */
final class UsageMarker {
  /** The loss of a site can undo the marker's write. */
  private static final long CACHE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final Outcome EXISTS = Outcome.of(Status.OK);

  private final SiteRecords records;
  private long cacheEndNanos;

  UsageMarker(SiteRecords records) {
    this.records = records;
    this.cacheEndNanos = records.getNanos();
  }

  /** Returns false if this site lacks the marker, or cannot read it. */
  CompletableFuture<Boolean> exists(long deadlineNanos) {
    return records
        .read(new ReadRequest(0, Aliases.MARKER_KEY, deadlineNanos, ReadLevel.ANY, 0))
        .thenApply(read -> read.status() == Status.OK && RecordFormat.isPresent(read.record(), 0));
  }

  /** Returns {@code OK} once the marker exists, or else a refusal for the write that needs it. */
  CompletableFuture<Outcome> ensureExists(long deadlineNanos) {
    if (cacheEndNanos - records.getNanos() > 0) {
      return completedFuture(EXISTS);
    }
    return exists(deadlineNanos)
        .thenCompose(exists -> exists ? completedFuture(EXISTS) : writeMarker(deadlineNanos))
        .thenApply(
            outcome ->
                switch (outcome.status()) {
                  case OK, CONDITION_FAILED -> {
                    cacheEndNanos = records.getNanos() + CACHE_NANOS;
                    yield EXISTS;
                  }
                  case UNKNOWN -> Outcome.of(Status.DEADLINE_EXCEEDED);
                  default -> outcome;
                });
  }

  private CompletableFuture<Outcome> writeMarker(long deadlineNanos) {
    return records.write(
        new WriteRequest(
            0,
            Aliases.MARKER_KEY,
            deadlineNanos,
            records.generateId(),
            Operation.REPLACE,
            new FieldsBuilder().build(),
            WriteRequest.IF_ABSENT,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER));
  }
}
