package io.lineal.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PeerFrame;
import java.nio.ByteBuffer;

/**
 * N5: who a storage node is, and whom it means to reach. Both ends of a link send one first, and
 * each repeats it when it has learned an ID. An ID of 0 is not known yet.
 *
 * @param clusterId F9
 * @param queueId F8: of the sender's site, which the nodes of a replaced incarnation do not share
 * @param processId a random number, by which a process recognizes a connection to itself (N7)
 */
record Greeting(
    long clusterId,
    long queueId,
    long processId,
    int site,
    int targetSite,
    int targetNode,
    String siteName) {
  private static final int FIXED_BYTES = 3 * Long.BYTES + 3 * Integer.BYTES;

  PeerFrame toFrame() {
    byte[] name = siteName.getBytes(UTF_8);
    return new PeerFrame(
        PeerFrame.GREETING,
        ByteBuffer.allocate(FIXED_BYTES + name.length)
            .putLong(clusterId)
            .putLong(queueId)
            .putLong(processId)
            .putInt(site)
            .putInt(targetSite)
            .putInt(targetNode)
            .put(name)
            .array());
  }

  static Greeting decode(byte[] bytes) {
    if (bytes.length < FIXED_BYTES) {
      throw new MalformedFrameException(
          "a greeting has " + bytes.length + " bytes; expected at least " + FIXED_BYTES);
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return new Greeting(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getInt(),
        input.getInt(),
        input.getInt(),
        UTF_8.decode(input).toString());
  }
}
