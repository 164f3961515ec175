package io.lineal.protocol.alias;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A field that no user can set. Its name starts with a zero byte, so the first directory entry
 * shows, without an allocation, that a record lacks it.
 */
public enum ReservedField {
  /** In a record: the revision of its list of aliases, and then those, sorted. */
  ALIASES("\0lineal:aliases"),
  /** The only field of an {@link AliasEntry}. */
  ALIAS_ENTRY("\0lineal:alias-entry"),
  /** In a write: its {@link AliasChange}. It is never stored. */
  ALIAS_CHANGE("\0lineal:alias-change");

  private static final String SEPARATOR = "\n";

  @SuppressWarnings("ImmutableEnumChecker") // No method modifies or returns the array.
  private final byte[] name;

  ReservedField(String name) {
    this.name = name.getBytes(UTF_8);
  }

  public byte[] copyName() {
    return name.clone();
  }

  public boolean hasName(byte[] otherName) {
    return Arrays.equals(name, otherName);
  }

  public boolean isAt(FieldCursor field) {
    return field.compareName(name, 0, name.length) == 0;
  }

  /**
   * Returns true if the fields at {@code offset} have this one. Malformed ones cause no failure.
   */
  public boolean isIn(byte[] bytes, int offset) {
    int nameOffset = offset + FieldsFormat.HEADER_BYTES + FieldsFormat.ENTRY_HEADER_BYTES;
    int count = nameOffset < bytes.length ? FieldsFormat.getCount(bytes, offset) : 0;
    for (; count > 0 && nameOffset < bytes.length; count--) {
      int nameLength = Bytes.getUnsignedShort(bytes, nameOffset - FieldsFormat.ENTRY_HEADER_BYTES);
      int endOffset = nameOffset + nameLength;
      if ((nameLength > 0 && bytes[nameOffset] != 0) || endOffset > bytes.length) {
        return false;
      }
      if (Arrays.equals(bytes, nameOffset, endOffset, name, 0, name.length)) {
        return true;
      }
      nameOffset = endOffset + FieldsFormat.ENTRY_HEADER_BYTES;
    }
    return false;
  }

  /** Returns true if the fields of a record, at {@code offset}, have a reserved one. */
  public static boolean isAnyIn(byte[] bytes, int offset) {
    return ALIASES.isIn(bytes, offset) || ALIAS_ENTRY.isIn(bytes, offset);
  }

  /** Returns the lines, which are none for a removal, or null if the fields lack this one. */
  public @Nullable List<String> readLines(byte[] bytes, int offset) {
    FieldCursor field = findField(bytes, offset);
    if (field == null) {
      return null;
    }
    return field.getValueLength() == 0
        ? List.of()
        : List.of(new String(field.copyValue(), UTF_8).split(SEPARATOR, -1));
  }

  /** Sets this field in {@code fields} to {@code lines}, and returns {@code fields}. */
  public FieldsBuilder setLines(FieldsBuilder fields, List<String> lines) {
    return fields.set(name, String.join(SEPARATOR, lines).getBytes(UTF_8));
  }

  /** Returns a builder with the other fields and removals at {@code offset}. */
  public FieldsBuilder copyOtherFields(byte[] bytes, int offset) {
    FieldsBuilder copy = new FieldsBuilder();
    for (FieldCursor field = new FieldCursor(bytes, offset); field.next(); ) {
      if (isAt(field)) {
        continue;
      }
      if (field.isRemoval()) {
        copy.remove(field.copyName());
      } else {
        copy.set(field.copyName(), field.copyValue());
      }
    }
    return copy;
  }

  @Nullable FieldCursor findField(byte[] bytes, int offset) {
    if (!isIn(bytes, offset)) {
      return null;
    }
    FieldCursor field = new FieldCursor(bytes, offset);
    while (field.next() && !isAt(field)) {
      // The loop ends at this field.
    }
    return field;
  }
}
