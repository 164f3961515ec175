package io.lineal.cluster.fault;

import io.lineal.admin.Polling;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.ClusterConfig;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;

/** The cluster of a run, its faults, and the waits for their effects. */
public class FaultContext {
  public final LocalCluster cluster;

  /** The configuration at the start of the run. */
  public final ClusterConfig config;

  public final FaultLog log;
  public final NodeFaults nodes;
  public final WanFaults wan;

  public FaultContext(LocalCluster cluster, FaultLog log, Duration recoveryTimeout) {
    this.cluster = cluster;
    this.log = log;
    config = cluster.getConfig();
    nodes = new NodeFaults(cluster, log, recoveryTimeout);
    wan = new WanFaults(config, cluster, log);
  }

  public void waitUntilReady() throws IOException {
    cluster.waitUntilReady(nodes.recoveryTimeout());
  }

  /** Fails the run if {@code event} does not happen. */
  public void waitForEvent(String event, Polling.Condition condition) throws IOException {
    waitForEvent(event, nodes.recoveryTimeout(), condition);
  }

  public void waitForEvent(String event, Duration timeout, Polling.Condition condition)
      throws IOException {
    if (!Polling.waitUntil(timeout, condition)) {
      throw new IOException(
          String.format(Locale.ROOT, "expected %s within %d s", event, timeout.toSeconds()));
    }
  }

  public <T> T waitForValue(String event, Supplier<Optional<T>> supplier) throws IOException {
    List<T> values = new ArrayList<>();
    waitForEvent(event, () -> supplier.get().map(values::add).isPresent());
    return values.getFirst();
  }

  public NodeConfig findLeader(int site, int partition) throws IOException {
    return config.getNode(
        waitForValue(
            "a leader of partition " + partition, () -> cluster.findLeader(site, partition)));
  }

  public NodeConfig findZooKeeperLeader(int site) throws IOException {
    String name = waitForValue("a ZooKeeper leader", () -> cluster.findZooKeeperLeader(site));
    return cluster.getConfig().getNode(name);
  }
}
