package io.lineal.backup;

import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Adds an increment to a backup directory: a full one if it has none. */
public final class Backup {
  private final LinealClient client;
  private final BackupDirectory directory;
  private final LongConsumer onProgress;

  /**
   * The outcome of one run.
   *
   * @param complete false if it lacks recent writes of a site that was unreachable or lagging
   */
  public record Result(Increment increment, boolean full, boolean complete) {}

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
      ChangeFeed feed = ChangeFeed.openForBackup(client, getStartPosition(previous));
      try (IncrementWriter writer =
          new IncrementWriter(
              directory.getIncrementDirectory(number + 1), client.getAdmin().getPartitionCount())) {
        return copyFeed(feed, writer, previous);
      }
    }
  }

  private FeedPosition getStartPosition(@Nullable Manifest previous) throws IOException {
    if (previous == null) {
      return FeedPosition.createEmpty(client);
    }
    FeedPosition position = FeedPosition.parse(previous.endPosition());
    if (position.getClusterId() != client.getClusterId()) {
      throw new IOException(
          directory.root() + " holds the backup of another cluster; use a new directory");
    }
    return position;
  }

  private Result copyFeed(ChangeFeed feed, IncrementWriter writer, @Nullable Manifest previous)
      throws IOException, InterruptedException {
    int partitionCount = client.getAdmin().getPartitionCount();
    int generation =
        previous == null
            ? ClusterGeneration.fetchGeneration(client.getAdmin())
            : previous.generation();
    Coverage coverage = new Coverage(partitionCount, previous);
    while (!coverage.isFinished()) {
      ChangeBatch batch = feed.nextBatch();
      writer.writeEntries(batch.partition(), batch.page().entries());
      coverage.addPage(batch.partition(), batch.page());
      onProgress.accept(writer.getEventCount());
    }
    Manifest manifest =
        new Manifest(
            Manifest.FORMAT_VERSION,
            generation,
            client.getSiteNames(),
            partitionCount,
            previous == null ? "" : previous.endPosition(),
            feed.getPosition().encode(),
            coverage.getFromMillis(),
            coverage.getUntilMillis(),
            writer.getEventCount(),
            writer.getByteCount(),
            coverage.countSkippedPartitions());
    return new Result(writer.commit(manifest), previous == null, coverage.isComplete());
  }
}
