package io.lineal.backup;

import static java.util.Objects.requireNonNull;

import io.lineal.client.BoundedFeed;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.protocol.Status;
import io.lineal.transfer.load.RestoreAdmin;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Adds an increment to a backup directory: a full one if it has none, or none to continue. */
public final class Backup {
  /** How long an increment waits for the writes of a site that is unreachable or lagging. */
  private static final Duration MAX_SITE_DELAY = Duration.ofSeconds(10);

  /** Times are in whole milliseconds, and a range must end after its snapshot. */
  private static final Duration CLOCK_TICK_WAIT = Duration.ofMillis(2);

  private final LinealClient client;
  private final BackupDirectory directory;
  private final LongConsumer onProgress;

  /**
   * The outcome of one run.
   *
   * @param restartCause why the increment is full although the directory has earlier ones, or null
   * @param clockStep true if the nodes' clocks were set since the previous increment
   */
  public record Result(Increment increment, @Nullable String restartCause, boolean clockStep) {
    public boolean isFull() {
      return increment.manifest().isFull();
    }
  }

  /** {@code onProgress} receives the number of events written so far. */
  public Backup(LinealClient client, Path directory, LongConsumer onProgress) {
    this.client = client;
    this.directory = new BackupDirectory(directory);
    this.onProgress = onProgress;
  }

  /** Continues the earlier increments only after checking everything that a restore would. */
  public Result writeIncrement() throws IOException, InterruptedException {
    try (FileChannel _ = directory.acquireLock()) {
      int number = directory.findLastNumber();
      Path target = directory.getIncrementDirectory(number + 1);
      if (number == 0) {
        return writeIncrement(target, /* previous= */ null, /* restartCause= */ null);
      }
      checkCluster();
      List<Increment> chain;
      try {
        chain = directory.readChain(number);
        Increment.verifyChecksums(chain);
      } catch (DamagedBackupException e) {
        return writeIncrement(target, /* previous= */ null, e.getMessage());
      }
      try {
        return writeIncrement(target, chain.getLast().manifest(), /* restartCause= */ null);
      } catch (RefusedException e) {
        if (e.getStatus() != Status.VERSION_NOT_FOUND) {
          throw e;
        }
        // No event removes a lost insert (W5) or a purged key, so the chain cannot continue.
        return writeIncrement(
            target,
            /* previous= */ null,
            "the last increment is older than storage.tombstone_retention, or has writes that were lost with a site");
      }
    }
  }

  private void checkCluster() throws IOException {
    for (Increment increment : directory.readIntactManifests()) {
      if (FeedPosition.parse(increment.manifest().endPosition()).getClusterId()
          != client.awaitClusterId()) {
        throw new IOException(
            directory.root() + " holds the backup of another cluster; use a new directory");
      }
    }
  }

  private Result writeIncrement(
      Path target, @Nullable IncrementManifest previous, @Nullable String restartCause)
      throws IOException, InterruptedException {
    int generation =
        previous == null
            ? new RestoreAdmin(client.getAdmin()).fetchGeneration()
            : previous.generation();
    boolean hasEarlierWrites = previous != null || awaitEarlierWrites();
    Result result = copyIncrement(target, generation, previous, restartCause, hasEarlierWrites);
    return result != null
        ? result
        : requireNonNull(
            copyIncrement(
                target, generation, previous, restartCause, /* hasEarlierWrites= */ true));
  }

  /**
   * Returns true once this site has every write that was acknowledged before the call. An earlier
   * snapshot could have a value that another site had already deleted.
   */
  private boolean awaitEarlierWrites() throws InterruptedException {
    ChangeFeed feed = ChangeFeed.openCurrentForBackup(client);
    BoundedFeed bounded = BoundedFeed.open(feed, MAX_SITE_DELAY);
    while (bounded.nextBatch() != null) {
      onProgress.accept(0);
    }
    return bounded.listMissingSites().isEmpty();
  }

  /**
   * Returns null, and adds nothing, if the increment would count as complete although it started
   * without {@code hasEarlierWrites}. This site then has those writes.
   */
  private @Nullable Result copyIncrement(
      Path target,
      int generation,
      @Nullable IncrementManifest previous,
      @Nullable String restartCause,
      boolean hasEarlierWrites)
      throws IOException, InterruptedException {
    int partitionCount = client.getAdmin().getPartitionCount();
    FeedPosition position =
        previous == null
            ? FeedPosition.createEmpty(client)
            : FeedPosition.parse(previous.endPosition());
    ChangeFeed feed = ChangeFeed.openForBackup(client, position);
    TimeRange range = new TimeRange(partitionCount, previous);
    SkipCounter skips = new SkipCounter(partitionCount);
    try (IncrementWriter writer = new IncrementWriter(target, partitionCount)) {
      BoundedFeed bounded = copyEvents(feed, writer, range, skips);
      List<String> missingSites =
          bounded.listMissingSites().stream().map(client::getSiteName).toList();
      if (bounded.isInSnapshot()) {
        throw new IOException(
            "the backup cannot continue at this site, which lacks writes that it already has of these unreachable or lagging sites: "
                + String.join(", ", missingSites));
      }
      if (missingSites.isEmpty() && !hasEarlierWrites) {
        return null;
      }
      long watermarkMillis =
          bounded
              .getEndTime()
              .filter(_ -> missingSites.isEmpty())
              .orElse(feed.getWatermark())
              .toEpochMilli();
      IncrementManifest manifest =
          new IncrementManifest(
              writer.getFormatVersion(),
              generation,
              client.getSiteNames(),
              partitionCount,
              previous == null ? "" : previous.endPosition(),
              feed.getPosition().encode(),
              range.getFromMillis(),
              range.computeUntilMillis(watermarkMillis),
              range.getEndMillis(),
              writer.getEventCount(),
              writer.getByteCount(),
              skips.getSkippedPartitionCount(),
              missingSites);
      return new Result(writer.commit(manifest), restartCause, range.hasClockStep());
    }
  }

  /** Copies every write before the start, and then those that were made during a snapshot. */
  private BoundedFeed copyEvents(
      ChangeFeed feed, IncrementWriter writer, TimeRange range, SkipCounter skips)
      throws IOException, InterruptedException {
    while (true) {
      BoundedFeed bounded = BoundedFeed.open(feed, MAX_SITE_DELAY);
      boolean hadSnapshot = false;
      for (ChangeBatch batch = bounded.nextBatch(); batch != null; batch = bounded.nextBatch()) {
        skips.addBatch(batch);
        writer.writeEntries(batch.partition(), batch.page().entries());
        hadSnapshot |= range.addPage(batch.partition(), batch.page());
        onProgress.accept(writer.getEventCount());
      }
      if (!hadSnapshot || !bounded.listMissingSites().isEmpty()) {
        return bounded;
      }
      Thread.sleep(CLOCK_TICK_WAIT);
    }
  }
}
