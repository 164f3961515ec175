package io.lineal.server.alias;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.alias.AliasCollector;
import io.lineal.client.Admin;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.alias.AliasEntry;
import io.lineal.protocol.alias.Aliases;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * I7: deletes the entries that deletes, replacements, expiry and crashes have left unused, in the
 * partitions that this node leads. Only erasure and space depend on it: such an alias is free.
 */
public final class AliasSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(AliasSweeper.class);

  private static final int PAGE_RECORD_COUNT = 500;

  /** Limits a node's sweep to 25,000 records a second. */
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(20);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_CONSECUTIVE_FAILURES = 10;

  private final ClientRecords records;
  private final Admin admin;
  private final UsageMarker marker;
  private final int nodeId;

  AliasSweeper(ClientRecords records, UsageMarker marker, int nodeId) {
    this.records = records;
    this.admin = records.client().getAdmin();
    this.marker = marker;
    this.nodeId = nodeId;
  }

  /**
   * Sweeps until the thread is interrupted. The first sweep starts at a random time of the first
   * {@code interval}, so that nodes that start together do not sweep together.
   */
  public void sweepPeriodically(Duration interval) {
    try {
      long startNanos =
          System.nanoTime() + ThreadLocalRandom.current().nextLong(interval.toNanos());
      while (true) {
        Thread.sleep(Duration.ofNanos(startNanos - System.nanoTime()));
        startNanos = System.nanoTime() + interval.toNanos();
        sweepPartitions();
      }
    } catch (InterruptedException | RejectedExecutionException _) {
      LOG.debug("Stopped sweeping alias entries");
    }
  }

  private void sweepPartitions() throws InterruptedException {
    try {
      if (!marker.exists(records.getNanos() + Limits.MAX_TIMEOUT.toNanos()).get()) {
        return;
      }
    } catch (ExecutionException e) {
      LOG.warn("Cannot tell whether the cluster has aliases", e);
      return;
    }
    long deletedCount = 0;
    for (int partition = 0; partition < admin.getPartitionCount(); partition++) {
      if (admin.getLeader(partition) == nodeId) {
        deletedCount += sweepPartition(partition);
      }
    }
    if (deletedCount > 0) {
      LOG.info("Deleted {} unused alias entries", deletedCount);
    }
  }

  private long sweepPartition(int partition) throws InterruptedException {
    long deletedCount = 0;
    int failureCount = 0;
    ScanPosition position =
        ScanPosition.atSlot(Slots.getFirstSlot(partition, admin.getPartitionCount()));
    while (position != null) {
      try {
        RecordPage page = admin.scanNodeAsync(nodeId, position, PAGE_RECORD_COUNT).get();
        List<CompletableFuture<Boolean>> deletes =
            page.records().stream().map(this::deleteIfUnused).toList();
        for (CompletableFuture<Boolean> delete : deletes) {
          deletedCount += delete.get() ? 1 : 0;
        }
        position = page.next();
        failureCount = 0;
        Thread.sleep(PAGE_INTERVAL);
      } catch (ExecutionException e) {
        if (++failureCount == MAX_CONSECUTIVE_FAILURES) {
          LOG.info("Stopped the alias sweep of partition {}: {}", partition, e.getMessage());
          break;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
    return deletedCount;
  }

  /** An entry whose owner lists the alias at this site needs no request to another. */
  private CompletableFuture<Boolean> deleteIfUnused(VersionedRecord record) {
    AliasEntry entry =
        Aliases.isEntryKey(record.getKey()) ? AliasEntry.parse(record.getEncoding()) : null;
    if (entry == null) {
      return completedFuture(false);
    }
    String alias = Aliases.getAlias(record.getKey());
    return records
        .client()
        .getAsync(entry.owner(), ReadOptions.ANY)
        .thenApply(owner -> owner.getAliases().contains(alias))
        .exceptionally(_ -> true)
        .thenComposeAsync(
            isUsed -> isUsed ? completedFuture(false) : AliasCollector.collectEntry(records, alias),
            records.client().getIoExecutor());
  }
}
