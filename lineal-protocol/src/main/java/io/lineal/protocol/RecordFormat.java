package io.lineal.protocol;

import java.util.Arrays;
import java.util.function.Predicate;

/**
 * The encoding of a record, the same in the cache, on disk, in the log and on the wire.
 *
 * <pre>
 * offset  0  i64  version; 0 for a key that never existed
 *         8  i64  sequence of the mutation that produced this version
 *        16  u8   origin site of that mutation
 *        17  u8   master site
 *        18  u8   site of the most recent writer (M5)
 *        19  u8   consecutive writes from that site, saturating
 *        20  u8   1 if the record is present; 0 for a tombstone or a key that never existed
 *        21  u8   1 if it stands in for a record that this replica's disk has damaged; never sent
 *        22  u8   1 if the record has an expiry time; 2 in a reply that hides an expired record
 *        23  u8   1 if its last write, other than a move or an expiry, was from {@code lineal import}
 *        24  the fields ({@link FieldsFormat}), only if the record is present
 *            i64  expiry time in milliseconds since 1970, only if the record has one
 * </pre>
 *
 * <p>Each accessor takes the array and the offset at which the record starts.
 */
public final class RecordFormat {
  public static final int HEADER_BYTES = 24;
  public static final int EXPIRY_BYTES = Long.BYTES;
  public static final int MAX_BYTES = HEADER_BYTES + FieldsFormat.MAX_BYTES + EXPIRY_BYTES;

  /** The expiry time of a record that has none. */
  public static final long NO_EXPIRY = 0;

  private static final int SEQUENCE = 8;
  private static final int ORIGIN = 16;
  private static final int MASTER_SITE = 17;
  private static final int WRITER_SITE = 18;
  private static final int WRITER_COUNT = 19;
  private static final int PRESENT = 20;
  private static final int DAMAGED = 21;
  private static final int EXPIRY_STATE = 22;
  private static final int IMPORTED = 23;
  private static final byte EXPIRED_REPLY = 2;

  private RecordFormat() {}

  public static long getVersion(byte[] record, int offset) {
    return Bytes.getLong(record, offset);
  }

  public static long getSequence(byte[] record, int offset) {
    return Bytes.getLong(record, offset + SEQUENCE);
  }

  public static int getOrigin(byte[] record, int offset) {
    return record[offset + ORIGIN];
  }

  public static int getMasterSite(byte[] record, int offset) {
    return record[offset + MASTER_SITE];
  }

  public static int getWriterSite(byte[] record, int offset) {
    return record[offset + WRITER_SITE];
  }

  public static int getWriterCount(byte[] record, int offset) {
    return record[offset + WRITER_COUNT];
  }

  public static boolean isPresent(byte[] record, int offset) {
    return record[offset + PRESENT] != 0;
  }

  public static boolean isDamaged(byte[] record, int offset) {
    return record[offset + DAMAGED] != 0;
  }

  public static boolean isImported(byte[] record) {
    return record[IMPORTED] != 0;
  }

  public static void setImported(byte[] record, boolean imported) {
    record[IMPORTED] = (byte) (imported ? 1 : 0);
  }

  public static boolean hasExpiry(byte[] record, int offset) {
    return record[offset + EXPIRY_STATE] == 1;
  }

  /** Returns true if {@code record} is from {@link #createExpired}, and so not a tombstone. */
  public static boolean isExpiredReply(byte[] record) {
    return record[EXPIRY_STATE] == EXPIRED_REPLY;
  }

  /** Returns the expiry time of a whole record, or {@link #NO_EXPIRY}. */
  public static long getExpiryMillis(byte[] record, int offset) {
    return hasExpiry(record, offset)
        ? Bytes.getLong(record, findFieldsEnd(record, offset))
        : NO_EXPIRY;
  }

  /** Returns the present {@code record} if it has {@code expiryMillis}, or else a copy that has. */
  public static byte[] withExpiry(byte[] record, long expiryMillis) {
    if (getExpiryMillis(record, 0) == expiryMillis) {
      return record;
    }
    boolean hasExpiry = expiryMillis != NO_EXPIRY;
    int fieldsEnd = findFieldsEnd(record, 0);
    byte[] copy = Arrays.copyOf(record, fieldsEnd + (hasExpiry ? EXPIRY_BYTES : 0));
    copy[EXPIRY_STATE] = (byte) (hasExpiry ? 1 : 0);
    if (hasExpiry) {
      Bytes.putLong(copy, fieldsEnd, expiryMillis);
    }
    return copy;
  }

