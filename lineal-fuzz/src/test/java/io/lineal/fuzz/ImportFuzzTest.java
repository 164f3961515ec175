package io.lineal.fuzz;

import static io.lineal.fuzz.Samples.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.transfer.CsvDialect.Quotes;
import io.lineal.transfer.CsvReader;
import io.lineal.transfer.JsonLinesReader;
import io.lineal.transfer.Row;
import io.lineal.transfer.RowReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ImportFuzzTest {
  private static final int BLOCK_BYTES = 1 << 16;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  @Test
  void jsonLinesAreReadOrRefused() {
    new Fuzzer(
            Stream.of(
                    "{\"key\":\"a\",\"n\":1.5e3,\"t\":true,\"s\":\"\\u00e9\",\"x\":null}\r\n\n",
                    "{\"key\":\"QQ==\",\"lineal_encoding\":\"base64\",\"fields\":{\"a\":\"=\"}}\n",
                    "\uFEFF{\"Key\":\"b\",\"master_site\":\"east\",\"version\":3,\"fields\":{}}")
                .map(Samples::encodeText)
                .toList())
        .runTarget(20_000, input -> readJsonLines(new ByteArrayInputStream(input)));
  }

  @Test
  void jsonArrayElementLargerThanTheHeapIsRefused() throws IOException {
    for (String[] parts :
        new String[][] {{"[{\"a\":\"", "x"}, {"[{\"a\":[", "1,"}, {"[{\"a\":", "["}}) {
      assertThat(
              readRows(JsonLinesReader.open(createStream(parts[0], parts[1], HEAP_BYTES), Row.KEY)))
          .isFalse();
    }
  }

  @Test
  void csvIsReadOrRefused() {
    new Fuzzer(
            Stream.of(
                    "key,name,note\r\na,Ada,\"one, \"\"two\"\"\nthree\"\r\n\r\nb,,é\r\n",
                    "\uFEFFKey,Master Site,lineal_encoding,a\nQQ==,east,base64,=\n")
                .map(Samples::encodeText)
                .toList())
        .runTarget(20_000, input -> readCsv(new ByteArrayInputStream(input)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "[", "\"a\":{", "1", "\\u00e9"})
  void jsonLineIsRefusedAtEachSize(String unit) {
    for (long byteCount : new long[] {6 << 20, HEAP_BYTES}) {
      assertThat(readJsonLines(createStream("{\"key\":\"a\",", unit, byteCount))).isFalse();
      assertThat(readJsonLines(createStream("{\"key\":\"", unit, byteCount))).isFalse();
    }
  }

  @Test
  void jsonLineOfManyShortMembersIsRefused() {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    line.writeBytes(encodeText("{"));
    for (int index = 0; index < 750_000; index++) {
      line.writeBytes(encodeText("\"" + Integer.toString(index, Character.MAX_RADIX) + "\":1,"));
    }
    line.writeBytes(encodeText("\"last\":1}"));
    assertThat(readJsonLines(new ByteArrayInputStream(line.toByteArray()))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", ",", "a,", "\"", "\"a\","})
  void csvRowLargerThanTheHeapIsRefused(String unit) {
    for (String prefix : new String[] {"key,", "key,a\nb,", "key,a\nb,\""}) {
      assertThat(readCsv(createStream(prefix, unit, HEAP_BYTES))).isFalse();
    }
  }

  private static InputStream createStream(String prefix, String unit, long byteCount) {
    byte[] block = encodeText(unit.repeat(BLOCK_BYTES / unit.length()));
    Stream<byte[]> blocks =
        Stream.concat(
            Stream.of(encodeText(prefix)),
            Stream.generate(() -> block).limit(byteCount / BLOCK_BYTES));
    return new SequenceInputStream(
        Collections.enumeration(blocks.map(ByteArrayInputStream::new).toList()));
  }

  private static boolean readJsonLines(InputStream input) {
    return readRows(new JsonLinesReader(input, Row.KEY));
  }

  private static boolean readCsv(InputStream input) {
    try {
      return readRows(CsvReader.open(input, Row.KEY, ',', Quotes.AUTO));
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns true if all rows are valid. Every row, valid or not, must advance the line number. */
  private static boolean readRows(RowReader reader) {
    boolean valid = true;
    for (long lineNumber = 0; ; lineNumber = reader.getLineNumber()) {
      try {
        if (reader.readRow() == null) {
          return valid;
        }
      } catch (IllegalArgumentException _) {
        valid = false;
      } catch (IOException _) {
        return false;
      }
      assertThat(reader.getLineNumber()).isGreaterThan(lineNumber);
    }
  }
}
