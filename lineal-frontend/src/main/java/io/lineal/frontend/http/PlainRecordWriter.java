package io.lineal.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.FieldCursor;
import org.jspecify.annotations.Nullable;

/**
 * Writes the object of {@link RecordJson#writeRecord} without a JSON generator, for a record that
 * has only {@link PlainText} (journal/frontend-read-path.md).
 */
final class PlainRecordWriter {
  /** Four quotes, a colon and a comma. */
  private static final int FIELD_SYNTAX_BYTES = 6;

  private static final byte[] SUFFIX = "}}\n".getBytes(UTF_8);

  private PlainRecordWriter() {}

  /**
   * Returns null if {@code record} has no field, an expiry time, aliases, or a byte that is not
   * plain text.
   */
  static byte @Nullable [] tryEncodeRecord(VersionedRecord record, String masterSite) {
    byte[] key = record.getKey().getBytes();
    int fieldsLength = computeFieldsLength(record);
    if (fieldsLength <= 0
        || record.getExpiryTime() != null
        || !record.getAliases().isEmpty()
        || !PlainText.isPlain(key)
        || !PlainText.isPlain(masterSite.getBytes(UTF_8))) {
      return null;
    }
    byte[] prefix =
        ("{\"key\":\""
                + new String(key, UTF_8)
                + "\",\"version\":"
                + record.getVersion()
                + ",\"master_site\":\""
                + masterSite
                + "\",\"fields\":")
            .getBytes(UTF_8);
    byte[] json = new byte[prefix.length + fieldsLength + SUFFIX.length];
    System.arraycopy(prefix, 0, json, 0, prefix.length);
    int index = prefix.length;
    for (FieldCursor field = record.createCursor(); field.next(); ) {
      json[index] = (byte) (index == prefix.length ? '{' : ',');
      index =
          putString(
              json, index + 1, field.getArray(), field.getNameOffset(), field.getNameLength());
      json[index] = ':';
      index =
          putString(
              json, index + 1, field.getArray(), field.getValueOffset(), field.getValueLength());
    }
    System.arraycopy(SUFFIX, 0, json, index, SUFFIX.length);
    return json;
  }

  /** Returns -1 unless all names and values are plain text. */
  private static int computeFieldsLength(VersionedRecord record) {
    int length = 0;
    int valueBytes = 0;
    FieldCursor field = record.createCursor();
    while (field.next()) {
      if (!PlainText.isPlain(field.getArray(), field.getNameOffset(), field.getNameLength())) {
        return -1;
      }
      length += field.getNameLength() + FIELD_SYNTAX_BYTES;
      valueBytes += field.getValueLength();
    }
    // The values are contiguous, and the cursor is now at their end.
    return PlainText.isPlain(field.getArray(), field.getValueOffset() - valueBytes, valueBytes)
        ? length + valueBytes
        : -1;
  }

  /** Returns the index after the closing quote. */
  private static int putString(byte[] json, int index, byte[] text, int offset, int length) {
    json[index] = '"';
    System.arraycopy(text, offset, json, index + 1, length);
    json[index + length + 1] = '"';
    return index + length + 2;
  }
}
