package io.lineal.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits CSV into rows of cells, in bounded memory. */
final class CellReader {
  /** Base64 takes four characters for three bytes, and a row has a key beside its fields. */
  private static final int MAX_ROW_LENGTH = 2 * Limits.MAX_RECORD_BYTES;

  private static final CsvFactory CSV =
      CsvFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_ROW_LENGTH).build())
          .build();

  private final CsvParser parser;
  private long lineNumber;

  CellReader(Reader input, CsvDialect dialect) throws IOException {
    CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(dialect.delimiter());
    parser = CSV.createParser(input);
    // Unlike configure, this reaches the parser's decoder.
    int trimMask = CsvParser.Feature.TRIM_SPACES.getMask();
    parser.overrideFormatFeatures(dialect.padded() ? trimMask : 0, trimMask);
    parser.setSchema(
        dialect.quotes() == CsvDialect.Quotes.LITERAL ? schema.withoutQuoteChar() : schema);
  }

  /** Returns the cells of the next row that is not blank, or null at the end. */
  @Nullable List<String> readCells() throws IOException {
    try {
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        List<String> cells = readRow();
        if (!cells.stream().allMatch(String::isBlank)) {
          return cells;
        }
      }
      return null;
    } catch (JsonProcessingException e) {
      throw new IOException(
          "line "
              + lineNumber
              + ": a quote is unbalanced or misplaced, or a cell is too long; if quotes are part of the values, pass --quotes literal",
          e);
    }
  }

  /** Returns the line on which the last row starts. */
  long getLineNumber() {
    return lineNumber;
  }

  private List<String> readRow() throws IOException {
    lineNumber = parser.currentLocation().getLineNr();
    List<String> cells = new ArrayList<>();
    long rowLength = 0;
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      String cell = parser.getText();
      rowLength += cell.length() + 1;
      if (rowLength > MAX_ROW_LENGTH) {
        throw new IOException(
            "line " + lineNumber + ": the row is longer than " + MAX_ROW_LENGTH + " characters");
      }
      cells.add(cell);
    }
    return cells;
  }
}
