package io.lineal.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.FieldsWriter;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/**
 * Writes and verifies the self-describing field values of a benchmark. Not thread-safe.
 *
 * <pre>
 * i64  hash of the key ID, plus (value length &lt;&lt; 16), plus the field index
 * i32  ID of the write, never 0
 *      pseudo-random bytes that the key, the write and the field determine, then zero bytes
 * i32  trailer, chosen so that the CRC32C of the value is 0
 * </pre>
 *
 * <p>A CRC32C of 0 leaves the checksum in its initial state, so the concatenation of valid values
 * also has a CRC32C of 0, and one vectorized pass verifies a whole record.
 */
public final class RecordCodec {
  /** The write ID of a field that is absent. */
  public static final int ABSENT = 0;

  /** The result of {@link #decodeRecord} for a record that this codec did not write. */
  public static final int CORRUPT = -1;

  /** The write ID of every field of a loaded record, whose bytes can thus be computed again. */
  public static final int LOAD_WRITE_ID = 1;

  static final int FORMAT_VERSION = 1;
  static final int MIN_VALUE_BYTES = 16;

  private static final int PAYLOAD_OFFSET = Long.BYTES + Integer.BYTES;
  private static final int NAME_BYTES = Integer.BYTES;
  private static final int SIZE_SAMPLE_COUNT = 4096;
  private static final int ZERO_CRC_TRAILER = computeZeroCrcTrailer();

  /** Larger than any compressor's window, so that the repetition saves the store nothing. */
  private static final byte[] RANDOM_BYTES = createRandomBytes(32 << 20);

  private final Workload.RecordShape shape;
  private final byte[][] names;
  private final int[] packedNames;
  private final int[] recordSizes;
  private final CRC32C checksum = new CRC32C();
  private final SplittableRandom random = new SplittableRandom();

  public RecordCodec(Workload.RecordShape shape) {
    this.shape = shape;
    names = new byte[shape.fieldCount()][];
    Arrays.setAll(names, field -> String.format(Locale.ROOT, "f%03x", field).getBytes(US_ASCII));
    packedNames = Arrays.stream(names).mapToInt(name -> Bytes.getInt(name, 0)).toArray();
    recordSizes = sampleRecordSizes(shape);
  }

  public int createWriteId() {
    return random.nextInt(LOAD_WRITE_ID + 1, Integer.MAX_VALUE);
  }

  /** Returns {@code count} distinct random field indexes in increasing order. */
  public int[] drawFields(int count) {
    int[] fields = new int[count];
    int selectedCount = 0;
    for (int field = 0; selectedCount < count; field++) {
      int candidateCount = names.length - field;
      if (Hashes.scaleToBound(random.nextInt(), candidateCount) < count - selectedCount) {
        fields[selectedCount++] = field;
      }
    }
    return fields;
  }

  /** Returns the {@link FieldsFormat} encoding of new values for {@code fields}. */
  public byte[] encodeFields(long keyId, int writeId, int[] fields) {
    return encodeValues(keyId, fields, _ -> writeId, 0);
  }

  /**
   * Returns the {@link RecordFormat} encoding that {@link #decodeRecord} maps to {@code writeIds}.
   * The header has only the version, the master and the presence.
   */
  public byte[] encodeRecord(long keyId, long version, int masterSiteId, int[] writeIds) {
    int[] fields = new int[writeIds.length];
    int count = 0;
    for (int field = 0; field < writeIds.length; field++) {
      if (writeIds[field] != ABSENT) {
        fields[count++] = field;
      }
    }
    byte[] record =
        count == 0
            ? new byte[RecordFormat.HEADER_BYTES]
            : encodeValues(
                keyId,
                Arrays.copyOf(fields, count),
                field -> writeIds[field],
                RecordFormat.HEADER_BYTES);
    RecordFormat.setState(record, version, masterSiteId, count > 0);
    return record;
  }

  private byte[] encodeValues(long keyId, int[] fields, IntUnaryOperator writeIds, int offset) {
    long keyHash = Hashes.computeHash(0, keyId);
    int recordSize = recordSizes[Hashes.scaleToBound(keyHash, SIZE_SAMPLE_COUNT)];
    int nameBytes = fields.length * NAME_BYTES;
    long payloadBytes = nameBytes;
    for (int field : fields) {
      payloadBytes += getValueLength(recordSize, field);
    }
    byte[] encoding =
        new byte[offset + (int) FieldsWriter.computeLength(fields.length, payloadBytes)];
    FieldsWriter writer = new FieldsWriter(encoding, offset, fields.length, nameBytes);
    for (int field : fields) {
      writer.add(names[field], createValue(keyHash, recordSize, field, writeIds.applyAsInt(field)));
    }
    return encoding;
  }

