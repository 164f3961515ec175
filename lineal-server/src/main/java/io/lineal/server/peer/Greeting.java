package io.lineal.server.peer;

import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import java.nio.ByteBuffer;

/**
 * N5: who a storage node is, and whom it means to reach. Both ends of a link send one first, and
 * the sender repeats it when it has learned an ID. An ID of 0 is not known yet.
 *
 * @param clusterId F9
 * @param queueId F8: of the sender's site, which the nodes of a replaced incarnation do not share
 */
record Greeting(long clusterId, long queueId, int site, int targetNode) {
  private static final int BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  PeerFrame toFrame() {
    return new PeerFrame(
        PeerFrame.GREETING,
        ByteBuffer.allocate(BYTES)
            .putLong(clusterId)
            .putLong(queueId)
            .putInt(site)
            .putInt(targetNode)
            .array());
  }

  static Greeting decode(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw new MalformedFrameException(
          "a greeting has " + bytes.length + " bytes; expected " + BYTES);
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return new Greeting(input.getLong(), input.getLong(), input.getInt(), input.getInt());
  }
}
