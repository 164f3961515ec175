package io.lineal.cluster;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@link LocalCluster#start}. A null count or port is chosen for the machine, or
 * taken from the cluster that the directory already holds.
 *
 * @param directory null for a temporary directory, which is deleted at the end
 * @param owned true if no process of the cluster may outlive this one
 * @param storageNodeCount per site
 * @param queueNodeCount per group
 * @param queueGroupCount per site
 * @param settings overrides of the configuration's settings, by key
 * @param secure true if a new cluster gets TLS and authentication on every port
 */
public record ClusterOptions(
    @Nullable Path directory,
    boolean owned,
    @Nullable Integer siteCount,
    @Nullable Integer storageNodeCount,
    @Nullable Integer queueNodeCount,
    @Nullable Integer queueGroupCount,
    @Nullable Integer partitionCount,
    @Nullable Integer basePort,
    Map<String, String> settings,
    boolean secure) {

  public ClusterOptions {
    if (directory == null && !owned) {
      throw new IllegalArgumentException("a cluster in a temporary directory must be owned");
    }
    settings = Map.copyOf(settings);
  }

  public static ClusterOptions forDirectory(Path directory) {
    return new ClusterOptions(
        directory, false, null, null, null, null, null, null, Map.of(), false);
  }

  /** Without a base port, the cluster takes the first free range of ports. */
  public static ClusterOptions forTemporaryDirectory() {
    return new ClusterOptions(null, true, null, null, null, null, null, null, Map.of(), false);
  }

  /** The cluster is then not owned: it outlives this process. */
  public ClusterOptions withDirectory(Path value) {
    return new ClusterOptions(
        value,
        false,
        siteCount,
        storageNodeCount,
        queueNodeCount,
        queueGroupCount,
        partitionCount,
        basePort,
        settings,
        secure);
  }

  public ClusterOptions withSiteCount(int value) {
    return new ClusterOptions(
        directory,
        owned,
        value,
        storageNodeCount,
        queueNodeCount,
        queueGroupCount,
        partitionCount,
        basePort,
        settings,
        secure);
  }

  public ClusterOptions withStorageNodeCount(int value) {
    return new ClusterOptions(
        directory,
        owned,
        siteCount,
        value,
        queueNodeCount,
        queueGroupCount,
        partitionCount,
        basePort,
        settings,
        secure);
  }

  public ClusterOptions withQueueNodeCount(int value) {
    return new ClusterOptions(
        directory,
        owned,
        siteCount,
        storageNodeCount,
        value,
        queueGroupCount,
        partitionCount,
        basePort,
        settings,
        secure);
  }

  public ClusterOptions withPartitionCount(int value) {
    return new ClusterOptions(
        directory,
        owned,
        siteCount,
        storageNodeCount,
        queueNodeCount,
        queueGroupCount,
        value,
        basePort,
        settings,
        secure);
  }

  public ClusterOptions withBasePort(int value) {
    return new ClusterOptions(
        directory,
        owned,
        siteCount,
        storageNodeCount,
        queueNodeCount,
        queueGroupCount,
        partitionCount,
        value,
        settings,
        secure);
  }

  public ClusterOptions withSecure(boolean value) {
    return new ClusterOptions(
        directory,
        owned,
        siteCount,
        storageNodeCount,
        queueNodeCount,
        queueGroupCount,
        partitionCount,
        basePort,
        settings,
        value);
  }

  public ClusterOptions withSetting(String key, String value) {
    Map<String, String> merged = new LinkedHashMap<>(settings);
    merged.put(key, value);
    return new ClusterOptions(
        directory,
        owned,
        siteCount,
        storageNodeCount,
        queueNodeCount,
        queueGroupCount,
        partitionCount,
        basePort,
        merged,
        secure);
  }
}
