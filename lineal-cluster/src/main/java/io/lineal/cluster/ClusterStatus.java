package io.lineal.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.lineal.cluster.wan.LinkStatus;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a local cluster. Its JSON form is the output of {@code cluster status --json}.
 *
 * @param ready true if {@code problems} is empty
 * @param problems what keeps the cluster from being fully available, one sentence each
 */
public record ClusterStatus(
    boolean ready,
    List<String> problems,
    List<Site> sites,
    @Nullable Long proxyPid,
    List<LinkStatus> links) {

  public record Site(
      int id, String name, List<Node> nodes, List<Partition> partitions, List<Lag> lags) {}

  /**
   * How far a site is behind one origin, over the partitions that have a leader.
   *
   * @param copyProgress the completed fraction of a checkpoint copy, or null if none is running
   * @param remainingMillis the estimated time until the copy or the lag ends, or null if unknown
   */
  public record Lag(
      String origin,
      boolean reachable,
      long messages,
      long millis,
      @Nullable Double copyProgress,
      @Nullable Long remainingMillis) {
    private static final long MAX_CURRENT_MILLIS = 1000;

    /** Returns true if the site has no copy to finish and is less than a second behind. */
    @JsonIgnore
    public boolean isCurrent() {
      return copyProgress == null && millis < MAX_CURRENT_MILLIS;
    }

    public String formatSummary() {
      return String.format(
              Locale.ROOT, "from %s: %,d messages, %.1f s", origin, messages, millis / 1e3)
          + (reachable ? "" : ", unreachable")
          + (copyProgress == null
              ? ""
              : String.format(Locale.ROOT, ", copy at %d%%", (int) (100 * copyProgress)))
          + (remainingMillis == null
              ? ""
              : String.format(
                  Locale.ROOT, ", %d s remaining", Math.ceilDiv(remainingMillis, 1000)));
    }
  }

  /** {@code pid} is null for a node that is down; the addresses are null for a queue node. */
  public record Node(
      String name,
      ProcessRole role,
      @Nullable Long pid,
      boolean ready,
      String dataDirectory,
      String logFile,
      @JsonProperty("native") @Nullable String nativeAddress,
      @Nullable String http,
      @Nullable String resp) {}

  /** One partition at one site. The lag is that behind the site that is furthest ahead. */
  public record Partition(
      int partition,
      @Nullable String leader,
      boolean ledByPreferredNode,
      long epoch,
      int synchronizedStandbyCount,
      long lagMessages,
      long lagMillis,
      long logBytes,
      long copiedRecords) {}
}
