package io.lineal.server.placement;

import io.lineal.protocol.wire.MalformedFrameException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** What routing needs to know about one replica. */
public record ReplicaState(int partition, boolean leader, long epoch, boolean readable) {
  private static final int BYTES = Short.BYTES + Long.BYTES + 2;

  /** Returns the state of a replica that is starting, stopped or unreachable. */
  public static ReplicaState createUnavailable(int partition) {
    return new ReplicaState(partition, false, 0, false);
  }

  /** Encodes an announcement: the states of all replicas of one node. */
  static byte[] encodeAll(Collection<ReplicaState> states) {
    ByteBuffer out = ByteBuffer.allocate(states.size() * BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (ReplicaState state : states) {
      out.putShort((short) state.partition)
          .put((byte) (state.leader ? 1 : 0))
          .putLong(state.epoch)
          .put((byte) (state.readable ? 1 : 0));
    }
    return out.array();
  }

  /** Decodes an announcement into states by partition. */
  static Map<Integer, ReplicaState> decodeAll(byte[] announcement) {
    if (announcement.length % BYTES != 0) {
      throw new MalformedFrameException(
          "announcement length " + announcement.length + " is not a multiple of " + BYTES);
    }
    ByteBuffer in = ByteBuffer.wrap(announcement).order(ByteOrder.LITTLE_ENDIAN);
    Map<Integer, ReplicaState> states = new HashMap<>();
    while (in.hasRemaining()) {
      ReplicaState state =
          new ReplicaState(in.getShort(), in.get() != 0, in.getLong(), in.get() != 0);
      states.put(state.partition, state);
    }
    return states;
  }
}
