package io.lineal.admin;

import io.lineal.protocol.FormatLevel;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The builds and the format level of a whole cluster.
 *
 * @param level the highest that a node has reported
 * @param problems why {@code nodes} may be incomplete
 */
public record UpgradeReport(FormatLevel level, List<Node> nodes, List<String> problems) {
  /** A node's steps through an upgrade, in order. */
  public enum State {
    UNREACHABLE,
    EARLIER_RELEASE,
    /** It runs this release, and can return to the previous one. */
    UPGRADED,
    /** The previous release refuses its directory. */
    MARKED,
    /**
     * All its replicas are at the current level. For a queue node, the mark is all that is needed.
     */
    FINALIZED
  }

  /** {@code build} is null if the node is unreachable, or runs an earlier release. */
  public record Node(String site, String node, @Nullable String build, State state) {}

  /** Returns why the cluster as a whole has not reached {@code state}. */
  public List<String> listObstacles(State state) {
    return Stream.concat(
            problems.stream(),
            nodes.stream()
                .filter(node -> node.state().compareTo(state) < 0)
                .map(node -> node.node() + " " + describeObstacle(node.state())))
        .toList();
  }

  private static String describeObstacle(State state) {
    return switch (state) {
      case UNREACHABLE -> "is unreachable";
      case EARLIER_RELEASE -> "runs an earlier release";
      case UPGRADED -> "has not marked its directory";
      case MARKED, FINALIZED -> "has not reached the current level";
    };
  }
}
