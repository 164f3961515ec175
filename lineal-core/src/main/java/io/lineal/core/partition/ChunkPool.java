package io.lineal.core.partition;

import java.util.ArrayDeque;

/**
 * The memory of a shard's {@link ByteRing}s. Once it is used up, a ring takes over the oldest chunk
 * of any ring. So all histories span the same time, and one busy partition gets nearly all of it.
 * Chunks are reused, so the collector never copies what it retains.
 */
final class ChunkPool {
  static final int CHUNK_BYTES = 32 << 10;

  /** A ring keeps this part of its share, however old its bytes are. */
  private static final int RESERVED_SHARE_DIVISOR = 4;

  /** The ring of each chunk in use, oldest first. */
  private final ArrayDeque<ByteRing> owners = new ArrayDeque<>();

  private long capacityBytes;
  private long maxChunkCount;

  /** Returns the sum of the rings' shares. */
  long getCapacityBytes() {
    return capacityBytes;
  }

  void addRing(ByteRing ring) {
    capacityBytes += ring.getShareBytes();
    maxChunkCount += countShareChunks(ring);
  }

  void removeRing(ByteRing ring) {
    capacityBytes -= ring.getShareBytes();
    maxChunkCount -= countShareChunks(ring);
    owners.removeIf(ring::equals);
    while (owners.size() > maxChunkCount) {
      var _ = takeOldestChunk();
    }
  }

  byte[] acquireChunk(ByteRing ring) {
    byte[] chunk = owners.size() < maxChunkCount ? new byte[CHUNK_BYTES] : takeOldestChunk();
    owners.add(ring);
    return chunk;
  }

  /** The pool must be full, so some ring has more than its reserve. */
  private byte[] takeOldestChunk() {
    ByteRing owner = owners.removeFirst();
    while (owner.getChunkCount() <= Math.max(countShareChunks(owner) / RESERVED_SHARE_DIVISOR, 1)) {
      owners.add(owner);
      owner = owners.removeFirst();
    }
    return owner.removeOldestChunk();
  }

  /** The first and the last chunk of a share are partly used. */
  private static long countShareChunks(ByteRing ring) {
    return Math.ceilDiv(Math.max(ring.getShareBytes(), 1), CHUNK_BYTES) + 1;
  }
}