  /**
   * Verifies a {@link RecordFormat} encoding, and stores each field's write ID, or {@link #ABSENT},
   * in {@code writeIds}.
   *
   * @return the number of fields, or {@link #CORRUPT}
   */
  public int decodeRecord(long keyId, byte[] record, int length, int[] writeIds) {
    Arrays.fill(writeIds, ABSENT);
    if (!RecordFormat.isPresent(record, 0)) {
      return length == RecordFormat.HEADER_BYTES ? 0 : CORRUPT;
    }
    try {
      return decodeFields(Hashes.computeHash(0, keyId), record, length, writeIds);
    } catch (IndexOutOfBoundsException corruptDirectory) {
      return CORRUPT;
    }
  }

  private int decodeFields(long keyHash, byte[] record, int length, int[] writeIds) {
    FieldCursor cursor = new FieldCursor(record, RecordFormat.HEADER_BYTES);
    int valuesOffset = cursor.getValueOffset();
    int count = 0;
    long previousField = -1;
    while (cursor.next()) {
      int offset = cursor.getValueOffset();
      long field = Bytes.getLong(record, offset) - getIdentity(keyHash, cursor.getValueLength());
      if (field <= previousField
          || field >= packedNames.length
          || cursor.getNameLength() != NAME_BYTES
          || Bytes.getInt(record, cursor.getNameOffset()) != packedNames[(int) field]) {
        return CORRUPT;
      }
      writeIds[(int) field] = Bytes.getInt(record, offset + Long.BYTES);
      previousField = field;
      count++;
    }
    boolean valid =
        count > 0
            && cursor.getValueOffset() + cursor.getValueLength() == length
            && computeCrc(record, valuesOffset, length - valuesOffset) == 0;
    return valid ? count : CORRUPT;
  }

  private byte[] createValue(long keyHash, int recordSize, int field, int writeId) {
    int length = getValueLength(recordSize, field);
    byte[] value = new byte[length];
    Bytes.putLong(value, 0, getIdentity(keyHash, length) + field);
    Bytes.putInt(value, Long.BYTES, writeId);
    int randomLength = Math.max(0, (int) (length * shape.randomFraction()) - MIN_VALUE_BYTES);
    // The fields of one write are adjacent, so the CPU prefetches them.
    int randomOffset =
        Hashes.scaleToBound(
                Hashes.computeHash(keyHash, writeId), RANDOM_BYTES.length - 2 * recordSize)
            + field * randomLength;
    System.arraycopy(RANDOM_BYTES, randomOffset, value, PAYLOAD_OFFSET, randomLength);
    int trailerOffset = length - Integer.BYTES;
    Bytes.putInt(value, trailerOffset, computeCrc(value, 0, trailerOffset) ^ ZERO_CRC_TRAILER);
    return value;
  }

  private int getValueLength(int recordSize, int field) {
    return (recordSize + field) / names.length;
  }

  private int computeCrc(byte[] bytes, int offset, int length) {
    checksum.reset();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static long getIdentity(long keyHash, int valueLength) {
    return keyHash + ((long) valueLength << 16);
  }

  /** Samples the log-normal sizes, scaled so that their mean before capping is exact. */
  private static int[] sampleRecordSizes(Workload.RecordShape shape) {
    SplittableRandom fixedRandom = new SplittableRandom(FORMAT_VERSION);
    double[] factors = new double[SIZE_SAMPLE_COUNT];
    Arrays.setAll(factors, index -> Math.exp(shape.sizeSigma() * fixedRandom.nextGaussian()));
    double scale = shape.sizeBytes() / Arrays.stream(factors).average().orElseThrow();
    int minSize = shape.fieldCount() * MIN_VALUE_BYTES;
    int maxSize = Limits.MAX_RECORD_BYTES - shape.fieldCount() * NAME_BYTES;
    return Arrays.stream(factors)
        .mapToInt(factor -> Math.clamp(Math.round(factor * scale), minSize, maxSize))
        .toArray();
  }

  /** Returns the four bytes whose CRC32C is 0, by running the CRC register 32 bits backwards. */
  private static int computeZeroCrcTrailer() {
    int reflectedPolynomial = 0x82f63b78;
    int register = -1;
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      register = register < 0 ? (register ^ reflectedPolynomial) << 1 | 1 : register << 1;
    }
    return ~register;
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(FORMAT_VERSION).nextBytes(bytes);
    return bytes;
  }
}
