package io.lineal.protocol;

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
 *        22  2 reserved zero bytes
 *        24  the fields ({@link FieldsFormat}), only if the record is present
 * </pre>
 *
 * <p>Each accessor takes the array and the offset at which the record starts.
 */
public final class RecordFormat {
  public static final int HEADER_BYTES = 24;
  public static final int MAX_BYTES = HEADER_BYTES + FieldsFormat.MAX_BYTES;

  private static final int SEQUENCE = 8;
  private static final int ORIGIN = 16;
  private static final int MASTER_SITE = 17;
  private static final int WRITER_SITE = 18;
  private static final int WRITER_COUNT = 19;
  private static final int PRESENT = 20;
  private static final int DAMAGED = 21;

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

  /** Returns the stand-in for a damaged record, of which only these three values are known. */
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
    System.arraycopy(record, 0, selection, 0, HEADER_BYTES);
    FieldsWriter writer = new FieldsWriter(selection, HEADER_BYTES, fieldCount, nameBytes);
    for (FieldCursor field = new FieldCursor(record, HEADER_BYTES); field.next(); ) {
      if (filter.test(field)) {
        writer.add(field);
      }
    }
    return selection;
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
