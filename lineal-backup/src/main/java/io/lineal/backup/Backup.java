package io.lineal.backup;

import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Adds an increment to a backup directory: a full one if it has none, or none to continue. */
public final class Backup {
  private final LinealClient client;
  private final BackupDirectory directory;
  private final LongConsumer onProgress;

  /**
   * The outcome of one run.
   *
   * @param lostWrites true if it is full because a site rebuild lost writes that the feed had
   *     delivered
   * @param complete false if it lacks recent writes of a site that was unreachable or lagging
   */
  public record Result(Increment increment, boolean lostWrites, boolean complete) {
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

  public Result writeIncrement() throws IOException, InterruptedException {
    try (FileChannel _ = directory.acquireLock()) {
      int number = directory.findLastNumber();
      Manifest previous =
          number == 0 ? null : Increment.read(directory.getIncrementDirectory(number)).manifest();
      if (previous != null && previous.partitionCount() != client.getAdmin().getPartitionCount()) {
        throw createForeignBackupFailure();
      }
      Path target = directory.getIncrementDirectory(number + 1);
      try {
        return writeIncrement(target, previous, /* lostWrites= */ false);
      } catch (RefusedException e) {
        if (e.getStatus() == Status.INVALID) {
          throw createForeignBackupFailure();
        }
        if (e.getStatus() != Status.VERSION_NOT_FOUND) {
          throw e;
        }
        // W5: no event removes a lost insert, so nothing may build on the earlier increments.
        return writeIncrement(target, /* previous= */ null, /* lostWrites= */ true);
      }
    }
  }

  private Result writeIncrement(Path target, @Nullable Manifest previous, boolean lostWrites)
      throws IOException, InterruptedException {
    int partitionCount = client.getAdmin().getPartitionCount();
    FeedPosition position =
        previous == null
            ? FeedPosition.createEmpty(client)
            : FeedPosition.parse(previous.endPosition());
    ChangeFeed feed = ChangeFeed.openForBackup(client, position);
    Coverage coverage = new Coverage(partitionCount, previous);
    try (IncrementWriter writer = new IncrementWriter(target, partitionCount)) {
      while (!coverage.isFinished()) {
        ChangeBatch batch = feed.nextBatch();
        writer.writeEntries(batch.partition(), batch.page().entries());
        coverage.addPage(batch.partition(), batch.page());
        onProgress.accept(writer.getEventCount());
      }
      Manifest manifest = createManifest(previous, feed.getPosition(), coverage, writer);
      return new Result(writer.commit(manifest), lostWrites, coverage.isComplete());
    }
  }

  private Manifest createManifest(
      @Nullable Manifest previous, FeedPosition end, Coverage coverage, IncrementWriter writer)
      throws IOException {
    return new Manifest(
        Manifest.FORMAT_VERSION,
        previous == null
            ? ClusterGeneration.fetchGeneration(client.getAdmin())
            : previous.generation(),
        client.getSiteNames(),
        client.getAdmin().getPartitionCount(),
        previous == null ? "" : previous.endPosition(),
        end.encode(),
        coverage.getFromMillis(),
        coverage.getUntilMillis(),
        writer.getEventCount(),
        writer.getByteCount(),
        coverage.countSkippedPartitions());
  }

  private IOException createForeignBackupFailure() {
    return new IOException(
        directory.root() + " holds the backup of another cluster; use a new directory");
  }
}
