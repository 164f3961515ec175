package io.lineal.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The first frame of a connection. The server answers with {@link WelcomeFrame} or {@link
 * ErrorFrame}. Other frames may follow it without waiting for the answer.
 *
 * @param shard the server thread that is to serve this connection, modulo the server's shard count
 * @param node the cluster-wide ID of the connecting storage node, or {@link #CLIENT}
 * @param clusterIdentity a storage node's cluster name, sites and partition count; for a client,
 *     the cluster ID that it expects, in hexadecimal, or empty
 * @param token the secret of a client's service identity, or empty
 */
public record HelloFrame(int shard, int node, String clusterIdentity, String token)
    implements Frame {
  public static final int VERSION = 5;

  /** The oldest version that a server accepts: that of the Java client 0.1.0. */
  public static final int MIN_VERSION = 2;

  public static final int CLIENT = -1;

  /** The shard for messages between nodes that concern no partition. */
  public static final int CONTROL_SHARD = 0xffff;

  /** The limit on the length of a connection's first frame. */
  public static final int MAX_LENGTH = 4096;

  private static final int MAGIC = 0x4c4e494c; // "LINL"

  /** Creates a frame without a token. */
  public HelloFrame(int shard, int node, String clusterIdentity) {
    this(shard, node, clusterIdentity, "");
  }

  public static HelloFrame forClient(int shard) {
    return forClient(shard, "");
  }

  public static HelloFrame forClient(int shard, String token) {
    return new HelloFrame(shard, CLIENT, "", token);
  }

  /** Creates the frame of a client that expects {@code clusterId}, or any cluster if that is 0. */
  public static HelloFrame forClient(int shard, long clusterId, String token) {
    return new HelloFrame(shard, CLIENT, clusterId == 0 ? "" : Long.toHexString(clusterId), token);
  }

  /** Returns false if this client's frame names another cluster than {@code clusterId}. */
  public boolean acceptsCluster(long clusterId) {
    return clusterIdentity.isEmpty() || clusterIdentity.equals(Long.toHexString(clusterId));
  }

  /** Omits the token, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "HelloFrame[shard=" + shard + ", node=" + node + "]";
  }

  @Override
  public FrameType getType() {
    return FrameType.HELLO;
  }

  @Override
  public void writeBody(ByteBuf out) {
    out.writeIntLE(MAGIC).writeShortLE(VERSION).writeShortLE(shard).writeIntLE(node);
    FrameEncoding.writeString(out, clusterIdentity);
    FrameEncoding.writeString(out, token);
  }

  static HelloFrame read(ByteBuf in) {
    if (in.readIntLE() != MAGIC) {
      throw new IllegalArgumentException("the magic number is not that of the Lineal protocol");
    }
    int version = in.readUnsignedShortLE();
    if (version < MIN_VERSION || version > VERSION) {
      throw new IllegalArgumentException(
          "protocol version is " + version + "; expected " + MIN_VERSION + " to " + VERSION);
    }
    return new HelloFrame(
        in.readUnsignedShortLE(),
        in.readIntLE(),
        FrameEncoding.readString(in),
        FrameEncoding.readString(in));
  }
}
