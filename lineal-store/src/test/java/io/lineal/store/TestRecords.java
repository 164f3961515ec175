package io.lineal.store;

import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import java.util.Random;

/** Deterministic keys and half-compressible records. */
final class TestRecords {
  private static final byte[] RANDOM_BYTES = new byte[4 << 20];

  static {
    new Random(1).nextBytes(RANDOM_BYTES);
  }

  private TestRecords() {}

  static Key createKey(int index) {
    return Key.of("user:" + index);
  }

  /** Returns a present record of version 1, with one field. */
  static byte[] createExpiringRecord(int masterSite, long expiryMillis) {
    byte[] fields = new FieldsBuilder().set(new byte[] {'f'}, new byte[500]).build();
    byte[] record = RecordFormat.withOnlyFields(new byte[RecordFormat.HEADER_BYTES], fields);
    RecordFormat.setState(record, 1, masterSite, true);
    return RecordFormat.withExpiry(record, expiryMillis);
  }

  /**
   * Returns a present record, or a delta, whose mutation has origin 1 and the sequence {@code
   * version}.
   */
  static byte[] createRecord(long version, FieldsBuilder fields) {
    byte[] record =
        RecordFormat.withOnlyFields(new byte[RecordFormat.HEADER_BYTES], fields.build());
    RecordFormat.setState(record, version, 0, true);
    RecordFormat.setLastMutation(record, 1, version);
    return record;
  }

  /** Returns a key in the one slot that all tagged keys share. */
  static Key createTaggedKey(int index) {
    return Key.of("{tag}:" + index);
  }

  /**
   * Returns an opaque value, which is not present and so has no fields, whose mutation has origin 1
   * and the sequence {@code version}.
   */
  static byte[] createRecord(Key key, long version, int length) {
    byte[] record = new byte[length];
    int offset =
        new Random(Arrays.hashCode(key.getBytes()) * 1_000_003L + version).nextInt(3 << 20);
    System.arraycopy(RANDOM_BYTES, offset, record, 0, length / 2);
    Arrays.fill(record, 0, RecordFormat.HEADER_BYTES, (byte) 0);
    RecordFormat.setState(record, version, 0, false);
    RecordFormat.setLastMutation(record, 1, version);
    return record;
  }
}
