package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.lineal.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object per line: either flat, or with the fields in an object named {@code
 * fields}. Numbers and booleans keep their spelling, and null is an absent field. Lines are split
 * before they are parsed, so that a syntax error affects one row only.
 */
public final class JsonLinesReader implements RowReader {
  static final String FIELDS = "fields";
  static final String VERSION = "version";

  /** An escape sequence takes six bytes for one. */
  static final int MAX_LINE_BYTES = 7 * Limits.MAX_RECORD_BYTES;

  /** The fields, the key, the version, the master site and the encoding. */
  private static final int MAX_MEMBER_COUNT = Limits.MAX_FIELD_COUNT + 4;

  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';
  private static final JsonFactory JSON = new JsonFactory();

  private final InputStream input;
  private final String keyColumn;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int position;
  private int limit;
  private long lineNumber;

  public JsonLinesReader(InputStream input, String keyColumn) {
    this.input = input;
    this.keyColumn = keyColumn;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    while (readLine()) {
      String text = decodeLine();
      if (!text.isBlank()) {
        return parseRow(text);
      }
    }
    return null;
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  /** Reads the next line into {@code line}, which stops growing once it is over the limit. */
  private boolean readLine() throws IOException {
    line.reset();
    lineNumber++;
    while (position < limit || fillBuffer()) {
      int start = position;
      position = findLineFeed();
      if (line.size() <= MAX_LINE_BYTES) {
        line.write(buffer, start, position - start);
      }
      if (position < limit) {
        position++;
        return true;
      }
    }
    return line.size() > 0;
  }

  /** Returns the index of the next line feed in {@code buffer}, or {@code limit}. */
  private int findLineFeed() {
    for (int index = position; index < limit; index++) {
      if (buffer[index] == '\n') {
        return index;
      }
    }
    return limit;
  }

  private boolean fillBuffer() throws IOException {
    position = 0;
    limit = input.read(buffer);
    return limit > 0;
  }

  private String decodeLine() {
    if (line.size() > MAX_LINE_BYTES) {
      throw new IllegalArgumentException("the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    // Decoding replaces malformed bytes, so only a line with that character needs the full check.
    String text = line.toString(UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0 && !Encoding.isUtf8(line.toByteArray())) {
      throw new IllegalArgumentException("the line is not UTF-8");
    }
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
  }

  private Row parseRow(String text) throws IOException {
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("expected one JSON object per line");
      }
      Row row = parseObject(parser);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("text follows the JSON object");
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

  private Row parseObject(JsonParser parser) throws IOException {
    Map<String, String> columns = new LinkedHashMap<>();
    Map<String, String> nestedFields = null;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.START_OBJECT
          && name.equalsIgnoreCase(FIELDS)
          && nestedFields == null) {
        nestedFields = parseFields(parser);
      } else {
        addScalar(parser, name, columns);
      }
    }
    Row row = Row.fromColumns(columns, keyColumn);
    if (nestedFields == null) {
      return row;
    }
    for (String name : row.fields().keySet()) {
      if (!name.equalsIgnoreCase(VERSION)) {
        throw new IllegalArgumentException("'" + name + "' is outside the 'fields' object");
      }
    }
    return new Row(row.key(), nestedFields, row.masterSite(), row.encoding());
  }

  private static Map<String, String> parseFields(JsonParser parser) throws IOException {
    Map<String, String> fields = new LinkedHashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      addScalar(parser, name, fields);
    }
    return fields;
  }

  private static void addScalar(JsonParser parser, String name, Map<String, String> target)
      throws IOException {
    if (!parser.currentToken().isScalarValue()) {
      throw new IllegalArgumentException(
          "'" + name + "' is an object or array; expected a string, number, boolean or null");
    }
    if (parser.currentToken() != JsonToken.VALUE_NULL
        && target.put(name, parser.getText()) != null) {
      throw new IllegalArgumentException("'" + name + "' occurs more than once");
    }
    if (target.size() > MAX_MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "the row has more than " + Limits.MAX_FIELD_COUNT + " fields");
    }
  }
}
