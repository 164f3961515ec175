package io.lineal.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.alias.Aliases;
import io.lineal.protocol.alias.ReservedField;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One version of a record, present or not. Fields are decoded on demand. */
public final class VersionedRecord {
  private static final byte[] NO_FIELDS = new FieldsBuilder().build();

  private final Key key;
  private final int length;
  private final @Nullable ReadLevel level;
  private byte @Nullable [] encoding;

  /** Wraps a {@link RecordFormat} encoding, which the caller must not modify afterwards. */
  public VersionedRecord(Key key, byte[] encoding) {
    this(key, encoding, null);
  }

  /** Wraps the result of a read that was served at {@code level}. */
  public VersionedRecord(Key key, byte[] encoding, @Nullable ReadLevel level) {
    this(key, encoding, encoding.length, level);
  }

  VersionedRecord(Key key, byte[] buffer, int length, @Nullable ReadLevel level) {
    this.level = level;
    this.key = key;
    this.encoding = buffer;
    this.length = length;
  }

  /** Ends the loan of a borrowed record, whose buffer is about to be reused. */
  void release() {
    encoding = null;
  }

  public Key getKey() {
    return key;
  }

  /** Returns the version: 0 if the key never existed, the tombstone's if it was deleted. */
  public long getVersion() {
    return RecordFormat.getVersion(getEncoding(), 0);
  }

  /**
   * Returns the level at which the read was served. It is null for a record of a scan or a feed,
   * and if a node of 0.2.1 has served a read that named no level.
   */
  public @Nullable ReadLevel getLevel() {
    return level;
  }

  public int getMasterSite() {
    return RecordFormat.getMasterSite(getEncoding(), 0);
  }

  public boolean isPresent() {
    return RecordFormat.isPresent(getEncoding(), 0);
  }

  /** Returns when the record expires, or null if it is absent or has no expiry time. */
  public @Nullable Instant getExpiryTime() {
    long expiryMillis = RecordFormat.getExpiryMillis(getEncoding(), 0);
    return expiryMillis == RecordFormat.NO_EXPIRY ? null : Instant.ofEpochMilli(expiryMillis);
  }

  /** Returns the backing {@link RecordFormat} encoding, which the caller must not modify. */
  public byte[] getEncoding() {
    if (encoding == null) {
      throw new IllegalStateException("a borrowed record was used after its read completed");
    }
    return encoding;
  }

  /**
   * Returns the bytes of {@link #getEncoding} in use: all of them, unless the record is borrowed.
   */
  public int getEncodedLength() {
    return length;
  }

  /** Returns the record's aliases, sorted. A selection of fields has none. */
  public List<String> getAliases() {
    return Aliases.listAliases(getEncoding());
  }

  /** Returns a cursor over the fields in name order. Its array may not be {@link #getEncoding}. */
  public FieldCursor createCursor() {
    if (!isPresent()) {
      return new FieldCursor(NO_FIELDS, 0);
    }
    FieldCursor field = new FieldCursor(getEncoding(), RecordFormat.HEADER_BYTES);
    // The list is the first field, unless another name is empty or starts with a zero byte.
    if (!Aliases.hasList(getEncoding()) || (field.next() && ReservedField.ALIASES.isAt(field))) {
      return field;
    }
    return new FieldCursor(encodeFields(), 0);
  }

  /** Returns the fields without the aliases, in the form that {@link Write#replace} takes. */
  public byte[] encodeFields() {
    return isPresent()
        ? ReservedField.ALIASES.copyOtherFields(getEncoding(), RecordFormat.HEADER_BYTES).build()
        : NO_FIELDS.clone();
  }

  /** Returns a copy of the value of the field {@code name}, or null if there is no such field. */
  public byte @Nullable [] getBytes(byte[] name) {
    for (FieldCursor field = createCursor(); field.next(); ) {
      if (field.compareName(name, 0, name.length) == 0) {
        return field.copyValue();
      }
    }
    return null;
  }

  public byte @Nullable [] getBytes(String name) {
    return getBytes(Arguments.encodeFieldName(name));
  }

  /** Returns the value of the field {@code name} as UTF-8, or null if there is no such field. */
  public @Nullable String getString(String name) {
    byte[] value = getBytes(name);
    return value == null ? null : new String(value, UTF_8);
  }

  /** Returns the fields in name order, with names and values decoded as UTF-8. */
  public Map<String, String> toMap() {
    Map<String, String> fields = new LinkedHashMap<>();
    for (FieldCursor field = createCursor(); field.next(); ) {
      fields.put(new String(field.copyName(), UTF_8), new String(field.copyValue(), UTF_8));
    }
    return fields;
  }

  /** Returns the same version with only those of its fields that are in {@code names}. */
  public VersionedRecord selectFields(Collection<byte[]> names) {
    if (!isPresent()) {
      return this;
    }
    FieldsBuilder builder = new FieldsBuilder();
    for (byte[] name : names) {
      byte[] value = getBytes(name);
      if (value != null) {
        builder.set(name, value);
      } else if (ReservedField.ALIASES.hasName(name) && Aliases.hasList(getEncoding())) {
        Aliases.setList(builder, Aliases.getBase(getEncoding()), getAliases());
      }
    }
    byte[] selection = RecordFormat.withOnlyFields(getEncoding(), builder.build());
    long expiryMillis = RecordFormat.getExpiryMillis(getEncoding(), 0);
    return new VersionedRecord(key, RecordFormat.withExpiry(selection, expiryMillis), level);
  }

  /** Omits the fields, so that their values cannot reach a log. */
  @Override
  public String toString() {
    return key + (isPresent() ? " at version " : " absent at version ") + getVersion();
  }
}
