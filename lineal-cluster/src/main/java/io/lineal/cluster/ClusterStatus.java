package io.lineal.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.lineal.cluster.wan.LinkStatus;
import java.util.List;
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

  public record Site(String name, List<Node> nodes, List<Partition> partitions) {}

  /** {@code pid} is null for a node that is down; the addresses are null for a queue node. */
  public record Node(
      String name,
      Role role,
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
      long epoch,
      int synchronizedStandbyCount,
      long lagMessages,
      long lagMillis) {}
}
