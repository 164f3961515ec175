package io.lineal.protocol;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Encodes fields given in any order. The last change to a name wins. Arguments are copied. */
public final class FieldsBuilder {
  private final Map<byte[], byte @Nullable []> fields = new TreeMap<>(Arrays::compareUnsigned);

  public FieldsBuilder set(byte[] name, byte[] value) {
    return putField(name, value.clone());
  }

  public FieldsBuilder remove(byte[] name) {
    return putField(name, null);
  }

  private FieldsBuilder putField(byte[] name, byte @Nullable [] value) {
    FieldsFormat.checkNameLength(name.length);
    fields.put(name.clone(), value);
    return this;
  }

  /**
   * Returns the {@link FieldsFormat} encoding.
   *
   * @throws RecordTooLargeException if the fields exceed a limit
   */
  public byte[] build() {
    int nameBytes = 0;
    long valueBytes = 0;
    for (Map.Entry<byte[], byte @Nullable []> field : fields.entrySet()) {
      byte[] value = field.getValue();
      nameBytes += field.getKey().length;
      valueBytes += value == null ? 0 : value.length;
    }
    long length = FieldsWriter.computeLength(fields.size(), nameBytes + valueBytes);
    FieldsFormat.checkLimits(fields.size(), length);
    byte[] encoding = new byte[(int) length];
    FieldsWriter writer = new FieldsWriter(encoding, 0, fields.size(), nameBytes);
    for (Map.Entry<byte[], byte @Nullable []> field : fields.entrySet()) {
      writer.add(field.getKey(), field.getValue());
    }
    return encoding;
  }
}
