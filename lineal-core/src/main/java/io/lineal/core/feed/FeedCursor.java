package io.lineal.core.feed;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * W1: what a consumer has of one partition. It names no node, epoch or log position, so it is valid
 * at every site.
 *
 * @param clusterId F9: the cluster that issued it
 * @param cursor the consumer has every record as of this vector, except those that {@code snapshot}
 *     has not reached
 */
public record FeedCursor(long clusterId, SequenceVector cursor, @Nullable Snapshot snapshot) {
  public static final int FORMAT_VERSION = 2;

  /** A snapshot in progress: the consumer has the records after {@code next} as of {@code base}. */
  public record Snapshot(SequenceVector base, ScanPosition next) {}

  /**
   * Parses and checks a position from a client.
   *
   * @throws IllegalArgumentException if it is malformed, or is that of another partition
   */
  public static FeedCursor parse(byte[] bytes, int partition, int partitionCount) {
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    try {
      requireValid(input.get() == FORMAT_VERSION, "its format version is unsupported");
      long clusterId = input.getLong();
      SequenceVector cursor = readVector(input);
      if (!input.hasRemaining()) {
        return new FeedCursor(clusterId, cursor, null);
      }
      SequenceVector base = readVector(input);
      int slot = Short.toUnsignedInt(input.getShort());
      requireValid(
          Slots.getPartition(slot, partitionCount) == partition, "it names another partition");
      requireValid(input.remaining() <= Limits.MAX_KEY_BYTES, "its key is too long");
      byte[] afterKey = new byte[input.remaining()];
      input.get(afterKey);
      return new FeedCursor(
          clusterId, cursor, new Snapshot(base, new ScanPosition(slot, afterKey)));
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("the feed position is invalid: it is truncated", e);
    }
  }

  /** Returns this position with {@code mapper} applied to where its snapshot, if any, resumes. */
  public FeedCursor mapScanPosition(UnaryOperator<ScanPosition> mapper) {
    return snapshot == null
        ? this
        : new FeedCursor(
            clusterId, cursor, new Snapshot(snapshot.base(), mapper.apply(snapshot.next())));
  }

  /**
   * G9: returns true if the consumer may have a record whose delete {@code horizon} covers. Only a
   * feed's first snapshot has a base of length 0, and the consumer then has no key beyond its
   * position.
   */
  boolean mayLackDeletes(SequenceVector horizon) {
    return !cursor.covers(horizon)
        || (snapshot != null
            && snapshot.base().getSiteCount() > 0
            && !snapshot.base().covers(horizon));
  }

  /** Returns the base, never of length 0, of a snapshot that starts again at the first key. */
  SequenceVector getRestartBase() {
    SequenceVector base = new SequenceVector(1);
    base.raiseTo(snapshot == null ? cursor : snapshot.base());
    return base;
  }

  public byte[] encode() {
    ByteSink output = new ByteSink(128).putByte(FORMAT_VERSION).putLong(clusterId);
    cursor.write(output);
    if (snapshot != null) {
      snapshot.base().write(output);
      output.putShort(snapshot.next().slot()).put(snapshot.next().afterKey());
    }
    return output.finish();
  }

  private static SequenceVector readVector(ByteBuffer input) {
    requireValid(
        Byte.toUnsignedInt(input.slice().get()) <= Limits.MAX_SITE_COUNT, "it has too many sites");
    SequenceVector vector = SequenceVector.read(input);
    requireValid(vector.covers(new SequenceVector()), "it has a negative sequence");
    return vector;
  }

  private static void requireValid(boolean condition, String cause) {
    if (!condition) {
      throw new IllegalArgumentException("the feed position is invalid: " + cause);
    }
  }
}
