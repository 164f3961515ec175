package io.lineal.core.feed;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPage;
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

  /** Set in the encoded slot of a snapshot whose {@code fullScanSlot} follows. */
  private static final int FULL_SCAN_FLAG = 0x8000;

  /**
   * A snapshot in progress: the consumer has the records after {@code next} as of {@code base}. A
   * base of length 0 means that it has none of them.
   *
   * @param fullScanSlot the slot in which a skip interrupted the feed's first snapshot, or {@link
   *     Slots#COUNT}. The consumer has only some records of that slot, and none of later slots
   */
  public record Snapshot(SequenceVector base, ScanPosition next, int fullScanSlot) {
    public Snapshot(SequenceVector base, ScanPosition next) {
      this(base, next, Slots.COUNT);
    }

    /** Returns true if the scan from {@code next} must return the record of this mutation. */
    boolean needsRecord(int origin, long sequence) {
      return next.slot() >= fullScanSlot || !base.covers(origin, sequence);
    }

    /** Ends a page that {@link #needsRecord} has filtered where the full scan starts. */
    ScanPage limitPage(ScanPage page) {
      ScanPosition end = page.next();
      int endSlot = end == null ? Slots.COUNT - 1 : end.slot();
      if (next.slot() >= fullScanSlot || endSlot < fullScanSlot) {
        return page;
      }
      return new ScanPage(
          page.entries().stream().filter(entry -> entry.key().getSlot() < fullScanSlot).toList(),
          ScanPosition.atSlot(fullScanSlot));
    }

    Snapshot advanceTo(ScanPosition position) {
      return position.slot() > fullScanSlot
          ? new Snapshot(new SequenceVector(), position)
          : new Snapshot(base, position, fullScanSlot);
    }
  }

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
      int flaggedSlot = Short.toUnsignedInt(input.getShort());
      int slot = checkSlot(flaggedSlot & ~FULL_SCAN_FLAG, partition, partitionCount);
      int fullScanSlot =
          flaggedSlot == slot
              ? Slots.COUNT
              : checkSlot(Short.toUnsignedInt(input.getShort()), partition, partitionCount);
      requireValid(input.remaining() <= Limits.MAX_KEY_BYTES, "its key is too long");
      byte[] afterKey = new byte[input.remaining()];
      input.get(afterKey);
      return new FeedCursor(
          clusterId, cursor, new Snapshot(base, new ScanPosition(slot, afterKey), fullScanSlot));
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("the feed position is invalid: it is truncated", e);
    }
  }

  /** Returns this position with {@code mapper} applied to where its snapshot, if any, resumes. */
  public FeedCursor mapScanPosition(UnaryOperator<ScanPosition> mapper) {
    return snapshot == null
        ? this
        : new FeedCursor(
            clusterId,
            cursor,
            new Snapshot(snapshot.base(), mapper.apply(snapshot.next()), snapshot.fullScanSlot()));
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

  /**
   * W2: returns the snapshot from {@code first} that a skip starts. What a first snapshot has
   * delivered is current as of {@code cursor}, so only later changes of that are needed again.
   */
  Snapshot createSkipSnapshot(ScanPosition first) {
    if (snapshot != null && snapshot.base().getSiteCount() > 0) {
      return new Snapshot(snapshot.base(), first, snapshot.fullScanSlot());
    }
    SequenceVector base = new SequenceVector(1);
    base.raiseTo(cursor);
    return new Snapshot(base, first, snapshot == null ? Slots.COUNT : snapshot.next().slot());
  }

  public byte[] encode() {
    ByteSink output = new ByteSink(128).putByte(FORMAT_VERSION).putLong(clusterId);
    cursor.write(output);
    if (snapshot != null) {
      snapshot.base().write(output);
      if (snapshot.fullScanSlot() == Slots.COUNT) {
        output.putShort(snapshot.next().slot());
      } else {
        output.putShort(snapshot.next().slot() | FULL_SCAN_FLAG).putShort(snapshot.fullScanSlot());
      }
      output.put(snapshot.next().afterKey());
    }
    return output.finish();
  }

  private static int checkSlot(int slot, int partition, int partitionCount) {
    requireValid(
        Slots.getPartition(slot, partitionCount) == partition, "it names another partition");
    return slot;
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
