package io.lineal.status;

import io.lineal.protocol.FormatLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A storage node's answer to each command of an upgrade.
 *
 * @param marked true if the previous release refuses the node's directory
 * @param unraisedPartitions those whose replica on this node runs at the previous level
 * @param queueNodes the members of the site's queue
 */
public record BuildReport(
    String build,
    FormatLevel level,
    boolean marked,
    List<Integer> unraisedPartitions,
    List<QueueNode> queueNodes) {
  /**
   * A queue node, as the storage node has just seen it.
   *
   * @param build null if it is unreachable, or runs an earlier release
   */
  public record QueueNode(
      String address, boolean reachable, @Nullable String build, boolean marked) {}
}
