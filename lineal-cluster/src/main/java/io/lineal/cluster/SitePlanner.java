package io.lineal.cluster;

import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses the names and ports of one local site's nodes.
 *
 * @param firstPort the first of the site's {@link #PORT_COUNT} ports: storage nodes first, then
 *     queue nodes, then the standalone Redis ports of the first storage nodes. Queue nodes after
 *     the fifth take the last ports of the storage nodes' range
 */
record SitePlanner(
    int site,
    String siteName,
    String host,
    int firstPort,
    int respPortCount,
    ClusterDirectory directory) {
  static final int PORT_COUNT = 100;
  static final int MAX_QUEUE_NODE_COUNT = 15;
  static final int MAX_GROUP_SIZE = 5;

  private static final int NATIVE_AND_HTTP_PORT_COUNT = 2;
  private static final int PORTS_PER_QUEUE_NODE = 5;
  private static final int QUEUE_PORT_OFFSET = 70;
  private static final int RESERVED_QUEUE_NODE_COUNT = 5;
  private static final int STANDALONE_PORT_OFFSET = 95;
  private static final int STANDALONE_PORT_COUNT = 3;

  static int computeMaxStorageNodeCount(int respPortCount, int queueNodeCount) {
    return countStoragePorts(queueNodeCount) / (NATIVE_AND_HTTP_PORT_COUNT + respPortCount);
  }

  static int computeMaxRespPortCount(int storageNodeCount, int queueNodeCount) {
    return countStoragePorts(queueNodeCount) / storageNodeCount - NATIVE_AND_HTTP_PORT_COUNT;
  }

  private static int countStoragePorts(int queueNodeCount) {
    return QUEUE_PORT_OFFSET
        - Math.max(0, queueNodeCount - RESERVED_QUEUE_NODE_COUNT) * PORTS_PER_QUEUE_NODE;
  }

  /** {@code queueGroups} has the group of each queue node. */
  SiteConfig createSite(
      int firstNodeId,
      int storageNodeCount,
      List<Integer> queueGroups,
      Map<String, Duration> roundTrips) {
    return new SiteConfig(
        site,
        siteName,
        IntStream.range(0, storageNodeCount)
            .mapToObj(index -> createStorageNode(firstNodeId + index, index))
            .toList(),
        IntStream.range(0, queueGroups.size())
            .mapToObj(index -> createQueueNode(index).withGroup(queueGroups.get(index)))
            .toList(),
        roundTrips);
  }

  StorageNodeConfig createStorageNode(int id, int index) {
    String name = siteName + "-storage-" + (index + 1);
    int port = firstPort + index * (NATIVE_AND_HTTP_PORT_COUNT + respPortCount);
    return new StorageNodeConfig(
        id,
        site,
        name,
        host,
        port,
        port + 1,
        port + 2,
        respPortCount,
        directory.getDataDirectory(name),
        host,
        index < STANDALONE_PORT_COUNT
            ? firstPort + STANDALONE_PORT_OFFSET + index
            : StorageNodeConfig.NO_PORT,
        StorageNodeConfig.DEFAULT_THREAD_COUNT);
  }

  QueueNodeConfig createQueueNode(int index) {
    String name = siteName + "-queue-" + (index + 1);
    int port =
        firstPort
            + (index < RESERVED_QUEUE_NODE_COUNT
                ? QUEUE_PORT_OFFSET + index * PORTS_PER_QUEUE_NODE
                : countStoragePorts(index + 1));
    return new QueueNodeConfig(
        site,
        name,
        host,
        port,
        port + 1,
        port + 2,
        port + 3,
        port + 4,
        directory.getDataDirectory(name));
  }
}
