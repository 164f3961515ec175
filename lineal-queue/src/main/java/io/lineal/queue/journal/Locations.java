package io.lineal.queue.journal;

/** Packs a record's segment number, offset and size into a long, to keep the index small. */
final class Locations {
  /** The entry was never stored here. No record starts at offset 0, so no location is 0. */
  static final long ABSENT = 0;

  private static final int FIELD_BITS = 22;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private Locations() {}

  static long pack(int segmentNumber, int offset, int size) {
    return ((long) segmentNumber << (2 * FIELD_BITS))
        | ((long) (offset / SegmentFormat.RECORD_ALIGNMENT) << FIELD_BITS)
        | (size / SegmentFormat.RECORD_ALIGNMENT);
  }

  static boolean isReadable(long location) {
    return location > ABSENT;
  }

  /** Returns true if the entry was stored here, and its last read failed. */
  static boolean isCorrupt(long location) {
    return location < ABSENT;
  }

  static long toCorrupt(long location) {
    return -Math.abs(location);
  }

  /** Reverses {@link #toCorrupt}. The accessors below need the result. */
  static long toReadable(long location) {
    return Math.abs(location);
  }

  static int getSegmentNumber(long location) {
    return (int) (location >>> (2 * FIELD_BITS));
  }

  static int getOffset(long location) {
    return (int) ((location >>> FIELD_BITS) & FIELD_MASK) * SegmentFormat.RECORD_ALIGNMENT;
  }

  static int getSize(long location) {
    return (int) (location & FIELD_MASK) * SegmentFormat.RECORD_ALIGNMENT;
  }
}
