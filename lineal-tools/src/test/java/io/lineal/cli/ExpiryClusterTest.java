package io.lineal.cli;

import static io.lineal.cli.CommandResult.runAt;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Settings;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.ExpiryChange.Condition;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Slots;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The expiry of records, through each interface of two sites of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ExpiryClusterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final ExpiryChange ONE_HOUR = ExpiryChange.after(Duration.ofHours(1));
  private static final ExpiryChange EXPIRED = ExpiryChange.at(Instant.ofEpochSecond(1));
  private static final Write SESSION = Write.replace(Map.of("user", "42", "role", "admin"));
  private static final ClusterOptions OPTIONS =
      ClusterOptions.forTemporaryDirectory().withQueueNodeCount(1).withPartitionCount(2);

  @AutoClose private final LocalCluster cluster = LocalCluster.start(OPTIONS.withSiteCount(2));
  @AutoClose private final LinealClient west = connectClient(cluster, 0);
  @AutoClose private final LinealClient east = connectClient(cluster, 1);

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir private Path directory;

  ExpiryClusterTest() throws IOException {}

  @Test
  void recordsExpireAtEveryReplicaThroughAMoveAFailoverAndARestart() throws IOException {
    Instant expiryTime = Instant.now().plusSeconds(15);
    List<Key> keys =
        IntStream.range(0, 2000).mapToObj(index -> Key.of("failover" + index)).toList();
    Stream<String> rows = keys.stream().map(key -> key + ",42," + expiryTime);
    Path file = directory.resolve("sessions.csv");
    Files.write(file, Stream.concat(Stream.of("key,user,lineal_expires_at"), rows).toList());
    runAt(cluster, "import", file).assertSuccess();
    west.move(keys.getFirst().toString(), 1);
    west.write("extended", SESSION.withExpiryTime(expiryTime));
    east.write("extended", Write.expire(ONE_HOUR));

    String leader = cluster.findLeader(0, 0).orElseThrow();
    cluster.killNode(leader);
    assertThat(west.get(keys.getLast(), ReadOptions.DEFAULT).isPresent()).isTrue();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                keys.stream()
                    .allMatch(key -> isDeleted(east.get(key, ReadOptions.of(ReadLevel.ANY)))));
    assertThat(Instant.now()).isAfter(expiryTime);
    cluster.startNode(leader);
    cluster.waitUntilReady(TIMEOUT);

    for (Key key : keys) {
      for (int node : west.getAdmin().getReplicas(Slots.getPartition(key.getSlot(), 2))) {
        assertThat(west.getAdmin().getFromNodeAsync(node, key).join())
            .matches(ExpiryClusterTest::isDeleted);
      }
    }
    assertThat(west.get("extended").isPresent()).isTrue();
    runAt(cluster, "verify").assertSuccess();
  }

  @Test
  void writesKeepSetAndRemoveTheExpiryTime() {
    assertThat(west.write("java", Write.expire(ONE_HOUR)).changed()).isFalse();
    west.write("java", SESSION.withExpiry(ONE_HOUR));
    Instant expiryTime = requireNonNull(east.get("java").getExpiryTime());
    assertThat(expiryTime)
        .isBetween(Instant.now().plusSeconds(3500), Instant.now().plusSeconds(3601));

    assertThat(east.increment("java", "count", 5)).isEqualTo(5);
    west.write("java", SESSION.withExpiry(ExpiryChange.KEEP));
    assertThat(west.write("java", Write.expire(EXPIRED.onlyIf(Condition.LATER))).changed())
        .isFalse();
    assertThat(east.get("java", ReadOptions.DEFAULT.withFields("user")).getExpiryTime())
        .isEqualTo(expiryTime);

    west.write("java", SESSION);
    assertThat(east.get("java").getExpiryTime()).isNull();
    assertThat(west.write("java", Write.expire(ExpiryChange.NEVER)).changed()).isFalse();
  }

  @Test
  void incrementOfAnExpiredRecordFollowsItsDelete() {
    long version = west.write("counter", SESSION.withExpiry(EXPIRED)).version();

    assertThat(west.write("counter", Write.increment("user", 1)).version()).isEqualTo(version + 2);
    assertThat(east.get("counter").toMap()).isEqualTo(Map.of("user", "1"));
  }

  @Test
  void httpSetsAndReportsTheExpiryTime() throws Exception {
    sendHttp("POST", "increment/http?ttl_seconds=900&ttl_if=unset", "{\"failures\": 1}", 200);
    JsonNode expiryTime = sendHttp("GET", "records/http", "", 200).path("expires_at");
    assertThat(Instant.parse(expiryTime.asText())).isAfter(Instant.now().plusSeconds(800));
    sendHttp("POST", "increment/http?ttl_seconds=1&ttl_if=unset", "{\"failures\": 1}", 200);
    assertThat(sendHttp("GET", "records/http", "", 200).path("expires_at")).isEqualTo(expiryTime);

    sendHttp("PATCH", "records/http?ttl_seconds=never", "{}", 200);
    assertThat(sendHttp("GET", "records/http", "", 200).has("expires_at")).isFalse();
    for (String query :
        List.of("ttl_seconds=0", "ttl_seconds=-1", "ttl_seconds=1h", "ttl_if=set")) {
      sendHttp("PUT", "records/http?" + query, "{}", 400);
    }

    sendHttp("PUT", "records/http?ttl_seconds=1", "{\"user\": \"42\"}", 200);
    await().atMost(TIMEOUT).untilAsserted(() -> sendHttp("GET", "records/http", "", 404));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void exportAndImportKeepTheExpiryTime(String format) throws IOException {
    runAt(cluster, "set", "original-" + format, "user=42").assertSuccess();
    runAt(cluster, "set", "original-" + format, "--ttl", "0s").assertFailure(2, "time to live");
    runAt(cluster, "set", "original-" + format, "--ttl", "1h").assertSuccess();
    Path file = directory.resolve("export." + format);
    CommandResult export =
        format.equals("csv")
            ? runAt(cluster, "export", file, "--fields", "user")
            : runAt(cluster, "export", file);
    export.assertSuccess();

    Files.writeString(file, Files.readString(file).replace("original-", "copy-"));
    runAt(cluster, "import", file).assertSuccess();

    assertThat(runAt(cluster, "get", "copy-" + format).assertSuccess().output())
        .contains("expires " + requireNonNull(west.get("original-" + format).getExpiryTime()));
  }

  @Test
  void restoredRecordsStillExpire() throws IOException {
    Path backup = directory.resolve("backup");
    west.write("long", SESSION);
    west.write("short", SESSION.withExpiry(ExpiryChange.after(Duration.ofSeconds(20))));
    runAt(cluster, "backup", backup).assertSuccess();
    west.write("long", Write.expire(ONE_HOUR));
    west.update("long", Map.of("role", "guest"));
    runAt(cluster, "backup", backup).assertSuccess();
    assertThat(west.get("short").isPresent()).isTrue();

    try (LocalCluster restored =
            LocalCluster.start(
                OPTIONS
                    .withSiteCount(1)
                    .withStorageNodeCount(1)
                    .withSetting(Settings.GENERATION, "1"));
        LinealClient client = connectClient(restored, 0)) {
      runAt(restored, "restore", backup).assertSuccess();

      assertThat(client.get("long").toMap()).isEqualTo(west.get("long").toMap());
      assertThat(client.get("long").getExpiryTime())
          .isNotNull()
          .isEqualTo(west.get("long").getExpiryTime());
      await().atMost(TIMEOUT).until(() -> !client.get("short").isPresent());
    }
  }

  private static boolean isDeleted(VersionedRecord record) {
    return !record.isPresent()
        && !RecordFormat.isExpiredReply(record.getEncoding())
        && record.getVersion() > 1;
  }

  private JsonNode sendHttp(String method, String path, String body, int expectedStatus)
      throws Exception {
    URI uri =
        URI.create(
            "http://"
                + cluster.getConfig().getStorageNodes().getFirst().getHttpAddress()
                + "/v1/"
                + path);
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(uri)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    return new ObjectMapper().readTree(response.body());
  }

  private static LinealClient connectClient(LocalCluster target, int site) throws IOException {
    return SiteClients.connectClient(target.getConfig().getSite(site));
  }
}
