package io.lineal.protocol.alias;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Utf8;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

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
    if (alias.chars().anyMatch(character -> Character.isISOControl(character))) {
      throw new IllegalArgumentException("an alias has a control character");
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

  /** Returns true if the {@link RecordFormat} encoding {@code record} lists an alias. */
  public static boolean hasAliases(byte[] record) {
    return RecordFormat.isPresent(record, 0)
        && ReservedField.ALIASES.isIn(record, RecordFormat.HEADER_BYTES);
  }

  /** Returns the aliases that {@code record} lists, sorted. */
  public static List<String> listAliases(byte[] record) {
    List<String> aliases =
        RecordFormat.isPresent(record, 0)
            ? ReservedField.ALIASES.readLines(record, RecordFormat.HEADER_BYTES)
            : null;
    return aliases == null ? List.of() : aliases;
  }

  /** Returns {@code record}, or a delta, with only the aliases that match {@code filter}. */
  public static byte[] selectAliases(byte[] record, Predicate<String> filter) {
    if (!hasAliases(record)) {
      return record;
    }
    List<String> selection = listAliases(record).stream().filter(filter).toList();
    FieldsBuilder fields = ReservedField.ALIASES.copyOtherFields(record, RecordFormat.HEADER_BYTES);
    return RecordFormat.withExpiry(
        RecordFormat.withOnlyFields(
            record, ReservedField.ALIASES.setLines(fields, selection).build()),
        RecordFormat.getExpiryMillis(record, 0));
  }
}
