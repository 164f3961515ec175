package io.lineal.sdk;

import static io.lineal.sdk.JsonText.formatJson;
import static io.lineal.sdk.JsonText.parseJson;
import static io.lineal.sdk.SharedCluster.CLUSTER;
import static io.lineal.sdk.SharedCluster.PARTITION_COUNT;
import static io.lineal.sdk.SharedCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.cli.Lineal;
import io.lineal.client.FeedPosition;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The change feed without an SDK: {@code POST /v1/feed}, and {@code watch} into a pipe. */
@Timeout(300)
final class FeedApiTest {
  @AutoClose private final HttpClient http = createClient();
  private final String adminToken = SharedCluster.readAdminToken();

  FeedApiTest() throws IOException, GeneralSecurityException {}

  private static HttpClient createClient() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(SharedCluster.getTrustFile())) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(context).build();
  }

  @Test
  void partitionsAreDividedAgainWithoutALostOrRepeatedEvent() {
    String start = readBatch(adminToken, "start=current", "").path("position").asText();
    List<String> before = writeRecords("divided-before", 20, "x");
    List<JsonNode> events = new ArrayList<>();
    String halves = readParts(2, start, events);
    List<String> after = writeRecords("divided-after", 20, "x");

    String thirds = readParts(3, halves, events);
    readParts(1, thirds, events);

    assertThat(listKeys(events, "divided"))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(before.stream(), after.stream()).toList());
    assertThat(
            sendRequest(adminToken, "POST", "/v1/feed", createBody(halves + "," + thirds))
                .path("detail")
                .asText())
        .contains("two of its parts cover partition");
  }

  /** Returns the positions of {@code count} consumers, separated by commas. */
  private String readParts(int count, String position, List<JsonNode> events) {
    return String.join(
        ",",
        IntStream.rangeClosed(1, count)
            .mapToObj(
                part ->
                    readUntilCurrent(adminToken, "part=" + part + "/" + count, position, events)
                        .getLast())
            .toList());
  }

  @Test
  void backlogLargerThanOneResponseArrivesCompletely() {
    String start = readBatch(adminToken, "start=current", "").path("position").asText();
    List<String> keys = writeRecords("backlog", 24, "x".repeat(500_000));
    List<JsonNode> events = new ArrayList<>();

    List<String> positions = readUntilCurrent(adminToken, "", start, events);

    assertThat(positions).hasSizeGreaterThan(1);
    assertThat(listKeys(events, "backlog")).containsExactlyInAnyOrderElementsOf(keys);
    writeRecords("backlog", 24, "");
  }

  @Test
  void identitySeesOnlyItsKeysAndFieldsAlsoInPositions() throws Exception {
    String reader =
        addIdentity(
            "reader", "--rights", "read", "--key-prefixes", "visible", "--exclude-fields", "a");
    String writer = addIdentity("writer", "--rights", "write");
    List<String> visible = writeRecords("visible", 5, "secret");
    writeRecords("concealed", 12, "x".repeat(600_000));
    List<JsonNode> events = new ArrayList<>();

    List<String> positions = readUntilCurrent(reader, "", "", events);

    assertThat(listKeys(events, "")).containsExactlyInAnyOrderElementsOf(visible);
    assertThat(events)
        .extracting(event -> event.path("fields").toString())
        .containsOnly("{\"b\":\"public\"}");
    assertThat(
            positions.stream()
                .flatMap(position -> FeedPosition.parse(position).getPartitions().stream()))
        .extracting(bytes -> new String(bytes, ISO_8859_1))
        .anyMatch(text -> text.endsWith("\u00ff"))
        .noneMatch(text -> text.contains("concealed"));
    assertThat(getCode(writer, "", "")).isEqualTo("forbidden");
    waitForAuditLine("\"action\":\"feed\",\"allowed\":true,\"identity\":\"reader\"");
    waitForAuditLine("\"action\":\"feed\",\"allowed\":false,\"identity\":\"writer\"");
    writeRecords("concealed", 12, "");
  }

  private static void waitForAuditLine(String expected) {
    Path directory = SharedCluster.listNodes(0).getFirst().dataDirectory().resolve("audit");
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> {
              StringBuilder text = new StringBuilder();
              try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.jsonl")) {
                for (Path file : files) {
                  text.append(Files.readString(file));
                }
              }
              assertThat(text).contains(expected);
            });
  }

  @Test
  void idleRequestWaitsAndKeepsItsPosition() {
    String position =
        readUntilCurrent(adminToken, "start=current", "", new ArrayList<>()).getLast();
    // An earlier test's background writes may still advance the position.
    for (String previous = ""; !position.equals(previous); ) {
      previous = position;
      long startNanos = System.nanoTime();
      position = readBatch(adminToken, "wait_ms=300", previous).path("position").asText();

      assertThat(!position.equals(previous) || System.nanoTime() - startNanos >= 300_000_000)
          .isTrue();
    }
  }

  @Test
  void invalidRequestsAreRefused() {
    for (String query :
        List.of(
            "part=0/2",
            "part=3/2",
            "part=1/5",
            "part=1",
            "start=end",
            "wait_ms=2001",
            "position=a")) {
      assertThat(getCode(adminToken, query, "")).as(query).isEqualTo("invalid_parameter");
    }
    for (String body : List.of("[]", "{\"positon\":\"a\"}", "{\"position\":1}")) {
      assertThat(getCode(adminToken, "", body)).as(body).isEqualTo("invalid_body");
    }
    for (String position :
        List.of("", "AQID", FeedPosition.createEmpty(PARTITION_COUNT + 1).encode())) {
      assertThat(getCode(adminToken, "", formatJson(Map.of("position", position))))
          .isEqualTo("invalid_position");
    }
  }

  @Test
  void positionOfAnotherClusterIsGone() {
    List<byte[]> partitions =
        FeedPosition.parse(readBatch(adminToken, "start=current", "").path("position").asText())
            .getPartitions();
    partitions.forEach(bytes -> bytes[1] ^= 1); // A byte of the cluster's ID.

    assertThat(getCode(adminToken, "", createBody(new FeedPosition(partitions).encode())))
        .isEqualTo("position_lost");
  }

  @Test
  void watchIntoAPipeAdvancesOnlyWhenItsReaderSavesThePosition(@TempDir Path directory)
      throws Exception {
    Path positionFile = directory.resolve("position");
    String[] command = {"watch", "--until-current", "--position-file", positionFile.toString()};
    Files.writeString(
        positionFile, readBatch(adminToken, "start=current", "").path("position").asText());
    List<String> keys = writeRecords("piped", 10, "x");
    runCommand(command);

    List<JsonNode> lines = runCommand(command).lines().map(JsonText::parseJson).toList();

    assertThat(listKeys(lines, "piped")).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(lines.getLast().path("type").asText()).isEqualTo("position");
    Files.writeString(positionFile, lines.getLast().path("position").asText());
    assertThat(runCommand(command)).doesNotContain("piped");
  }

  private String addIdentity(String name, String... options) throws Exception {
    String token =
        runCommand(
                Stream.concat(Stream.of("identity", "add", name), Stream.of(options))
                    .toArray(String[]::new))
            .strip();
    await().atMost(TIMEOUT).until(() -> sendRequest(token, "GET", "/v1/nodes", "").has("nodes"));
    return token;
  }

  /** Returns the output, which it reads from a pipe. */
  private static String runCommand(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Lineal.class.getName()));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--directory", CLUSTER.getDirectory().toString()));
    Path errors = Path.of("target/command-errors.txt");
    Process process = new ProcessBuilder(command).redirectError(errors.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitCode = process.waitFor();
    assertThat(exitCode).as(Files.readString(errors)).isZero();
    return output;
  }

  /** Writes each record once, and returns when this site's leaders have applied them. */
  private List<String> writeRecords(String prefix, int count, String value) {
    String body = formatJson(Map.of("a", value, "b", "public"));
    List<String> keys = IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    for (List<String> group : keys.stream().gather(Gatherers.windowFixed(4)).toList()) {
      Workers.startWorkers(group.size(), index -> writeRecord(group.get(index), body))
          .awaitResults();
    }
    return keys;
  }

  private JsonNode writeRecord(String key, String body) {
    String[] header = {"Idempotency-Key", System.currentTimeMillis() + ":test"};
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .until(
            () -> sendRequest(adminToken, "PUT", "/v1/records/" + key + "?sites=2", body, header),
            response -> response.has("version"));
  }

  private static List<String> listKeys(List<JsonNode> events, String prefix) {
    return events.stream()
        .map(event -> event.path("key").asText())
        .filter(key -> key.startsWith(prefix))
        .toList();
  }

  /** Adds to {@code events}, and returns the position after each batch. */
  private List<String> readUntilCurrent(
      String token, String query, String start, List<JsonNode> events) {
    List<String> positions = new ArrayList<>();
    JsonNode batch;
    do {
      batch = readBatch(token, query, positions.isEmpty() ? start : positions.getLast());
      batch.path("events").forEach(events::add);
      positions.add(batch.path("position").asText());
    } while (!batch.path("current").asBoolean());
    return positions;
  }

  private JsonNode readBatch(String token, String query, String position) {
    JsonNode batch =
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .pollInSameThread()
            .until(
                () -> sendRequest(token, "POST", "/v1/feed?" + query, createBody(position)),
                response -> response.path("status").asInt() != 503);
    assertThat(batch.path("detail").asText()).isEmpty();
    return batch;
  }

  private static String createBody(String position) {
    return position.isEmpty() ? "" : formatJson(Map.of("position", position));
  }

  private String getCode(String token, String query, String body) {
    return sendRequest(token, "POST", "/v1/feed?timeout_ms=10000&" + query, body)
        .path("code")
        .asText();
  }

  private JsonNode sendRequest(
      String token, String method, String target, String body, String... header) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(SharedCluster.getUrl(SharedCluster.listNodes(0).getFirst()) + target))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (header.length > 0) {
      request.headers(header);
    }
    return parseJson(
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join().body());
  }
}
