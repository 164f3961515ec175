package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Write;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.transfer.CsvDialect.Quotes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

final class RowFormatsTest {
  @Provide
  Arbitrary<byte[]> generateBytes() {
    return Arbitraries.oneOf(
        Arbitraries.bytes().array(byte[].class).ofMaxSize(20),
        Arbitraries.strings()
            .withChars("ab ,;#=+-@'\"\\{}:\r\n\t\0é\uFEFF")
            .ofMaxLength(12)
            .map(text -> text.getBytes(UTF_8)),
        Arbitraries.of("\uD83D\uDE00", "null").map(text -> text.getBytes(UTF_8)));
  }

  @Property(seed = "1")
  void jsonLinesRestoreAnyRecord(
      @ForAll("generateBytes") byte[] key,
      @ForAll("generateBytes") byte[] name,
      @ForAll("generateBytes") byte[] value)
      throws IOException {
    byte[] fields = new FieldsBuilder().set(name, value).build();
    assertRestored(
        new JsonLinesReader(exportRecord(key, fields, new JsonLinesFormatter()), Row.KEY),
        key,
        fields);
  }

  @Property(seed = "2")
  void csvRestoresAnyKeyAndValue(
      @ForAll("generateBytes") byte[] key, @ForAll("generateBytes") byte[] value)
      throws IOException {
    byte[] fields = new FieldsBuilder().set("name".getBytes(UTF_8), value).build();
    RowFormatter formatter = new CsvFormatter(List.of("name", "absent"), ',');
    assertRestored(
        CsvReader.open(exportRecord(key, fields, formatter), Row.KEY, ',', Quotes.AUTO),
        key,
        fields);
  }

  @Property(seed = "4")
  void noCsvCellStartsAFormula(
      @ForAll("generateBytes") byte[] key, @ForAll("generateBytes") byte[] value)
      throws IOException {
    byte[] fields = new FieldsBuilder().set("name".getBytes(UTF_8), value).build();
    InputStream file = exportRecord(key, fields, new CsvFormatter(List.of("name"), ','));
    Row row = Objects.requireNonNull(CsvReader.open(file, Row.KEY, ',', Quotes.AUTO).readRow());
    assertThat(List.of(row.key(), row.fields().getOrDefault("name", "")))
        .allSatisfy(cell -> assertThat(cell).doesNotContainPattern("^\\s*[=+@-]"));
  }

  @Example
  void rowWithoutAnEncodingKeepsItsApostrophes() throws IOException {
    InputStream file = prependText("key,name\n", "'a,'t Hart".getBytes(UTF_8));
    Row row = Objects.requireNonNull(CsvReader.open(file, Row.KEY, ',', Quotes.AUTO).readRow());
    assertThat(row.decodeKey()).isEqualTo(Key.of("'a"));
    assertThat(row.encodeFields())
        .isEqualTo(
            new FieldsBuilder().set("name".getBytes(UTF_8), "'t Hart".getBytes(UTF_8)).build());
  }

  @Property(seed = "3")
  void arbitraryInputEndsWithDeclaredErrorsOnly(@ForAll("generateBytes") byte[] bytes) {
    try {
      readAllRows(new JsonLinesReader(prependText("{\"key\":", bytes), Row.KEY));
      readAllRows(CsvReader.open(prependText("key,name\n", bytes), Row.KEY, ',', Quotes.AUTO));
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("line ");
    }
  }

  private static void readAllRows(RowReader reader) throws IOException {
    boolean ended = false;
    while (!ended) {
      try {
        ended = reader.readRow() == null;
      } catch (IllegalArgumentException e) {
        assertThat(reader.getLineNumber()).isPositive();
      }
    }
  }

  private static InputStream prependText(String text, byte[] bytes) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(text.getBytes(UTF_8));
    output.writeBytes(bytes);
    return new ByteArrayInputStream(output.toByteArray());
  }

  private static InputStream exportRecord(byte[] key, byte[] fields, RowFormatter formatter)
      throws IOException {
    Assume.that(key.length > 0);
    InMemoryClient client = new InMemoryClient();
    client.write(Key.wrap(key), Write.replace(fields).withMasterSite(1));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new BulkExporter(client, formatter, false, _ -> {}).exportToStream(output);
    return new ByteArrayInputStream(output.toByteArray());
  }

  private static void assertRestored(RowReader reader, byte[] key, byte[] fields)
      throws IOException {
    Row row = Objects.requireNonNull(reader.readRow());
    assertThat(row.decodeKey().getBytes()).isEqualTo(key);
    assertThat(row.encodeFields()).isEqualTo(fields);
    assertThat(row.masterSite()).isEqualTo("east");
    assertThat(reader.readRow()).isNull();
  }
}
