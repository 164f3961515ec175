package io.lineal.core.request;

import io.lineal.protocol.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** R7: the key hashes of one site's last mutations, by sequence. */
final class RecentKeys {
  /** Covers the mutations of a second or more, at the rates that one shard can order. */
  static final int CAPACITY = 8192;

  private static final int BUCKET_COUNT = 512;

  private final int[] hashes = new int[CAPACITY];

  /**
   * By sequence, the distance to the previous mutation in the same bucket, at most the capacity.
   */
  private final short[] distances = new short[CAPACITY];

  private final long[] lastSequenceByBucket = new long[BUCKET_COUNT];
  private long startSequence;
  private long lastSequence;

  /** A collision only makes a read wait for an import that it does not need. */
  static int computeHash(Key key, long clusterId) {
    return (int) key.computeHash(clusterId);
  }

  /** Returns the sequence after which every mutation is listed, up to {@link #getLastSequence}. */
  long getStartSequence() {
    return Math.max(startSequence, lastSequence - CAPACITY);
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Forgets every mutation, unless {@code sequence} is the last one. */
  void continueAfter(long sequence) {
    if (sequence != lastSequence) {
      restartAfter(sequence);
    }
  }

  void restartAfter(long sequence) {
    if (sequence < lastSequence) {
      Arrays.fill(lastSequenceByBucket, 0);
    }
    startSequence = sequence;
    lastSequence = sequence;
  }

  /** Adds the mutation after {@link #getLastSequence}. */
  void addHash(int hash) {
    lastSequence++;
    int bucket = Math.floorMod(hash, BUCKET_COUNT);
    int index = Math.floorMod(lastSequence, CAPACITY);
    hashes[index] = hash;
    distances[index] = (short) Math.min(lastSequence - lastSequenceByBucket[bucket], CAPACITY);
    lastSequenceByBucket[bucket] = lastSequence;
  }

  /** Adds the result of another instance's {@link #encodeAfter}. */
  void addEncoded(long afterSequence, byte[] encoded) {
    continueAfter(afterSequence);
    for (ByteBuffer input = ByteBuffer.wrap(encoded); input.hasRemaining(); ) {
      addHash(input.getInt());
    }
  }

  /** {@code afterSequence} must be from {@link #getStartSequence} to {@link #getLastSequence}. */
  byte[] encodeAfter(long afterSequence) {
    ByteBuffer output = ByteBuffer.allocate((int) (lastSequence - afterSequence) * Integer.BYTES);
    for (long sequence = afterSequence + 1; sequence <= lastSequence; sequence++) {
      output.putInt(hashes[Math.floorMod(sequence, CAPACITY)]);
    }
    return output.array();
  }

  /**
   * Returns a sequence, not below {@code coveredSequence}, after which no mutation up to {@link
   * #getLastSequence} has changed a key with {@code hash}.
   */
  long findLastChange(int hash, long coveredSequence) {
    long floor = Math.max(coveredSequence, getStartSequence());
    long sequence = lastSequenceByBucket[Math.floorMod(hash, BUCKET_COUNT)];
    while (sequence > floor && hashes[Math.floorMod(sequence, CAPACITY)] != hash) {
      sequence -= distances[Math.floorMod(sequence, CAPACITY)];
    }
    return Math.max(sequence, floor);
  }
}
