package io.lineal.client;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The fixed part of one partition's feed position; see docs/wire-protocol.md.
 *
 * @param sequences for each site, the last of its mutations that has been delivered
 */
record PartitionPosition(long clusterId, long[] sequences, boolean inSnapshot) {
  private static final int VERSION_BYTES = 1;

  static PartitionPosition parse(byte[] bytes) {
    ByteBuffer input =
        ByteBuffer.wrap(bytes).position(VERSION_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    long clusterId = input.getLong();
    long[] sequences = new long[input.get()];
    Arrays.setAll(sequences, site -> input.getLong());
    return new PartitionPosition(clusterId, sequences, input.hasRemaining());
  }

  /** Returns the sites of which {@code end} has more mutations than this position. */
  IntStream findSitesBehind(PartitionPosition end) {
    return IntStream.range(0, end.sequences.length)
        .filter(site -> (site < sequences.length ? sequences[site] : 0) < end.sequences[site]);
  }
}
