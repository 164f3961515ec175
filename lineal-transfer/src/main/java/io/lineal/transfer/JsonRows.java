package io.lineal.transfer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts a JSON object to a row. It is either flat, or has the fields in an object named {@code
 * fields}. Numbers and booleans keep their spelling, null is an absent field, and an object or an
 * array is stored as JSON without whitespace.
 */
final class JsonRows {
  static final String FIELDS = "fields";
  static final String VERSION = "version";

  /** An escape sequence takes six characters for one. */
  static final int MAX_ROW_LENGTH = 7 * Limits.MAX_RECORD_BYTES;

  static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_ROW_LENGTH).build())
          .build();

  /**
   * The fields, the key, the version, the master site, the encoding, the expiry time and the
   * aliases.
   */
  private static final int MAX_MEMBER_COUNT = Limits.MAX_FIELD_COUNT + 6;

  private JsonRows() {}

  /** Throws {@link IllegalArgumentException} unless {@code text} is one valid object. */
  static Row parseRow(String text, String keyColumn) throws IOException {
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("expected a JSON object");
      }
      Row row = parseObject(parser, keyColumn);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException(
            "text follows the JSON object; expected one object per line, and LF or CRLF after it");
      }
      return row;
    } catch (JsonProcessingException e) {
      // Jackson's message quotes the input, which may be a field value.
      String column =
          e.getLocation() == null ? "" : " near column " + e.getLocation().getColumnNr();
      throw new IllegalArgumentException(
          "invalid JSON" + column + "; expected one object per line", e);
    }
  }

  /** Parses the value of {@link Row#ALIASES}, which is JSON in CSV too. */
  static List<String> parseAliases(String text) {
    String message = Row.ALIASES + " is invalid; expected a JSON array of strings";
    List<String> aliases = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(text)) {
      boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
      while (isArray && parser.nextToken() == JsonToken.VALUE_STRING) {
        aliases.add(parser.getText());
      }
      if (!parser.hasToken(JsonToken.END_ARRAY) || parser.nextToken() != null) {
        throw new IllegalArgumentException(message);
      }
      return aliases;
    } catch (IOException e) {
      throw new IllegalArgumentException(message, e);
    }
  }

  /** Returns the value at the parser's token, and leaves the parser at its last token. */
  static String copyValue(JsonParser parser) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(text)) {
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (text.getBuffer().length() > MAX_ROW_LENGTH) {
          throw new JsonParseException(parser, "the value is too long");
        }
      } while (depth > 0 && parser.nextToken() != null);
    }
    return text.toString();
  }

  private static Row parseObject(JsonParser parser, String keyColumn) throws IOException {
    Map<String, String> columns = new LinkedHashMap<>();
    Map<String, String> nestedFields = null;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      if (token.isStructStart() && Row.isSameColumn(name, keyColumn)) {
        throw new IllegalArgumentException(
            "'" + name + "' is an object or array; expected a string or number");
      }
      if (token == JsonToken.START_OBJECT
          && name.equalsIgnoreCase(FIELDS)
          && nestedFields == null) {
        nestedFields = parseFields(parser);
      } else {
        addMember(parser, name, columns);
      }
    }
    Row row = Row.fromColumns(columns, keyColumn);
    // An export has a version beside its fields, and means every character of its keys.
    boolean isExported = nestedFields != null && columns.containsKey(VERSION);
    if (!isExported
        && columns.keySet().stream().noneMatch(name -> Row.isSameColumn(name, Row.ENCODING))) {
      row.checkKeyIsTrimmed();
    }
    if (nestedFields == null) {
      return row;
    }
    for (String name : row.fields().keySet()) {
      if (!name.equalsIgnoreCase(VERSION)) {
        throw new IllegalArgumentException("'" + name + "' is outside the 'fields' object");
      }
    }
    return row.withFields(nestedFields);
  }

  private static Map<String, String> parseFields(JsonParser parser) throws IOException {
    Map<String, String> fields = new LinkedHashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      addMember(parser, name, fields);
    }
    return fields;
  }

  private static void addMember(JsonParser parser, String name, Map<String, String> target)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (token != JsonToken.VALUE_NULL
        && target.put(name, token.isScalarValue() ? parser.getText() : copyValue(parser)) != null) {
      throw new IllegalArgumentException("'" + name + "' occurs more than once");
    }
    if (target.size() > MAX_MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "the row has more than " + Limits.MAX_FIELD_COUNT + " fields");
    }
  }
}
