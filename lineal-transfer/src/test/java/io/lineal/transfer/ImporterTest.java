package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ImporterTest implements Importer.Listener {
  private final InMemoryClient client = new InMemoryClient();
  private final Map<Long, String> rejections = new TreeMap<>();

  @Override
  public void onRejectedRow(long lineNumber, String cause) {
    rejections.put(lineNumber, cause);
  }

  @Override
  public void onProgress(Importer.Progress progress) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,master_site,name,age\nu1,east,Zoë,1.50\n",
        "\uFEFFKEY, Master Site ,name,age\r\n\r\n,,,\r\n\"u1\",EAST,\"Zoë\",1.50",
        "\"key\";master_site;name;age\nu1;east;Zoë;1.50\n",
        "name\tkey\tmaster_site\tage\nZoë\tu1\teast\t1.50\n",
        "key,master_site,name,age,\nu1,east,Zoë,1.50,\n",
        "{\"key\":\"u1\",\"master_site\":\"east\",\"name\":\"Zoë\",\"age\":1.50,\"note\":null}\n",
        "\uFEFF\r\n{\"Key\":\"u1\",\"version\":9,\"master_site\":\"east\",\"fields\":{\"name\":\"Zo\\u00eb\",\"age\":\"1.50\"}}\r\n\r\n"
      })
  void variantsOfOneRowReadTheSame(String text) throws IOException {
    assertThat(importText(text, 1).importedCount()).isEqualTo(1);
    assertThat(client.get("u1").toMap()).isEqualTo(Map.of("name", "Zoë", "age", "1.50"));
    assertThat(client.get("u1").getMasterSite()).isEqualTo(1);
  }

  @Test
  void liveAndDeletedRecordsAreKept() throws IOException {
    client.replace("live", Map.of("name", "new"));
    client.replace("deleted", Map.of("name", "new"));
    client.delete("deleted");
    assertThat(importText("key,name\nlive,old\ndeleted,old\nfresh,old\n", 1))
        .isEqualTo(new Importer.Progress(1, 2, 0, 5));
    assertThat(client.get("live").getString("name")).isEqualTo("new");
    assertThat(client.get("deleted").isPresent()).isFalse();
  }

  @Test
  void invalidJsonRowsAreReportedWithoutTheirValues() throws IOException {
    String text =
        """
        {"key":"a","password":secret}

        {"password":"secret"}
        {"key":"b","tags":["secret"]}
        {"key":"c","master_site":"north"}
        {"key":"d","password":"secret\\ud800"}
        {"key":"e","name":"%s"}
        {"key":"valid"}
        """
            .formatted("x".repeat(JsonLinesReader.MAX_LINE_BYTES));
    assertThat(importText(text, 1).importedCount()).isEqualTo(1);
    assertThat(rejections).containsOnlyKeys(1L, 3L, 4L, 5L, 6L, 7L);
    assertThat(rejections.values()).noneMatch(cause -> cause.contains("secret"));
  }

  @Test
  void malformedUtf8IsRejectedButTheReplacementCharacterIsNot() throws IOException {
    byte[] latin1 = "{\"key\":\"Zoë\"}".getBytes(ISO_8859_1);
    assertThatThrownBy(new JsonLinesReader(new ByteArrayInputStream(latin1), Row.KEY)::readRow)
        .hasMessage("the line is not UTF-8");
    assertThat(importText("{\"key\":\"Zo\uFFFD\"}", 1).importedCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void csvLineNumbersCountBlankLinesAndQuotedLineBreaks(String terminator) throws IOException {
    String text = "key,name\na,\"two\nlines\"\n\nb,too,many\n,no key\nc,valid\n";
    assertThat(importText(text.replace("\n", terminator), 1).importedCount()).isEqualTo(2);
    assertThat(rejections).containsOnlyKeys(5L, 6L);
  }

  @Test
  void unreadableCsvStopsImport() {
    assertThatThrownBy(() -> importText("key, name\na, b\n", 1))
        .hasMessageContainingAll("line 1", "space");
    assertThatThrownBy(() -> importText("key|name\na|b\n", 1))
        .hasMessageContainingAll("line 1", "--delimiter");
    assertThatThrownBy(() -> importText("key,name\na,b\nc,\"open\n", 1))
        .hasMessageContainingAll("line 3", "quote");
  }

  @Test
  void rowsBeforeStartLineAreIgnored() throws IOException {
    assertThat(importText("key,name\na,1\ninvalid\nb,2\n", 4))
        .isEqualTo(new Importer.Progress(1, 0, 0, 5));
    assertThat(client.get("a").isPresent()).isFalse();
  }

  @Test
  void refusedWriteIsRetried() throws IOException {
    client.refuseNextWrites(2);
    assertThat(importText("key,name\na,1\n", 1).importedCount()).isEqualTo(1);
  }

  @Test
  void persistentRefusalStopsImportAtItsLine() {
    client.refuseNextWrites(Integer.MAX_VALUE);
    assertThatThrownBy(() -> importText("key,name\na,1\nb,2\n", 1))
        .hasMessageContainingAll("line 2", "overloaded");
  }

  private Importer.Progress importText(String text, long startLine) throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(text.getBytes(UTF_8));
    Importer importer = new Importer(client, new Importer.Settings(0, startLine, 100), this);
    importer.importRows(
        text.contains("{")
            ? new JsonLinesReader(input, Row.KEY)
            : CsvReader.createWithAnyDelimiter(input, Row.KEY));
    return importer.getProgress();
  }
}