  /**
   * Returns a copy of the header of {@code record}, followed by {@code fields} and no expiry time.
   */
  public static byte[] withOnlyFields(byte[] record, byte[] fields) {
    byte[] copy = new byte[HEADER_BYTES + fields.length];
    copyHeader(record, copy);
    System.arraycopy(fields, 0, copy, HEADER_BYTES, fields.length);
    return copy;
  }

  /** Returns what a reader gets for an expired {@code record}: its version, as an absent record. */
  public static byte[] createExpired(byte[] record) {
    byte[] header = withOnlyFields(record, Bytes.EMPTY);
    header[PRESENT] = 0;
    header[EXPIRY_STATE] = EXPIRED_REPLY;
    return header;
  }

  private static void copyHeader(byte[] record, byte[] target) {
    System.arraycopy(record, 0, target, 0, HEADER_BYTES);
    target[EXPIRY_STATE] = 0;
  }

  private static int findFieldsEnd(byte[] record, int offset) {
    FieldCursor field = new FieldCursor(record, offset + HEADER_BYTES);
    while (field.next()) {
      // The cursor ends after the last value.
    }
    return field.getValueOffset();
  }

  /** Returns the placeholder for a damaged record, of which only these three values are known. */
  public static byte[] createDamaged(long version, int origin, long sequence) {
    byte[] header = createHeader(version, 0);
    setLastMutation(header, origin, sequence);
    header[DAMAGED] = 1;
    return header;
  }

  /** Returns a header with no fields, as a write's reply or a key that never existed has. */
  public static byte[] createHeader(long version, int masterSite) {
    byte[] header = new byte[HEADER_BYTES];
    setState(header, version, masterSite, false);
    return header;
  }

  /** Returns a record of version 0 with {@code fields} and no expiry time. */
  public static byte[] createPresent(byte[] fields, int masterSite) {
    byte[] record = new byte[HEADER_BYTES + fields.length];
    System.arraycopy(fields, 0, record, HEADER_BYTES, fields.length);
    setState(record, 0, masterSite, true);
    return record;
  }

  /**
   * Returns a copy of the present record at index 0, with only the fields that match {@code
   * filter}.
   */
  public static byte[] selectFields(byte[] record, Predicate<FieldCursor> filter) {
    int fieldCount = 0;
    int nameBytes = 0;
    long valueBytes = 0;
    for (FieldCursor field = new FieldCursor(record, HEADER_BYTES); field.next(); ) {
      if (filter.test(field)) {
        fieldCount++;
        nameBytes += field.getNameLength();
        valueBytes += field.getValueLength();
      }
    }
    int fieldsLength = (int) FieldsWriter.computeLength(fieldCount, nameBytes + valueBytes);
    byte[] selection = new byte[HEADER_BYTES + fieldsLength];
    copyHeader(record, selection);
    FieldsWriter writer = new FieldsWriter(selection, HEADER_BYTES, fieldCount, nameBytes);
    for (FieldCursor field = new FieldCursor(record, HEADER_BYTES); field.next(); ) {
      if (filter.test(field)) {
        writer.add(field);
      }
    }
    return withExpiry(selection, getExpiryMillis(record, 0));
  }

  public static void setState(byte[] record, long version, int masterSite, boolean present) {
    Bytes.putLong(record, 0, version);
    record[MASTER_SITE] = (byte) masterSite;
    record[PRESENT] = (byte) (present ? 1 : 0);
  }

  public static void setLastMutation(byte[] record, int origin, long sequence) {
    record[ORIGIN] = (byte) origin;
    Bytes.putLong(record, SEQUENCE, sequence);
  }

  public static void setWriter(byte[] record, int writerSite, int writerCount) {
    record[WRITER_SITE] = (byte) writerSite;
    record[WRITER_COUNT] = (byte) Math.min(writerCount, Byte.MAX_VALUE);
  }
}
