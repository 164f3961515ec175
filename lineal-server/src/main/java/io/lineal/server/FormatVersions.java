package io.lineal.server;

import io.lineal.client.SessionToken;
import io.lineal.core.feed.FeedCursor;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Progress;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.queue.QueueFormats;
import io.lineal.server.placement.NodeMessage;
import io.lineal.server.placement.PlacementFormat;
import io.lineal.server.replica.DataDirectory;
import io.lineal.store.StoreEngine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The version of each format that this build's nodes store or send. A build reads only the versions
 * that it writes, so two builds can share a cluster if and only if all are equal.
 */
public final class FormatVersions {
  private FormatVersions() {}

  public static Map<String, Integer> getVersions() {
    Map<String, Integer> versions = new TreeMap<>(QueueFormats.getVersions());
    versions.put("wire_protocol", HelloFrame.VERSION);
    versions.put("peer_message", MessageCodec.FORMAT_VERSION);
    versions.put("node_message", NodeMessage.VERSION);
    versions.put("placement", PlacementFormat.VERSION);
    versions.put("session_token", (int) SessionToken.FORMAT_VERSION);
    versions.put("log_entry", LogEntry.FORMAT_VERSION);
    versions.put("checkpoint", Progress.CHECKPOINT_FORMAT_VERSION);
    versions.put("feed_position", FeedCursor.FORMAT_VERSION);
    versions.put("store", StoreEngine.FORMAT_VERSION);
    versions.put("data_directory", DataDirectory.FORMAT_VERSION);
    return versions;
  }

  /**
   * Compares this build's versions with those that {@code node} reported.
   *
   * @throws IllegalStateException if any differs, or only one of the builds has a format
   */
  public static void checkCompatible(String node, Map<String, Integer> nodeVersions) {
    Map<String, Integer> ownVersions = getVersions();
    List<String> mismatches =
        Stream.concat(ownVersions.keySet().stream(), nodeVersions.keySet().stream())
            .distinct()
            .filter(name -> !Objects.equals(ownVersions.get(name), nodeVersions.get(name)))
            .map(
                name ->
                    "%s is %s here and %s there"
                        .formatted(
                            name,
                            Objects.toString(ownVersions.get(name), "absent"),
                            Objects.toString(nodeVersions.get(name), "absent")))
            .toList();
    if (!mismatches.isEmpty()) {
      throw new IllegalStateException(
          "this build cannot share a cluster with the one that %s runs: the format version of %s"
              .formatted(node, String.join(", that of ", mismatches)));
    }
  }
}
