package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * One storage node's view of its site. Views may differ briefly; the leader with the highest epoch
 * wins.
 *
 * @param clusterId F9: a random number that session tokens name; 0 until a replica of the node
 *     knows it
 * @param siteNames all sites, indexed by site number
 * @param nodes the storage nodes of {@code site}
 * @param partitions indexed by partition number
 */
public record Topology(
    long clusterId, List<String> siteNames, int site, List<Node> nodes, List<Partition> partitions)
    implements Frame {
  /** A storage node. Addresses have the form {@code host:port}. */
  public record Node(
      int id, String name, String nativeAddress, String httpAddress, String respAddress) {
    private static void write(ByteBuf out, Node node) {
      out.writeIntLE(node.id);
      for (String text :
          List.of(node.name, node.nativeAddress, node.httpAddress, node.respAddress)) {
        FrameEncoding.writeString(out, text);
      }
    }

    private static Node read(ByteBuf in) {
      return new Node(
          in.readIntLE(),
          FrameEncoding.readString(in),
          FrameEncoding.readString(in),
          FrameEncoding.readString(in),
          FrameEncoding.readString(in));
    }
  }

  /** The replicas of one partition, preferred leader first. At most one is marked as the leader. */
  public record Partition(List<Replica> replicas) {
    private static void write(ByteBuf out, Partition partition) {
      FrameEncoding.writeList(out, partition.replicas, Replica::write);
    }

    private static Partition read(ByteBuf in) {
      return new Partition(FrameEncoding.readList(in, Replica::read));
    }
  }

  /**
   * One replica. That of a node which is down is neither the leader nor readable.
   *
   * @param node a {@link Node#id}
   * @param shard the thread that owns it: the value for {@link HelloFrame#shard}
   * @param readable true if it answers {@code ANY} reads
   */
  public record Replica(int node, int shard, boolean leader, long epoch, boolean readable) {
    private static void write(ByteBuf out, Replica replica) {
      out.writeIntLE(replica.node)
          .writeShortLE(replica.shard)
          .writeBoolean(replica.leader)
          .writeLongLE(replica.epoch)
          .writeBoolean(replica.readable);
    }

    private static Replica read(ByteBuf in) {
      return new Replica(
          in.readIntLE(),
          in.readUnsignedShortLE(),
          in.readBoolean(),
          in.readLongLE(),
          in.readBoolean());
    }
  }

  public int getPartitionCount() {
    return partitions.size();
  }

  /** Returns false for the view of a node whose site is starting, lost or retired. */
  public boolean hasReadableReplica() {
    return partitions.stream()
        .anyMatch(partition -> partition.replicas.stream().anyMatch(Replica::readable));
  }

  @Override
  public FrameType getType() {
    return FrameType.TOPOLOGY;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeLongLE(clusterId);
    FrameEncoding.writeList(out, siteNames, FrameEncoding::writeString);
    out.writeByte(site);
    FrameEncoding.writeList(out, nodes, Node::write);
    FrameEncoding.writeList(out, partitions, Partition::write);
  }

  static Topology read(ByteBuf in) {
    return new Topology(
        in.readLongLE(),
        FrameEncoding.readList(in, FrameEncoding::readString),
        in.readUnsignedByte(),
        FrameEncoding.readList(in, Node::read),
        FrameEncoding.readList(in, Partition::read));
  }
}
