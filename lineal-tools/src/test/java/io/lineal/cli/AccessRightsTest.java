package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.ChangeEvent;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.config.Address;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.security.SecurityDirectory;
import io.lineal.security.Tokens;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Tokens and rights on the native, HTTP and Redis interfaces of two secured sites. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class AccessRightsTest {
  private static final String SECRET = "stored-hash";
  private static final Key KEY = Key.of("user");

  private final SecuredCluster secured = new SecuredCluster(2, 1, 1);
  private final String reader = secured.addIdentity("reader", "--rights", "read");
  private final String writer = secured.addIdentity("writer", "--rights", "write");
  private final String profile =
      secured.addIdentity("profile", "--rights", "read,write", "--exclude-fields", "password");

  AccessRightsTest() throws IOException {}

  @BeforeEach
  void storeUser() {
    secured
        .runCommand("set", "user", "name=Ada", "password=" + SECRET, "--timeout", "10s")
        .assertSuccess();
    secured
        .runCommand("get", "user", "--consistency", "latest", "--timeout", "10s")
        .assertSuccess();
  }

  @AfterAll
  void closeCluster() throws IOException {
    secured.close();
  }

  @Test
  void refusesMissingForeignAndExpiredTokens() throws IOException {
    String expired =
        secured
            .runCommand("identity", "add", "expired", "--rights", "read", "--valid-for", "0")
            .assertSuccess()
            .output()
            .strip();
    secured.addIdentity("after-expired");
    for (String token : List.of("", Tokens.generateToken(), expired)) {
      assertThatThrownBy(
              secured.createBuilder(token).connectTimeout(Duration.ofSeconds(2))::connect)
          .hasMessageContaining("token");
      for (String path : List.of("/v1/records/user", "/metrics", "/v1/cluster", "/")) {
        assertThat(secured.sendHttp(token.isEmpty() ? "" : "Bearer " + token, "GET " + path, ""))
            .startsWith("HTTP/1.1 401")
            .contains("www-authenticate");
      }
      assertThat(
              secured.sendRedis(
                  "AUTH '" + token + "'",
                  "HELLO 3 AUTH default '" + token + "'",
                  "HELLO 3",
                  "HGETALL user",
                  "CLUSTER SLOTS"))
          .extracting(line -> line.substring(0, line.indexOf(' ')))
          .containsExactly("-WRONGPASS", "-WRONGPASS", "-NOAUTH", "-NOAUTH", "-NOAUTH");
    }
    assertThat(secured.sendHttp("", "GET /health/ready", "")).startsWith("HTTP/1.1 200");
    assertThat(secured.sendRedis("AUTH writer " + reader).getFirst()).startsWith("-WRONGPASS");
  }

  @Test
  void reportsTheExpiryOfItsCertificate() throws IOException {
    assertThat(secured.sendHttp("Bearer " + reader, "GET /metrics", ""))
        .containsPattern("lineal_certificate_expiry_timestamp_seconds\\{.*} [1-9][.0-9]*E9");
  }

  @Test
  void verifiesOnlyWithEveryField() {
    try (LinealClient complete = secured.createBuilder(reader).connect();
        LinealClient restricted = secured.createBuilder(profile).connect()) {
      int node = complete.getAdmin().getReplicas(0).getFirst();
      ScanPosition start = ScanPosition.atSlot(0);
      assertThat(complete.getAdmin().scanDigestsAsync(node, start).join()).isNotNull();
      assertForbidden(restricted.getAdmin().scanDigestsAsync(node, start), "excluded fields");
    }
  }

  @Test
  void answersNoPlaintextRequest() throws IOException {
    for (Address address : secured.getNode().getAddresses()) {
      try (Socket socket = SecuredCluster.connectPlain(address.port())) {
        socket.getOutputStream().write("GET /health/live HTTP/1.0\r\n\r\n".getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .doesNotContain("HTTP", "ERR", "Lineal");
      }
    }
  }

  @Test
  void enforcesRightsOnTheNativePort() {
    try (LinealClient readOnly = secured.createBuilder(reader).connect();
        LinealClient writeOnly = secured.createBuilder(writer).connect()) {
      assertThat(readUser(readOnly).join().getString("password")).isEqualTo(SECRET);
      assertForbidden(writeUser(readOnly, Write.update(Map.of("name", "x"))), "write right");
      assertForbidden(writeUser(readOnly, Write.delete()), "write right");
      assertThat(writeUser(writeOnly, Write.update(Map.of("name", "x"))).join().changed()).isTrue();
      assertForbidden(readUser(writeOnly), "read right");
      assertForbidden(writeOnly.scanAsync(ScanPosition.atSlot(0), 10), "read right");
      assertForbidden(writeUser(writeOnly, Write.move(1)), "admin right");
      assertForbidden(
          writeUser(writeOnly, Write.update(Map.of("name", "x")).withMasterSite(1)), "admin right");
    }
  }

  @Test
  void excludesFieldsOnTheNativePort() {
    try (LinealClient client = secured.createBuilder(profile).connect()) {
      assertThat(readUser(client).join().toMap()).containsOnlyKeys("name");
      assertForbidden(writeUser(client, Write.update(Map.of("password", "x"))), "password");
      assertForbidden(writeUser(client, Write.update(Map.of(), List.of("password"))), "password");
      assertForbidden(writeUser(client, Write.replace(Map.of("name", "x"))), "erase");
      assertForbidden(writeUser(client, Write.delete()), "erase");
      assertForbidden(
          writeUser(client, Write.expire(ExpiryChange.after(Duration.ofHours(1)))), "erase");
      assertThat(writeUser(client, Write.update(Map.of("name", "Grace"))).join().changed())
          .isTrue();
      assertThat(
              client
                  .writeAsync(
                      Key.of("created"), Write.replace(Map.of("name", "x")).ifAbsent(), null)
                  .join()
                  .changed())
          .isTrue();
    }
    assertThat(secured.runCommand("get", "user", "--consistency", "latest").output())
        .contains(SECRET, "Grace");
  }

  @Test
  void excludesFieldsFromRecordCommands(@TempDir Path directory) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), profile + "\r\n");
    Path exportFile = directory.resolve("users.jsonl");
    secured
        .runCommand("export", exportFile, "--token-file", tokenFile)
        .assertFailure(1, "has excluded fields");
    assertThat(directory).isDirectoryNotContaining("glob:**/users.jsonl*");
    secured
        .runCommand("export", exportFile, "--token-file", tokenFile, "--partial")
        .assertSuccess();
    assertThat(Files.readString(exportFile)).contains("Ada").doesNotContain(SECRET);
    assertThat(
            secured
                .runCommand("scan", "--json", "--token-file", tokenFile)
                .assertSuccess()
                .output())
        .contains("Ada")
        .doesNotContain(SECRET);
    assertThat(
            secured
                .runCommand("get", "user", "--fields", "name,password", "--token-file", tokenFile)
                .assertSuccess()
                .output())
        .contains("Ada")
        .doesNotContain(SECRET);
    Files.writeString(tokenFile, writer);
    assertThat(secured.runCommand("locate", "user", "--token-file", tokenFile).output())
        .contains("lacks the read right")
        .doesNotContain("version");
  }

  @Test
  void enforcesRightsAndExcludesFieldsOnHttp() throws IOException {
    assertStatus(200, reader, "GET /v1/records/user", "");
    assertStatus(403, reader, "PATCH /v1/records/user", "{\"name\":\"Ada\"}");
    assertStatus(200, writer, "PATCH /v1/records/user", "{\"name\":\"Ada\"}");
    for (String path :
        List.of("/v1/records/user", "/v1/records", "/v1/locate/user", "/v1/replica/user")) {
      assertStatus(403, writer, "GET " + path, "");
    }
    assertStatus(403, writer, "POST /v1/multi-get", "{\"keys\":[\"user\"]}");
    assertStatus(403, writer, "POST /v1/move/user?site=us-east", "");
    assertStatus(403, profile, "PATCH /v1/records/user", "{\"password\":null}");
    assertStatus(403, profile, "PUT /v1/records/user", "{\"name\":\"x\"}");
    assertStatus(403, profile, "DELETE /v1/records/user", "");
    for (String query : List.of("", "?consistency=latest", "?fields=name,password")) {
      assertThat(secured.sendHttp("Bearer " + profile, "GET /v1/records/user" + query, ""))
          .contains("Ada")
          .doesNotContain(SECRET);
    }
    assertThat(secured.sendHttp("Bearer " + profile, "POST /v1/multi-get", "{\"keys\":[\"user\"]}"))
        .contains("Ada")
        .doesNotContain(SECRET);
    assertThat(scanOverHttp(profile)).contains("Ada").doesNotContain(SECRET);
  }

  private String scanOverHttp(String token) throws IOException {
    StringBuilder pages = new StringBuilder();
    String query = "";
    while (true) {
      String response = secured.sendHttp("Bearer " + token, "GET /v1/records" + query, "");
      pages.append(response);
      JsonNode page = new ObjectMapper().readTree(response.substring(response.indexOf('{')));
      if (!page.hasNonNull("next_cursor")) {
        return pages.toString();
      }
      query = "?cursor=" + page.get("next_cursor").asText();
    }
  }

  @Test
  void statusPageReachesOtherSitesWithBasicAuthentication() throws IOException {
    String authorization =
        "Basic " + Base64.getEncoder().encodeToString(("any:" + reader).getBytes(UTF_8));
    await()
        .atMost(SecuredCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(secured.sendHttp(authorization, "GET /v1/cluster", ""))
                    .contains("us-east-storage-1")
                    .doesNotContain("\"error\""));
  }

  @Test
  void enforcesRightsAndExcludesFieldsOnRedis() throws IOException {
    assertThat(secured.sendRedis("AUTH reader " + reader, "HGET user password")).contains(SECRET);
    assertRedisRefusals(
        reader, "HSET user name x", "HSETNX user name x", "HDEL user name", "DEL user");
    assertRedisRefusals(
        writer, "HGETALL user", "EXISTS user", "SCAN 0", "RECORD.GET user", "HINCRBY user count 1");
    assertRedisRefusals(
        profile,
        "HSET user password x",
        "HSETNX user password x",
        "HINCRBY user password 1",
        "HDEL user password",
        "RECORD.SET user FIELDS password x",
        "DEL user",
        "UNLINK user");
    assertThat(
            secured.sendRedis(
                "HELLO 3 AUTH profile " + profile,
                "HGETALL user",
                "HKEYS user",
                "HVALS user",
                "HMGET user name password",
                "RECORD.GET user LATEST"))
        .contains("Ada")
        .doesNotContain(SECRET, "password");

    // Removing the last visible field must not delete the record, as HDEL otherwise does.
    assertThat(secured.sendRedis("AUTH " + profile, "HDEL user name")).containsExactly("+OK", ":1");
    assertThat(secured.runCommand("get", "user", "--consistency", "latest").output())
        .contains(SECRET);
  }

  @Test
  void removalReachesOpenConnections() throws IOException {
    String token = secured.addIdentity("temporary", "--rights", "read");
    try (LinealClient client = secured.createBuilder(token).connect();
        Socket redis =
            SecuredCluster.startTls(
                secured.createContext(null),
                SecuredCluster.connectPlain(secured.getNode().respPort()))) {
      BufferedReader replies =
          new BufferedReader(new InputStreamReader(redis.getInputStream(), UTF_8));
      redis.getOutputStream().write(("AUTH " + token + "\r\n").getBytes(UTF_8));
      assertThat(replies.readLine()).isEqualTo("+OK");
      assertThat(readUser(client).join().isPresent()).isTrue();

      secured.runCommand("identity", "remove", "temporary").assertSuccess();

      await()
          .atMost(SecuredCluster.TIMEOUT)
          .untilAsserted(() -> assertForbidden(readUser(client), "removed"));
      redis.getOutputStream().write("HGETALL user\r\n".getBytes(UTF_8));
      assertThat(replies.readLine()).startsWith("-NOAUTH");
    }
  }

  @Test
  void logsAdminActionsAndStoresNoToken() throws IOException {
    secured.runCommand("set", "moved", "name=Ada").assertSuccess();
    secured.runCommand("move", "moved", "us-east").assertSuccess();
    assertStatus(200, secured.readAdminToken(), "POST /v1/move/moved?site=us-west", "");
    for (String detail : List.of("'master_site=1'", "'master_site=0'")) {
      secured.waitForAuditLine(
          "'action':'move','allowed':true,'identity':'admin'",
          secured.formatAuditKey("moved"),
          detail);
    }
    assertThat(secured.readLog(secured.getNode()) + secured.readAuditLogs())
        .doesNotContain(reader, SECRET);
    SecurityDirectory directory = secured.getSecurityDirectory();
    assertThat(Files.readString(directory.root().resolve("audit.log")))
        .contains("added identity reader")
        .doesNotContain(reader);
    assertThat(Files.readString(directory.getIdentityFile())).doesNotContain(reader);
  }

  @Test
  void auditLogHasTheRequestsOfEveryInterface() throws IOException {
    String token =
        secured.addIdentity(
            "audited", "--rights", "read,write", "--allow-fields", "name", "--audit-access");
    String key = secured.formatAuditKey("user");

    try (LinealClient client = secured.createBuilder(token).connect()) {
      assertThat(client.get("user").toMap()).containsOnlyKeys("name");
      assertThatThrownBy(() -> client.write("user", Write.update(Map.of("password", SECRET))))
          .hasMessageContaining("cannot change the field password");
      var _ = client.scanAsync(ScanPosition.atSlot(KEY.getSlot()), 100).join();
    }
    assertThatThrownBy(() -> secured.createBuilder(SECRET).connect())
        .hasMessageContaining("unknown");
    assertThat(secured.sendHttp("Bearer " + token, "GET /v1/records/user", ""))
        .contains("Ada")
        .doesNotContain("password");
    assertStatus(403, token, "DELETE /v1/records/user", "");
    assertStatus(200, token, "GET /v1/records", "");
    assertStatus(401, SECRET, "GET /v1/records", "");
    assertThat(
            secured.sendRedis(
                "AUTH " + SECRET, "AUTH " + token, "HGETALL user", "EXPIRE user 1", "SCAN 0"))
        .contains("Ada")
        .doesNotContain("password");

    for (String name : List.of("native", "http", "redis")) {
      String sender = "'identity':'audited','interface':'" + name + "','address':'127.0.0.1'";
      secured.waitForAuditLine("'action':'read','allowed':true", sender, key);
      secured.waitForAuditLine("'reason':'hidden_field'", sender, key);
      secured.waitForAuditLine("'action':'scan','allowed':true", sender);
      secured.waitForAuditLine("'reason':'unknown_token'", "'interface':'" + name + "'");
    }
    secured.waitForAuditLine("'action':'scan'", "'identity':'audited'", "'record_count':");
    assertThat(secured.readAuditLogs()).doesNotContain(SECRET, token, "Ada", "\"key\"");
  }

  @Test
  void logsABackupThatIsRefusedAtItsFirstRequest() throws IOException {
    try (LinealClient client = secured.createBuilder(writer).connect()) {
      assertThatThrownBy(
              () ->
                  ChangeFeed.openCurrentForBackup(client, 0, client.getAdmin().getPartitionCount()))
          .hasMessageContaining("lacks the read right");
    }

    secured.waitForAuditLine("'action':'backup','allowed':false,'identity':'writer'");
  }

  @Test
  void refusesAndLogsTheRowsOfABulkLoadWithoutAllRights() throws IOException {
    try (LinealClient client = secured.createBuilder(writer).connect()) {
      assertThatThrownBy(() -> client.getAdmin().loadRowsAsync(0, new byte[0]).join())
          .hasMessageContaining("lacks the admin right");
    }

    secured.waitForAuditLine("'action':'restore','allowed':false,'identity':'writer'");
  }

  @Test
  void feedOmitsExcludedFieldsAndNeedsReadRight() throws InterruptedException {
    try (LinealClient client = secured.createBuilder(profile).connect()) {
      ChangeFeed feed = ChangeFeed.open(client, FeedPosition.createEmpty(client));
      assertThat(awaitUserEvent(feed).getRecord().toMap())
          .containsKey("name")
          .doesNotContainKey("password");

      secured
          .runCommand("set", "user", "password=new", "--remove", "name", "--timeout", "10s")
          .assertSuccess();
      ChangeEvent update = awaitUserEvent(feed);

      assertThat(update.getRecord().toMap()).doesNotContainKey("password");
      assertThat(new String(update.entry().record(), UTF_8)).doesNotContain("password");
    }
    try (LinealClient client = secured.createBuilder(writer).connect()) {
      assertThatThrownBy(ChangeFeed.open(client, FeedPosition.createEmpty(client))::nextBatch)
          .hasMessageContaining("lacks the read right");
    }
  }

  @Test
  void backupNeedsAdminRightAndEveryField(@TempDir Path directory) throws IOException {
    String restricted =
        secured.addIdentity("restricted", "--rights", "read,admin", "--exclude-fields", "password");
    Path backup = directory.resolve("backup");
    Path tokenFile = directory.resolve("token");

    secured
        .runCommand(
            "backup",
            backup,
            "--timeout",
            "10s",
            "--token-file",
            Files.writeString(tokenFile, reader))
        .assertFailure(1, "lacks the admin right");
    secured
        .runCommand(
            "backup",
            backup,
            "--timeout",
            "10s",
            "--token-file",
            Files.writeString(tokenFile, restricted))
        .assertFailure(1, "would lack its excluded fields");

    assertThat(backup.toFile().list()).containsExactly("backup.lock");
  }

  private static ChangeEvent awaitUserEvent(ChangeFeed feed) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SecuredCluster.TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      for (ChangeEvent event : feed.nextBatch().getEvents()) {
        if (event.getKey().equals(KEY)) {
          return event;
        }
      }
    }
    throw new AssertionError("the feed has no event for " + KEY);
  }

  private static CompletableFuture<VersionedRecord> readUser(LinealClient client) {
    return client.getAsync(KEY, ReadOptions.LATEST, null);
  }

  private static CompletableFuture<WriteResult> writeUser(LinealClient client, Write write) {
    return client.writeAsync(KEY, write, null);
  }

  private static void assertForbidden(CompletableFuture<?> result, String expectedCause) {
    assertThatThrownBy(result::join)
        .isInstanceOf(CompletionException.class)
        .cause()
        .hasMessageContaining(expectedCause)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal -> assertThat(refusal.getStatus()).isEqualTo(Status.FORBIDDEN));
  }

  private void assertStatus(int expectedStatus, String token, String request, String body)
      throws IOException {
    assertThat(secured.sendHttp("Bearer " + token, request, body))
        .as(request)
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  private void assertRedisRefusals(String token, String... commands) throws IOException {
    for (String command : commands) {
      assertThat(secured.sendRedis("AUTH " + token, command).getLast())
          .as(command)
          .startsWith("-NOPERM");
    }
  }
}
