package io.lineal.protocol.alias;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Utf8;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The syntax of an alias, the key of its {@link AliasEntry}, and a record's list of them (I1). */
public final class Aliases {
  public static final int MAX_BYTES = 512;

  /** The limit for one record, and for those that one write adds or removes. */
  public static final int MAX_COUNT = 16;

  private static final String ENTRY_PREFIX = "\0lineal:alias:";
  private static final byte[] ENTRY_PREFIX_BYTES = ENTRY_PREFIX.getBytes(UTF_8);

  /** I7: the key of the record that shows that a cluster has used aliases. It is no alias's. */
  public static final Key MARKER_KEY = Key.of(ENTRY_PREFIX);

  private Aliases() {}

  /** Returns {@code alias}, or throws {@link IllegalArgumentException} without quoting it. */
  public static String checkAlias(String alias) {
    Limits.checkRange(
        "the length of an alias in bytes", Utf8.encodeText(alias, "an alias").length, 1, MAX_BYTES);
    for (int index = 0; index < alias.length(); index++) {
      if (Character.isISOControl(alias.charAt(index))) {
        throw new IllegalArgumentException("an alias has a control character");
      }
    }
    if (alias.indexOf('\uFFFD') >= 0) {
      // Decoders put this character for any invalid bytes, so different inputs would collide.
      throw new IllegalArgumentException("an alias is not valid UTF-8, or has U+FFFD");
    }
    return alias;
  }

  public static Key createEntryKey(String alias) {
    return Key.of(ENTRY_PREFIX + checkAlias(alias));
  }

  public static boolean isEntryKey(Key key) {
    return isEntryKey(key.getBytes());
  }

  public static boolean isEntryKey(byte[] key) {
    int length = ENTRY_PREFIX_BYTES.length;
    return key.length >= length
        && key[0] == 0
        && Arrays.equals(key, 0, length, ENTRY_PREFIX_BYTES, 0, length);
  }

  /** Reverses {@link #createEntryKey}. */
  public static String getAlias(Key entryKey) {
    return entryKey.toString().substring(ENTRY_PREFIX.length());
  }

  /**
   * Returns true if a write of {@code fields} sets what only a node or a restore may set: an entry,
   * or a record's list.
   */
  public static boolean isReserved(Key key, byte[] fields) {
    return isEntryKey(key) || ReservedField.isAnyIn(fields, 0);
  }

  /** Throws {@link IllegalArgumentException} if a write {@link #isReserved}. */
  public static void checkNotReserved(Key key, byte[] fields) {
    if (isReserved(key, fields)) {
      throw new IllegalArgumentException(
          "the key or a field name starts with a zero byte and 'lineal:alias', and is reserved");
    }
  }

  /**
   * Returns true if the {@link RecordFormat} encoding {@code record} has a list, even an empty one.
   */
  public static boolean hasList(byte[] record) {
    return RecordFormat.isPresent(record, 0)
        && ReservedField.ALIASES.isIn(record, RecordFormat.HEADER_BYTES);
  }

  /** Returns the aliases that {@code record} lists, sorted. */
  public static List<String> listAliases(byte[] record) {
    List<String> lines = readLines(record);
    return lines.isEmpty() ? lines : lines.subList(1, lines.size());
  }

  /** Returns true if {@code record} lists the alias of {@code entryKey}. It decodes no text. */
  public static boolean listsAlias(byte[] record, Key entryKey) {
    FieldCursor list =
        RecordFormat.isPresent(record, 0)
            ? ReservedField.ALIASES.findField(record, RecordFormat.HEADER_BYTES)
            : null;
    if (list == null) {
      return false;
    }
    byte[] key = entryKey.getBytes();
    int aliasLength = key.length - ENTRY_PREFIX_BYTES.length;
    int listEnd = list.getValueOffset() + list.getValueLength();
    // The revision precedes the aliases, so each follows a line feed.
    for (int start = list.getValueOffset() + 1; start + aliasLength <= listEnd; start++) {
      int end = start + aliasLength;
      if (record[start - 1] == '\n'
          && (end == listEnd || record[end] == '\n')
          && Arrays.equals(record, start, end, key, ENTRY_PREFIX_BYTES.length, key.length)) {
        return true;
      }
    }
    return false;
  }

  /**
   * I2: returns a write condition that holds while the aliases of {@code record} are unchanged, and
   * never again: the revision of its list or, if it has none, its version.
   */
  public static long getBase(byte[] record) {
    List<String> lines = readLines(record);
    byte[] revision = lines.isEmpty() ? Bytes.EMPTY : lines.get(0).getBytes(UTF_8);
    return Counters.parseValue(revision, 0, revision.length)
        .orElse(RecordFormat.getVersion(record, 0));
  }

  private static List<String> readLines(byte[] record) {
    List<String> lines =
        RecordFormat.isPresent(record, 0)
            ? ReservedField.ALIASES.readLines(record, RecordFormat.HEADER_BYTES)
            : null;
    return lines == null ? List.of() : lines;
  }

  /** Sets the list in {@code fields}, and returns them. */
  public static FieldsBuilder setList(FieldsBuilder fields, long revision, List<String> aliases) {
    return ReservedField.ALIASES.setLines(
        fields, Stream.concat(Stream.of(Long.toString(revision)), aliases.stream()).toList());
  }

  /** Returns {@code record}, or a delta, with only the aliases that match {@code filter}. */
  public static byte[] selectAliases(byte[] record, Predicate<String> filter) {
    List<String> aliases = listAliases(record);
    if (aliases.stream().allMatch(filter)) {
      return record;
    }
    FieldsBuilder fields = ReservedField.ALIASES.copyOtherFields(record, RecordFormat.HEADER_BYTES);
    setList(fields, getBase(record), aliases.stream().filter(filter).toList());
    return RecordFormat.withExpiry(
        RecordFormat.withOnlyFields(record, fields.build()),
        RecordFormat.getExpiryMillis(record, 0));
  }

  /** Returns the number of fields of {@code record}, without its list. */
  public static int countUserFields(byte[] record) {
    return RecordFormat.isPresent(record, 0)
        ? FieldsFormat.getCount(record, RecordFormat.HEADER_BYTES) - (hasList(record) ? 1 : 0)
        : 0;
  }
}
