package io.lineal.client;

import io.lineal.protocol.PullRequest;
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

  /**
   * Returns this end, with the sequences of {@code laterEnd} for the sites that had not answered.
   */
  PartitionPosition fillUnknownFrom(PartitionPosition laterEnd) {
    long[] filled = sequences.clone();
    for (int site = 0; site < filled.length; site++) {
      if (filled[site] == PullRequest.UNKNOWN_SEQUENCE) {
        filled[site] = laterEnd.getSequence(site);
      }
    }
    return new PartitionPosition(clusterId, filled, inSnapshot);
  }

  /** Returns this position without the mutations that {@code limit} lacks. */
  PartitionPosition limitTo(PartitionPosition limit) {
    long[] limited = new long[sequences.length];
    Arrays.setAll(limited, site -> Math.min(sequences[site], limit.getSequence(site)));
    return new PartitionPosition(clusterId, limited, inSnapshot);
  }

  boolean covers(PartitionPosition end) {
    return findSitesBehind(end).findAny().isEmpty();
  }

  private long getSequence(int site) {
    return site < sequences.length ? sequences[site] : 0;
  }

  /** Returns the sites of which {@code end} has more mutations than this position. */
  IntStream findSitesBehind(PartitionPosition end) {
    return IntStream.range(0, end.sequences.length)
        .filter(site -> getSequence(site) < end.sequences[site]);
  }
}
