package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lineal.transfer.CsvDialect.Quotes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose rows would be stored with other contents than their authors meant. */
class CsvAmbiguityTest {
  private static final String FIRST_PART = "key,email,hash\nuser:1,ada@example.com,1\n";

  @ParameterizedTest
  @ValueSource(
      strings = {"key,hash,email", "Email,KEY,hash", "\uFEFFkey,email,name", "key,mail,phone"})
  void stopsAtAHeaderWithOtherColumns(String header) throws IOException {
    CsvReader reader = openCsv(FIRST_PART + header + "\n", Quotes.AUTO);
    assertThat(reader.readRow()).isNotNull();

    assertThatIOException()
        .isThrownBy(reader::readRow)
        .withMessageContainingAll("line 3", "header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Key,Email,Hash", "\uFEFFkey,email,hash"})
  void rejectsOnlyTheRowOfAnEquivalentHeader(String header) throws IOException {
    CsvReader reader = openCsv("key,email,hash\n" + header + "\nuser:2,b,2\n", Quotes.AUTO);

    assertThatIllegalArgumentException()
        .isThrownBy(reader::readRow)
        .withMessageContaining("repeats the header");
    assertThat(requireNonNull(reader.readRow()).key()).isEqualTo("user:2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"column:5,key,email", "email,email,1"})
  void readsARowWhoseValuesAreColumnNames(String row) throws IOException {
    assertThat(openCsv("key,email,hash\n" + row + "\n", Quotes.AUTO).readRow()).isNotNull();
  }

  @Test
  void readsAnExportedRecordThatLooksLikeAHeader() throws IOException {
    CsvReader reader =
        openCsv(
            "key,master_site,lineal_encoding,a,b\nkey,west,,b,a\nkey,master_site,lineal_encoding,b,a\n",
            Quotes.AUTO);

    assertThat(requireNonNull(reader.readRow()).fields()).isEqualTo(Map.of("a", "b", "b", "a"));
    assertThatIOException().isThrownBy(reader::readRow).withMessageContaining("line 3");
  }

  @Test
  void checksTheKeyOfARowWithAnEmptyEncodingCell() throws IOException {
    CsvReader reader =
        openCsv(
            "key,name,lineal_encoding\nuser:1 ,Ada,\nuser:2 ,Ada,text\nTotal,2,\n", Quotes.AUTO);

    assertThatIllegalArgumentException().isThrownBy(reader::readRow);
    assertThat(requireNonNull(reader.readRow()).key()).isEqualTo("user:2 ");
    assertThat(reader.findWarning(requireNonNull(reader.readRow()))).contains("totals");
  }

  @ParameterizedTest
  @EnumSource(Quotes.class)
  void stopsAtTheNullMarkerOfADumpBeforeAnyRow(Quotes quotes) {
    assertThatIOException()
        .isThrownBy(() -> openCsv("key\ttoken\nuser:1\ta\\\\b\nuser:2\t\\N\n", quotes))
        .withMessageContainingAll("line 3", "\\N");
  }

  @Test
  void stopsAtANullMarkerBeyondThePrefix() throws IOException {
    CsvReader reader = openCsv("key,token\na," + "x".repeat(70_000) + "\nb,\\N\n", Quotes.AUTO);
    assertThat(reader.readRow()).isNotNull();

    assertThatIOException().isThrownBy(reader::readRow).withMessageContaining("line 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"key,token\na,\"\\N\"\n", "key,token,lineal_encoding\na,\\N,text\n"})
  void readsANullMarkerThatIsMeantAsText(String text) throws IOException {
    assertThat(requireNonNull(openCsv(text, Quotes.AUTO).readRow()).fields())
        .isEqualTo(Map.of("token", "\\N"));
  }

  /** The first 64 KiB are checked in advance, and can end anywhere in a row. */
  @ParameterizedTest
  @ValueSource(strings = {"\\Name", "\"ab\"\"c\""})
  void readsACellAtTheEndOfThePrefix(String cell) throws IOException {
    for (int padding = 65_510; padding < 65_530; padding++) {
      CsvReader reader =
          openCsv("key\ta\n1\t" + "x".repeat(padding) + "\n2\t" + cell + "\n", Quotes.AUTO);

      assertThat(reader.readRow()).isNotNull();
      assertThat(requireNonNull(reader.readRow()).key()).isEqualTo("2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ada\032", "Ada\r\n\032", "\"Ada\"\032"})
  void dropsAFinalCtrlZ(String ending) throws IOException {
    CsvReader reader = openCsv("key,name\r\nuser:1," + ending, Quotes.AUTO);

    assertThat(requireNonNull(reader.readRow()).fields()).isEqualTo(Map.of("name", "Ada"));
    assertThat(reader.readRow()).isNull();
  }

  /** The value is longer than any buffer, so some reads end with a Ctrl-Z. */
  @ParameterizedTest
  @ValueSource(strings = {"%s\n", "\"%s\"", "%s\032"})
  void keepsEveryOtherCtrlZ(String ending) throws IOException {
    String value = "\032".repeat(100_000);
    CsvReader reader = openCsv("key,name\nuser:1," + ending.formatted(value), Quotes.AUTO);

    assertThat(requireNonNull(reader.readRow()).fields()).isEqualTo(Map.of("name", value));
  }

  @ParameterizedTest
  @ValueSource(strings = {"---,----", "------,----------"})
  void rejectsOnlyTheDashesUnderAHeader(String dashes) throws IOException {
    String part = "key,name\n" + dashes + "\nuser:1,Ada\n";
    CsvReader reader = openCsv(part + part, Quotes.AUTO);

    assertThatIllegalArgumentException()
        .isThrownBy(reader::readRow)
        .withMessageContaining("dashes");
    assertThat(requireNonNull(reader.readRow()).key()).isEqualTo("user:1");
    assertThatIllegalArgumentException()
        .isThrownBy(reader::readRow)
        .withMessageContaining("repeats");
    assertThatIllegalArgumentException()
        .isThrownBy(reader::readRow)
        .withMessageContaining("dashes");
    assertThat(requireNonNull(reader.readRow()).key()).isEqualTo("user:1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-,-", "---,", "---,Ada", "user:1,----", "\"---\",----", "a,b\n---,----"})
  void readsOtherRowsWithDashes(String rows) throws IOException {
    CsvReader reader = openCsv("key,name\n" + rows + "\n", Quotes.AUTO);

    for (String row : rows.lines().toList()) {
      assertThat(row).contains(requireNonNull(reader.readRow()).key());
    }
  }

  private static CsvReader openCsv(String text, Quotes quotes) throws IOException {
    return CsvReader.open(new ByteArrayInputStream(text.getBytes(UTF_8)), Row.KEY, null, quotes);
  }
}
