package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads an array of objects, or objects that span lines. A syntax error ends the input. */
final class JsonDocumentReader implements RowReader {
  private final JsonParser parser;
  private final String keyColumn;
  private long lineNumber = 1;

  JsonDocumentReader(InputStream input, String keyColumn) throws IOException {
    this.parser = JsonRows.JSON.createParser(TextInput.createReader(input, UTF_8));
    this.keyColumn = keyColumn;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    String text = readValue();
    if (text == null) {
      return null;
    }
    if (TextInput.isMalformed(text)) {
      throw new IllegalArgumentException("the object is not UTF-8");
    }
    return JsonRows.parseRow(text, keyColumn);
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  @Override
  public boolean mayShareLines() {
    return true;
  }

  private @Nullable String readValue() throws IOException {
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && parser.getParsingContext().getParent().inRoot())) {
        token = parser.nextToken();
      }
      if (token == null) {
        return null;
      }
      lineNumber = parser.currentTokenLocation().getLineNr();
      return JsonRows.copyValue(parser);
    } catch (JsonProcessingException e) {
      // Jackson's message quotes the input, which may be a field value.
      throw new IOException(
          "line "
              + parser.currentLocation().getLineNr()
              + ": invalid or truncated JSON, or too long an object, near column "
              + parser.currentLocation().getColumnNr(),
          e);
    }
  }
}
