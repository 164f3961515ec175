package io.lineal.queue;

/**
 * Where one queue node listens.
 *
 * @param bookiePort serves appends, fences and reads to storage nodes
 * @param zooKeeperPort serves metadata to storage nodes
 * @param quorumPort carries ZooKeeper's replication
 * @param electionPort carries ZooKeeper's leader election
 * @param repairPort serves catch-up and repair to the other queue nodes, and the readiness probe
 */
public record QueueNodeAddress(
    String host,
    int bookiePort,
    int zooKeeperPort,
    int quorumPort,
    int electionPort,
    int repairPort) {}
