package io.lineal.server;

import io.lineal.client.SessionToken;
import io.lineal.core.feed.FeedCursor;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Progress;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.FormatLevel;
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
 * The version of each format that this build's nodes store or send, at each {@link FormatLevel}. A
 * node reports those of its level.
 */
public final class FormatVersions {
  private FormatVersions() {}

  public static Map<String, Integer> getVersions(FormatLevel level) {
    Map<String, Integer> versions = new TreeMap<>(QueueFormats.getVersions(level));
    versions.put("wire_protocol", level.select(HelloFrame.VERSION, 6));
    versions.put("peer_message", level.select(MessageCodec.FORMAT_VERSION, 6));
    versions.put("node_message", NodeMessage.getVersion(level));
    versions.put("placement", PlacementFormat.VERSION);
    versions.put("session_token", (int) SessionToken.FORMAT_VERSION);
    versions.put("log_entry", LogEntry.getFormatVersion(level));
    versions.put("checkpoint", Progress.getCheckpointFormatVersion(level));
    versions.put("feed_position", FeedCursor.FORMAT_VERSION);
    versions.put(
        "store", level.select(StoreEngine.FORMAT_VERSION, StoreEngine.ENCRYPTED_FORMAT_VERSION));
    versions.put("data_directory", DataDirectory.getFormatVersion(level));
    return versions;
  }

  /**
   * Compares this build's versions with those that {@code node} reported.
   *
   * @throws IllegalStateException unless they are those of one of this build's levels
   */
  public static void checkCompatible(String node, Map<String, Integer> nodeVersions) {
    if (getVersions(FormatLevel.PREVIOUS).equals(nodeVersions)) {
      return;
    }
    Map<String, Integer> ownVersions = getVersions(FormatLevel.CURRENT);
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
