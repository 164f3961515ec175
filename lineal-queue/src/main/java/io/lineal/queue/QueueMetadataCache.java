package io.lineal.queue;

import java.io.IOException;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/** Saves an idle node from decoding every log's chain twice a second. Thread-safe. */
final class QueueMetadataCache {
  private record Entry(DataTree tree, long zxid, QueueMetadata metadata) {}

  private volatile @Nullable Entry entry;

  QueueMetadata readMetadata(DataTree tree) throws IOException {
    // A transaction raises it after its changes, so the metadata is at least this recent.
    long zxid = tree.lastProcessedZxid;
    Entry cached = entry;
    if (cached == null || !cached.tree().equals(tree) || cached.zxid() != zxid) {
      cached = new Entry(tree, zxid, QueueMetadata.read(tree));
      entry = cached;
    }
    return cached.metadata();
  }
}
