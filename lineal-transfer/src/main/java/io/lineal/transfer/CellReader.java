package io.lineal.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits CSV into rows of cells, in bounded memory. */
final class CellReader {
  /** Base64 takes four characters for three bytes, and a row has a key beside its fields. */
  private static final int MAX_ROW_LENGTH = 2 * Limits.MAX_RECORD_BYTES;

  private static final CsvFactory CSV = new ParserFactory();

  private final QuoteAwareParser parser;
  private final BitSet quotedCells = new BitSet();
  private long lineNumber;

  /** Jackson tells only a subclass whether a cell was enclosed in quotes. */
  private static final class QuoteAwareParser extends CsvParser {
    QuoteAwareParser(IOContext context, int parserFeatures, int csvFeatures, Reader input) {
      super(context, parserFeatures, csvFeatures, /* codec= */ null, input);
    }

    boolean isCellQuoted() {
      return _reader.isCurrentTokenQuoted();
    }
  }

  private static final class ParserFactory extends CsvFactory {
    private static final long serialVersionUID = 1;

    ParserFactory() {
      super(
          CsvFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(MAX_ROW_LENGTH).build()));
    }

    @Override
    protected CsvParser _createParser(Reader input, IOContext context) {
      return new QuoteAwareParser(context, _parserFeatures, _csvParserFeatures, input);
    }
  }

  CellReader(Reader input, CsvDialect dialect) throws IOException {
    CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(dialect.delimiter());
    parser = (QuoteAwareParser) CSV.createParser(input);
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
      throw new QuoteException(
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

  /** Returns true if the cell at {@code index} of the last row was enclosed in quotes. */
  boolean isQuoted(int index) {
    return quotedCells.get(index);
  }

  private List<String> readRow() throws IOException {
    lineNumber = parser.currentLocation().getLineNr();
    List<String> cells = new ArrayList<>();
    long rowLength = 0;
    quotedCells.clear();
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      String cell = parser.getText();
      rowLength += cell.length() + 1;
      if (rowLength > MAX_ROW_LENGTH) {
        throw new IOException(
            "line " + lineNumber + ": the row is longer than " + MAX_ROW_LENGTH + " characters");
      }
      quotedCells.set(cells.size(), parser.isCellQuoted());
      cells.add(cell);
    }
    return cells;
  }
}
