package io.lineal.check.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.nio.ByteBuffer;
import java.util.Map;

/** Versions of the key of {@link HistoryBuilder}. */
final class TestRecords {
  static final Key KEY = Key.of(HistoryBuilder.KEY);

  private TestRecords() {}

  static byte[] encodeRecord(long version, String value) {
    byte[] fields = new FieldsBuilder().set(new byte[] {'a'}, value.getBytes(UTF_8)).build();
    byte[] record = new byte[RecordFormat.HEADER_BYTES + fields.length];
    ByteBuffer.wrap(record).put(RecordFormat.HEADER_BYTES, fields);
    RecordFormat.setState(record, version, 0, true);
    return record;
  }

  static Map<Key, VersionedRecord> createStore(long version, String value) {
    return Map.of(KEY, new VersionedRecord(KEY, encodeRecord(version, value)));
  }
}
