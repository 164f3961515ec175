package io.lineal.queue;

import com.google.common.collect.ImmutableList;
import io.lineal.queue.ZooKeeperImage.ImageFile;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * A history that {@link ZooKeeperVerifier} has found to be complete.
 *
 * @param dataFiles a snapshot and logs of exactly the later transactions, without any damage
 * @param checkpoint its {@code durableZxid} is the last zxid of {@code dataFiles}
 */
record ZooKeeperHistory(
    List<ImageFile> dataFiles, ZooKeeperCheckpoint checkpoint, QueueMetadata metadata) {
  static final ZooKeeperHistory EMPTY =
      new ZooKeeperHistory(
          List.of(),
          ZooKeeperCheckpoint.EMPTY,
          new QueueMetadata(null, /* isMarked= */ false, null, Map.of()));

  /**
   * The order of ZooKeeper's election: a later history has all that an earlier one committed. One
   * without a site may be from a quorum of empty nodes, whose epochs mean nothing.
   */
  static final Comparator<ZooKeeperHistory> ORDER =
      Comparator.comparing(
              (ZooKeeperHistory history) -> history.metadata.findCommittedSite() != null)
          .thenComparingLong(history -> history.checkpoint.currentEpoch())
          .thenComparingLong(history -> history.checkpoint.durableZxid());

  ZooKeeperHistory withAcceptedEpoch(long epoch) {
    return new ZooKeeperHistory(dataFiles, checkpoint.withAcceptedEpoch(epoch), metadata);
  }

  /** Returns the files that ZooKeeper loads. */
  ZooKeeperImage createImage() {
    return new ZooKeeperImage(
        ImmutableList.<ImageFile>builder()
            .addAll(dataFiles)
            .addAll(checkpoint.encodeEpochFiles())
            .build());
  }
}
