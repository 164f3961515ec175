package io.lineal.bench.driver;

import io.lineal.bench.workload.Share;
import io.lineal.client.LinealClient;
import io.lineal.cluster.CpuPlan;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A running store. Methods may block unless they say otherwise. Sites are numbered from 0. */
public interface Driver extends AutoCloseable {
  int getSiteCount();

  /**
   * Converts the site ID in a record or a result. The benchmark numbers the sites from 0, while IDs
   * have gaps once a site is removed.
   */
  default int toSiteIndex(int siteId) {
    return siteId;
  }

  default int toSiteId(int siteIndex) {
    return siteIndex;
  }

  Duration getRoundTrip(int firstSite, int secondSite);

  /** Returns the time within which every request ends, and after which no write commits. */
  Duration getTimeout();

  int getPartitionCount();

  /** Returns this generator's share. Convergence and failovers are those of its partitions. */
  default Share getShare() {
    return Share.WHOLE;
  }

  default List<Integer> listOwnPartitions() {
    return getShare().listPartitions(getPartitionCount());
  }

  /** Does not block. */
  int getPartition(Key key);

  /** Returns the site that masters {@code key} if it never existed. Does not block. */
  int getInsertSite(Key key);

  /**
   * Returns true if a key's master never changes and clients send their writes directly to it. Such
   * a store is not expected to move records, or to have a write at the writer's site when it is
   * acknowledged.
   */
  default boolean hasFixedMasters() {
    return false;
  }

  /** Returns the pipelined operations per second for which a site gets one generator thread. */
  default double getRatePerThread() {
    return 180_000;
  }

  /** Opens a connection to {@code site} that has a thread of its own. */
  Connection connect(int site);

  /** Returns a client for a bulk load, which this driver closes, if the store has bulk loads. */
  default Optional<LinealClient> findLoadClient() {
    return Optional.empty();
  }

  /** Returns the division of this machine's CPUs, if the cluster runs here too. */
  default Optional<CpuPlan> getCpuPlan() {
    return Optional.empty();
  }

  /** Opens {@code count} connections to {@code site} that share one thread. */
  List<Connection> connectGroup(int site, int count);

  /** Returns the replicas of {@code partition}, at all sites, whose nodes are running. */
  List<ReplicaScanner> getReplicas(int partition);

  /** Returns true if every running replica has applied every committed write. */
  boolean isConverged();

  /** Returns the number of failovers that the running nodes have performed. */
  long getFailoverCount();

  /** Returns the servers' resource use, or nothing if they run on other machines. */
  Optional<ResourceSample> sampleResources() throws IOException;

  /** Returns the counters of the stores, if they have any. */
  default Optional<StorageSample> sampleStorage() throws IOException {
    return Optional.empty();
  }

  /** Returns the memory of each storage node that runs on this machine, by name. */
  default Map<String, NodeMemory> sampleNodeMemory() throws IOException {
    return Map.of();
  }

  /** Returns the settings that differ from those of a production node. */
  default List<String> listSettingDifferences() {
    return List.of();
  }

  @Override
  void close();
}
