package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.transfer.CsvDialect.Quotes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BulkImporterTest implements BulkImporter.Listener {
  private final InMemoryClient client = new InMemoryClient();
  private final Map<Long, String> rejections = new TreeMap<>();
  private final Map<Long, String> warnings = new TreeMap<>();
  private List<Integer> formerSites = List.of();

  @Override
  public void onRejectedRow(long lineNumber, String cause) {
    rejections.put(lineNumber, cause);
  }

  @Override
  public void onWarning(long lineNumber, String message) {
    warnings.put(lineNumber, message);
  }

  @Override
  public void onProgress(BulkImporter.Progress progress) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,master_site,name,age\nu1,east,Zoë,1.50\n",
        "\uFEFFKEY, Master Site ,name,age\r\n\r\n,,,\r\n\"u1\",EAST,\"Zoë\",1.50",
        "\"key\";master_site;name;age\nu1;east;Zoë;1.50\n",
        "name\tkey\tmaster_site\tage\nZoë\tu1\teast\t1.50\n",
        "key,master_site,name,age,\nu1,east,Zoë,1.50,\n",
        "key, master_site, name, age\nu1, east, \"Zoë\", 1.50\n",
        "\"key\", \"master_site\", \"name\", \"age\", \"note\"\nu1  , east, Zoë , 1.50, \n",
        "\uFEFFsep=:\r\nkey:master_site:name:age\r\nu1:east:Zoë:1.50\r\n",
        "key|master_site|name|age\nu1|east|Zoë|1.50\n",
        "\uFEFF[{\"key\":\"u1\",\"master_site\":\"east\",\"name\":\"Zoë\",\"age\":1.50}]",
        "{\r\n \"key\": \"u1\",\r\n \"master_site\": \"east\", \"name\": \"Zoë\", \"age\": 1.50\r\n}\r\n",
        "{\"key\":\"u1\",\"master_site\":\"east\",\"name\":\"Zoë\",\"age\":1.50,\"note\":null}\n",
        "\uFEFF\r\n{\"Key\":\"u1\",\"version\":9,\"master_site\":\"east\",\"fields\":{\"name\":\"Zo\\u00eb\",\"age\":\"1.50\"}}\r\n\r\n"
      })
  void variantsOfOneRowReadTheSame(String text) throws IOException {
    assertThat(importText(text, 1).importedCount()).isEqualTo(1);
    assertThat(client.get("u1").toMap()).isEqualTo(Map.of("name", "Zoë", "age", "1.50"));
    assertThat(client.get("u1").getMasterSite()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2030-01-31T12:00:00Z",
        "2030-01-31 12:00:00z",
        "2030-01-31T12:00:00.000+00:00",
        "2030-01-31T17:30:00+0530",
        "2030-01-31 13:00:00+01",
        "2030-01-31 04:00:00 -0800"
      })
  void variantsOfAnExpiryTimeReadTheSame(String time) throws IOException {
    assertThat(readExpiringRow(time))
        .extracting(Row::expiryTime)
        .isEqualTo(Instant.parse("2030-01-31T12:00:00Z"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2030-01-31 12:00:00", "2030-02-31T12:00:00Z", "01/02/2030 12:00Z"})
  void ambiguousOrImpossibleExpiryTimeIsRejected(String time) {
    assertThatThrownBy(() -> readExpiringRow(time)).hasMessageContaining("a time with a zone");
  }

  private @Nullable Row readExpiringRow(String time) throws IOException {
    return openCsv(("key,lineal_expires_at\nu1," + time).getBytes(UTF_8), Quotes.AUTO).readRow();
  }

  @Test
  void liveAndDeletedRecordsAreKept() throws IOException {
    client.replace("live", Map.of("name", "new"));
    client.replace("deleted", Map.of("name", "new"));
    client.delete("deleted");
    assertThat(importText("key,name\nlive,old\ndeleted,old\nfresh,old\n", 1))
        .isEqualTo(new BulkImporter.Progress(1, 2, 0, 5));
    assertThat(client.get("live").getString("name")).isEqualTo("new");
    assertThat(client.get("deleted").isPresent()).isFalse();
  }

  @Test
  void invalidJsonRowsAreReportedWithoutTheirValues() throws IOException {
    String text =
        """
        {"key":"a","password":secret}

        {"password":"secret"}
        {"key":["secret"]}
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

    assertThatThrownBy(() -> importText("key:name\na:b\n", 1))
        .hasMessageContainingAll("line 1", "--delimiter");
    assertThatThrownBy(() -> importText("key,name\na,b\nc,\"open\n", 1))
        .hasMessageContainingAll("line 3", "quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", ","})
  void strayQuotesThatJoinRowsStopImportBeforeAnyWrite(String delimiter) throws IOException {
    String text =
        "key,nick,bio\nt1,\"Ace\",x\nt2,\"Big Al,pizza\nt3,Bob,plain\nt4,6ft 2\",tall\nt5,Dee,ok\n"
            .replace(",", delimiter);

    assertThatThrownBy(() -> importText(text, 1))
        .hasMessageContainingAll("line 3", "column 2", "--quotes");

    assertThat(importRows(openCsv(text.getBytes(UTF_8), Quotes.LITERAL), 1).importedCount())
        .isEqualTo(5);
    assertThat(client.get("t1").getString("nick")).isEqualTo("\"Ace\"");
    assertThat(client.get("t4").getString("nick")).isEqualTo("6ft 2\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"Ace\"\nb\tGrace", "\"Ace, Jr.\"\nb\tAl \"the Pal\" Smith"})
  void quotesThatMayBeValuesOfTsvStopImportBeforeAnyWrite(String rows) throws IOException {
    String text = "key\tnick\nfirst\tAda\na\t" + rows + "\n";

    assertThatThrownBy(() -> importText(text, 1)).hasMessageContainingAll("column 2", "--quotes");

    assertThat(importRows(openCsv(text.getBytes(UTF_8), Quotes.LITERAL), 1).importedCount())
        .isEqualTo(3);
    assertThat(client.get("a").getString("nick")).startsWith("\"Ace");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key\tnick\tbio\na\t\"Ace, Jr.\"\t\"6ft 2\"\"\"\n",
        "\"key\"\t\"nick\"\t\"bio\"\n\"a\"\t\"Ace, Jr.\"\t\"6ft 2\"\"\"\n"
      })
  void tsvFromAWriterThatQuotesCellsIsRead(String text) throws IOException {
    importText(text, 1);

    assertThat(client.get("a").toMap()).isEqualTo(Map.of("nick", "Ace, Jr.", "bio", "6ft 2\""));
  }

  @Test
  void rowOfTotalsIsImportedWithAWarning() throws IOException {
    assertThat(importText("key,logins\ntotally,1\nb,2\nGrand Total,3\n", 1).importedCount())
        .isEqualTo(3);
    assertThat(warnings).containsOnlyKeys(4L);
  }

  @Test
  void rowWhoseReplyWasLostIsSkippedOnlyIfAnotherRecordHasItsKey() throws IOException {
    client.replace("existing", Map.of("name", "client"));
    client.loseNextReplies(2);

    assertThat(importText("key,name\nnew,row\nexisting,row\n", 1))
        .isEqualTo(new BulkImporter.Progress(1, 1, 0, 4));
  }

  @Test
  void strayQuotesStopImportOfAFileWithAnEncodingColumn() {
    assertThatThrownBy(() -> importText("key,lineal_encoding,bio\na,text,\"one\nb,text,two\"\n", 1))
        .hasMessageContainingAll("line 2", "--quotes");
  }

  @Test
  void lateStopNamesTheFirstRowThatHasLostItsQuotes() {
    String text = "key\tnick\na\t\"Ace, Jr.\"\n" + "\n".repeat(70_000) + "b\t\"Ada\"\n";

    assertThatThrownBy(() -> importText(text, 1))
        .hasMessageContainingAll("line 70003", "line 2:", "--overwrite");
  }

  @Test
  void strayQuotesLateInTheFileStopImportUnlessQuotesAreSaidToEnclose() throws IOException {
    String text = "key,bio\n" + "\n".repeat(70_000) + "a,\"one\nb,two\"\n";

    assertThatThrownBy(() -> importText(text, 1)).hasMessageContainingAll("line 70002", "--quotes");

    importRows(openCsv(text.getBytes(UTF_8), Quotes.ENCLOSE), 1);
    assertThat(client.get("a").getString("bio")).isEqualTo("one\nb,two");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,name\nvalid,a\nb ,b\n",
        "key,name\nvalid,a\n\u00A0b,b\n",
        "key,name\nvalid,a\n\uFEFFb,b\n",
        "key,name\nvalid,a\nkey,name\n",
        "key, name,age\nvalid,a,1\nb, b,2\n",
        "sep=;\nkey;name\n b;b\nvalid;a\n",
        "{\"key\":\"valid\"}\n\n{\"key\":\"b \"}\n",
        "[\n{\"key\":\"valid\"},\n{\"key\":\"\\tb\"}]"
      })
  void straySpacesAndRepeatedHeadersAreReported(String text) throws IOException {
    assertThat(importText(text, 1).importedCount()).isOne();
    assertThat(rejections).containsOnlyKeys(3L);
  }

  @Test
  void nestedValuesAreStoredAsCompactJson() throws IOException {
    importText("{\"key\": \"a\", \"tags\": [\"x\", 1.50, null], \"home\": {\"city\": {}}}", 1);

    assertThat(client.get("a").toMap())
        .isEqualTo(Map.of("tags", "[\"x\",1.50,null]", "home", "{\"city\":{}}"));
  }

  @Test
  void truncatedArrayStopsImportAndResumesAtTheLineOfItsLastRow() throws IOException {
    assertThatThrownBy(() -> importText("[{\"key\":\"a\"},\n{\"key\":\"b\"}", 1))
        .hasMessageContainingAll("line 2", "truncated");

    assertThat(importText("[{\"key\":\"a\"}, 7, {\"key\":\"c\"}]", 1))
        .isEqualTo(new BulkImporter.Progress(1, 1, 1, 1));
  }

  @Test
  void otherEncodingsAreReadOrNamed() throws IOException {
    String text = "key\tname\na\tAda\nb\tZoë\n";

    assertThatThrownBy(() -> importRows(openCsv(text.getBytes(ISO_8859_1), Quotes.AUTO), 1))
        .hasMessageContainingAll("line 3", "not UTF-8");
    assertThatThrownBy(() -> openCsv(text.getBytes(UTF_16LE), Quotes.AUTO))
        .hasMessageContaining("UTF-16");
    assertThatThrownBy(
            () -> JsonLinesReader.open(new ByteArrayInputStream("{}".getBytes(UTF_16)), Row.KEY))
        .hasMessageContaining("UTF-16");
    importRows(openCsv(text.getBytes(UTF_16), Quotes.AUTO), 1);
    assertThat(client.get("b").getString("name")).isEqualTo("Zoë");
  }

  @Test
  void rowsBeforeStartLineAreIgnored() throws IOException {
    assertThat(importText("key,name\na,1\ninvalid\nb,2\n", 4))
        .isEqualTo(new BulkImporter.Progress(1, 0, 0, 5));
    assertThat(client.get("a").isPresent()).isFalse();
  }

  /** A removed site has no name any more, and one that was taken over still has. */
  @ParameterizedTest
  @CsvSource({"north, 2", "east, 1"})
  void rowsOfAFormerSiteGetTheDefaultSiteAndOneWarning(String name, int site) throws IOException {
    formerSites = List.of(site);

    BulkImporter.Progress progress =
        importText("key,master_site,name\na," + name + ",1\nb," + name + ",2\n", 1);

    assertThat(progress.importedCount()).isEqualTo(2);
    assertThat(client.get("b").getMasterSite()).isZero();
    assertThat(warnings).containsOnlyKeys(2L);
  }

  @Test
  void refusedWriteIsRetried() throws IOException {
    client.refuseNextWrites(2);
    assertThat(importText("key,name\na,1\n", 1).importedCount()).isEqualTo(1);
  }

  /** Each round of retries admits half of the rows, so some rows need more than seven attempts. */
  @Test
  void overloadedClusterThatAcceptsSomeWritesDoesNotStopImport() throws IOException {
    client.refuseBeforeEachWrite(1);
    String rows = IntStream.range(0, 256).mapToObj(row -> row + ",a\n").collect(joining());

    assertThat(importText("key,name\n" + rows, 1).importedCount()).isEqualTo(256);
  }

  @Test
  void persistentRefusalStopsImportAtItsLine() {
    client.refuseNextWrites(Integer.MAX_VALUE);
    assertThatThrownBy(() -> importText("key,name\na,1\nb,2\n", 1))
        .hasMessageContainingAll("line 2", "overloaded");
  }

  private BulkImporter.Progress importText(String text, long startLine) throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(text.getBytes(UTF_8));
    return importRows(
        text.contains("{")
            ? JsonLinesReader.open(input, Row.KEY)
            : CsvReader.open(input, Row.KEY, null, Quotes.AUTO),
        startLine);
  }

  private static CsvReader openCsv(byte[] bytes, Quotes quotes) throws IOException {
    return CsvReader.open(new ByteArrayInputStream(bytes), Row.KEY, null, quotes);
  }

  private BulkImporter.Progress importRows(RowReader reader, long startLine) throws IOException {
    BulkImporter importer =
        new BulkImporter(
            client,
            new BulkImporter.Settings(0, startLine, 100, /* overwrite= */ false, formerSites),
            this);
    importer.importRows(reader);
    return importer.getProgress();
  }
}
