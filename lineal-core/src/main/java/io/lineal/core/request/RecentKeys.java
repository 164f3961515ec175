package io.lineal.core.request;

import io.lineal.protocol.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** R7: the key hashes of one site's last mutations, by sequence. */
final class RecentKeys {
  /** Covers the mutations of a second or more, at the rates that one shard can order. */
  static final int MAX_CAPACITY = 8192;

  /** A node has up to one instance per partition and site, and most see few mutations. */
  private static final int INITIAL_CAPACITY = 128;

  private static final int ELEMENTS_PER_BUCKET = 16;

  private int[] hashes = new int[INITIAL_CAPACITY];

  /** By sequence, the distance to the previous mutation in its bucket, at most MAX_CAPACITY. */
  private short[] distances = new short[INITIAL_CAPACITY];

  private long[] lastSequenceByBucket = new long[INITIAL_CAPACITY / ELEMENTS_PER_BUCKET];
  private long startSequence;
  private long lastSequence;

  /** A collision only makes a read wait for an import that it does not need. */
  static int computeHash(Key key, long clusterId) {
    return (int) key.computeHash(clusterId);
  }

  /** Returns the sequence after which every mutation is listed, up to {@link #getLastSequence}. */
  long getStartSequence() {
    return Math.max(startSequence, lastSequence - hashes.length);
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
    int bucket = getBucket(hash);
    int index = getIndex(lastSequence);
    hashes[index] = hash;
    distances[index] = (short) Math.min(lastSequence - lastSequenceByBucket[bucket], MAX_CAPACITY);
    lastSequenceByBucket[bucket] = lastSequence;
  }

  /** Grows, as far as it may, to hold {@code mutationCount} mutations. */
  void ensureCapacity(long mutationCount) {
    if (mutationCount <= hashes.length || hashes.length == MAX_CAPACITY) {
      return;
    }
    long keptSequence = getStartSequence();
    byte[] kept = encodeAfter(keptSequence);
    int capacity = (int) Math.min(2 * Long.highestOneBit(mutationCount), MAX_CAPACITY);
    hashes = new int[capacity];
    distances = new short[capacity];
    lastSequenceByBucket = new long[capacity / ELEMENTS_PER_BUCKET];
    restartAfter(keptSequence);
    addEncoded(keptSequence, kept, lastSequence);
  }

  /**
   * Adds the result of another instance's {@link #encodeAfter}, and grows to keep the mutations
   * after {@code coveredSequence}.
   */
  void addEncoded(long afterSequence, byte[] encoded, long coveredSequence) {
    continueAfter(afterSequence);
    ensureCapacity(
        lastSequence + encoded.length / Integer.BYTES - Math.max(coveredSequence, startSequence));
    for (ByteBuffer input = ByteBuffer.wrap(encoded); input.hasRemaining(); ) {
      addHash(input.getInt());
    }
  }

  /** {@code afterSequence} must be from {@link #getStartSequence} to {@link #getLastSequence}. */
  byte[] encodeAfter(long afterSequence) {
    ByteBuffer output = ByteBuffer.allocate((int) (lastSequence - afterSequence) * Integer.BYTES);
    for (long sequence = afterSequence + 1; sequence <= lastSequence; sequence++) {
      output.putInt(hashes[getIndex(sequence)]);
    }
    return output.array();
  }

  /**
   * Returns a sequence, not below {@code coveredSequence}, after which no mutation up to {@link
   * #getLastSequence} has changed a key with {@code hash}.
   */
  long findLastChange(int hash, long coveredSequence) {
    long floor = Math.max(coveredSequence, getStartSequence());
    long sequence = lastSequenceByBucket[getBucket(hash)];
    while (sequence > floor && hashes[getIndex(sequence)] != hash) {
      sequence -= distances[getIndex(sequence)];
    }
    return Math.max(sequence, floor);
  }

  private int getIndex(long sequence) {
    return (int) sequence & (hashes.length - 1);
  }

  private int getBucket(int hash) {
    return hash & (lastSequenceByBucket.length - 1);
  }
}
