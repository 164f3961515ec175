package io.lineal.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.lineal.client.BoundedFeed;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.encryption.MasterKey;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Status;
import io.lineal.transfer.load.RestoreAdmin;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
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
  private final BackupDirectory root;
  private final @Nullable BackupPart part;
  private final @Nullable MasterKey masterKey;
  private final List<Integer> partitions;

  /** The directory of the chain: {@code root}, or that of the part. */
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
    this(client, directory, /* part= */ null, /* masterKey= */ null, onProgress);
  }

  /**
   * Backs up only the partitions of {@code part}, unless that is null. A null {@code masterKey}
   * means plaintext.
   */
  public Backup(
      LinealClient client,
      Path directory,
      @Nullable BackupPart part,
      @Nullable MasterKey masterKey,
      LongConsumer onProgress) {
    int partitionCount = client.getAdmin().getPartitionCount();
    if (part != null && part.count() > partitionCount) {
      throw new IllegalArgumentException(
          "--part names %s parts, but the cluster has only %s partitions"
              .formatted(part.count(), partitionCount));
    }
    this.client = client;
    this.root = new BackupDirectory(directory);
    this.part = part;
    this.masterKey = masterKey;
    this.partitions = IncrementManifest.listPartitions(part, partitionCount);
    this.directory = part == null ? root : root.getPartDirectory(part.index(), part.count());
    this.onProgress = onProgress;
  }

  /** Continues the earlier increments only if {@link ChainChecker} finds no damage. */
  public Result writeIncrement() throws IOException, InterruptedException {
    return writeIncrement(/* verifyAll= */ false);
  }

  /** With {@code verifyAll}, it first checks every byte that a restore would read. */
  public Result writeIncrement(boolean verifyAll) throws IOException, InterruptedException {
    checkDivision();
    try (FileChannel _ = directory.acquireLock()) {
      checkIncrements();
      int number = directory.findLastNumber();
      Path target = directory.getIncrementDirectory(number + 1);
      if (number == 0) {
        return writeIncrement(target, /* previous= */ null, /* restartCause= */ null);
      }
      List<Increment> chain;
      try {
        chain = directory.readChain(number);
        if (verifyAll) {
          new ChainChecker(chain).checkAllFiles();
        } else {
          new ChainChecker(chain).checkChangedFilesAndScrub(ChainChecker.MIN_SCRUB_BYTES);
        }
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

  /** Returns the IDs of the increments' master keys, with {@code none} for plaintext. */
  public List<String> listMasterKeys() throws IOException {
    return directory.readIntactManifests().stream()
        .map(
            increment ->
                requireNonNullElse(
                    increment.manifest().masterKey(), MasterKey.formatId(MasterKey.NO_KEY_ID)))
        .distinct()
        .sorted()
        .toList();
  }

  /** Runs before the part's directory is created, which would make a mixed backup unusable. */
  private void checkDivision() throws IOException, InterruptedException {
    if (part != null
        && new RestoreAdmin(client.getAdmin()).fetchFormatLevel() != FormatLevel.CURRENT) {
      throw new IOException(
          "--part needs `upgrade finalize`, because 0.2.1 cannot restore a divided backup");
    }
    if (Files.notExists(root.root())) {
      return;
    }
    int partCount = root.findPartCount();
    if (partCount > 0 && (part == null || part.count() != partCount)) {
      throw new IOException(
          "%s holds a backup of %s parts; pass --part I/%s, or use a new directory"
              .formatted(root.root(), partCount, partCount));
    }
    if (part != null && root.findLastNumber() > 0) {
      throw new IOException(
          root.root() + " holds an undivided backup; omit --part, or use a new directory");
    }
  }

  private void checkIncrements() throws IOException {
    for (Increment increment : directory.readIntactManifests()) {
      IncrementManifest manifest = increment.manifest();
      if (manifest.parseClusterId() != client.awaitClusterId()) {
        throw new IOException(
            directory.root() + " holds the backup of another cluster; use a new directory");
      }
      if (part == null) {
        directory.checkUndivided(increment);
      } else {
        directory.checkPart(increment);
      }
      // If a name were used twice, a restore could not tell that one part is outdated.
      if (part != null && part.equals(manifest.part()) && manifest.missingSites().isEmpty()) {
        throw new IOException(
            "%s has completed run %s; give each run a new name"
                .formatted(increment.directory(), part.run()));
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
    ChangeFeed feed =
        ChangeFeed.openCurrentForBackup(client, partitions.getFirst(), partitions.size());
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
    // A cluster that can be rolled back must keep a backup that 0.2.1 reads.
    boolean isCompressed =
        part != null
            || (previous != null && previous.isCompressed())
            || new RestoreAdmin(client.getAdmin()).fetchFormatLevel() == FormatLevel.CURRENT;
    if (masterKey != null && !isCompressed) {
      throw new IOException(
          "an encrypted backup needs `upgrade finalize`, because 0.2.1 cannot restore it");
    }
    FeedPosition position =
        previous == null
            ? FeedPosition.createEmpty(partitions.size())
            : FeedPosition.parse(previous.endPosition());
    ChangeFeed feed = ChangeFeed.openForBackup(client, partitions.getFirst(), position);
    TimeRange range = new TimeRange(partitions.size(), previous);
    SkipCounter skips = new SkipCounter(partitions.getFirst(), partitionCount);
    try (IncrementWriter writer =
        new IncrementWriter(target, partitions, isCompressed, masterKey)) {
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
              writer.finishFiles(),
              skips.getSkippedPartitionCount(),
              missingSites,
              writer.getUncompressedSizes(),
              part,
              masterKey == null ? null : masterKey.toString());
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
