package io.lineal.transfer;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.alias.AliasChange;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A record as text, independent of the file format.
 *
 * @param masterSite a site name, or null if the row names none
 * @param aliases always text, whatever the {@code encoding}
 */
public record Row(
    String key,
    Map<String, String> fields,
    @Nullable String masterSite,
    RowEncoding encoding,
    @Nullable Instant expiryTime,
    List<String> aliases) {
  /** ISO 8601, with an offset such as Z, +01, +0100 or +01:00, as SQL databases export it. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[ ][XXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  public static final String KEY = "key";
  static final String MASTER_SITE = "master_site";
  static final String ENCODING = "lineal_encoding";
  static final String EXPIRY_TIME = "lineal_expires_at";
  static final String ALIASES = "lineal_aliases";

  public static Row fromRecord(
      VersionedRecord record, List<String> siteNames, RowEncoding encoding) {
    Map<String, String> fields = new LinkedHashMap<>();
    for (FieldCursor field = record.createCursor(); field.next(); ) {
      fields.put(
          encoding.getNameEncoding().encode(field.copyName()), encoding.encode(field.copyValue()));
    }
    return new Row(
        encoding.encode(record.getKey().getBytes()),
        fields,
        SiteNames.getName(siteNames, record.getMasterSite()),
        encoding,
        record.getExpiryTime(),
        record.getAliases());
  }

  /**
   * Takes the key, master site, encoding, expiry time and aliases from {@code columns}; the other
   * columns are fields.
   */
  static Row fromColumns(Map<String, String> columns, String keyColumn) {
    Map<String, String> fields = new LinkedHashMap<>(columns);
    String key = removeColumn(fields, keyColumn);
    String masterSite = removeColumn(fields, MASTER_SITE);
    String encoding = removeColumn(fields, ENCODING);
    String expiryTime = removeColumn(fields, EXPIRY_TIME);
    String aliases = removeColumn(fields, ALIASES);
    if (key == null) {
      throw new IllegalArgumentException("the row has no value for '" + keyColumn + "'");
    }
    return new Row(
        key,
        fields,
        masterSite,
        encoding == null ? RowEncoding.TEXT : RowEncoding.parse(encoding),
        expiryTime == null ? null : parseExpiryTime(expiryTime),
        aliases == null ? List.of() : JsonRows.parseAliases(aliases));
  }

  Row withFields(Map<String, String> newFields) {
    return new Row(key, newFields, masterSite, encoding, expiryTime, aliases);
  }

  Row withAliases(List<String> newAliases) {
    return new Row(key, fields, masterSite, encoding, expiryTime, newAliases);
  }

  /** Returns true if a column with {@code name} is no field. */
  static boolean isReservedColumn(String name, String keyColumn) {
    return Stream.of(keyColumn, MASTER_SITE, ENCODING, EXPIRY_TIME, ALIASES)
        .anyMatch(column -> isSameColumn(column, name));
  }

  private static Instant parseExpiryTime(String text) {
    try {
      return TIME_FORMAT.parse(text.strip().replaceFirst(" ", "T"), Instant::from);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          EXPIRY_TIME + " is invalid; expected a time with a zone, such as 2030-01-31T12:00:00Z",
          e);
    }
  }

  /** Returns the JSON object of this row, as {@link JsonLinesReader} reads it. */
  public Map<String, Object> toJson(long version) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put(KEY, key);
    json.put(JsonRows.VERSION, version);
    if (masterSite != null) {
      json.put(MASTER_SITE, masterSite);
    }
    if (encoding != RowEncoding.TEXT) {
      json.put(ENCODING, encoding.getLabel());
    }
    if (expiryTime != null) {
      json.put(EXPIRY_TIME, expiryTime.toString());
    }
    if (!aliases.isEmpty()) {
      json.put(ALIASES, aliases);
    }
    json.put(JsonRows.FIELDS, fields);
    return json;
  }

  /** Compares column names, so that "Master Site" is {@code master_site}. */
  static boolean isSameColumn(String first, String second) {
    return first.length() == second.length()
        && first.replace(' ', '_').equalsIgnoreCase(second.replace(' ', '_'));
  }

  /**
   * Refuses a key that starts or ends with an invisible character. It looks like the intended key,
   * but no read of that one would find the record.
   */
  void checkKeyIsTrimmed() {
    if (!isTrimmed(key)) {
      throw new IllegalArgumentException(
          "the key starts or ends with a space or another invisible character; remove it, or set "
              + ENCODING
              + " to text to keep it");
    }
  }

  static boolean isTrimmed(String text) {
    return text.isEmpty()
        || !(isInvisible(text.charAt(0)) || isInvisible(text.charAt(text.length() - 1)));
  }

  private static boolean isInvisible(char character) {
    return Character.isSpaceChar(character)
        || Character.isISOControl(character)
        || Character.getType(character) == Character.FORMAT;
  }

  Key decodeKey() {
    return Key.wrap(encoding.decode(key, "the key"));
  }

  /** Returns the fields of the row's write, which include its {@link AliasChange}. */
  byte[] encodeFields() {
    FieldsBuilder builder = new FieldsBuilder();
    fields.forEach(
        (name, value) ->
            builder.set(
                encoding.getNameEncoding().decode(name, "a field name"),
                encoding.decode(value, "a field value")));
    byte[] encoded = builder.build();
    return aliases.isEmpty() ? encoded : new AliasChange(aliases, List.of()).addTo(encoded);
  }

  private static @Nullable String removeColumn(Map<String, String> columns, String name) {
    List<String> matches = new ArrayList<>();
    for (String column : columns.keySet()) {
      if (isSameColumn(column, name)) {
        matches.add(column);
      }
    }
    if (matches.size() > 1) {
      throw new IllegalArgumentException("'" + name + "' occurs more than once: " + matches);
    }
    return matches.isEmpty() ? null : columns.remove(matches.getFirst());
  }
}
