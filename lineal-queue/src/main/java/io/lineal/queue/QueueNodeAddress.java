package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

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
    int repairPort) {

  /**
   * Returns {@code host:port} of the ledger server, by which ledgers and operators name the node.
   */
  public String getQueueNodeId() {
    return host + ":" + bookiePort;
  }

  static void write(DataOutput output, QueueNodeAddress node) throws IOException {
    output.writeUTF(node.host);
    for (int port :
        List.of(
            node.bookiePort,
            node.zooKeeperPort,
            node.quorumPort,
            node.electionPort,
            node.repairPort)) {
      output.writeInt(port);
    }
  }

  static QueueNodeAddress read(DataInput input) throws IOException {
    return new QueueNodeAddress(
        input.readUTF(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt());
  }
}
