package io.lineal.cli;

import static io.lineal.cli.CommandResult.runAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.AliasTakenException;
import io.lineal.client.BoundedFeed;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeEvent;
import io.lineal.client.ChangeFeed;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.FeedPosition;
import io.lineal.client.IdempotencyKey;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.Session;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Settings;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.alias.Aliases;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Aliases through each interface and command of two secured sites of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class AliasClusterTest {
  private static final Write USER = Write.replace(Map.of("name", "Ada"));
  private static final Write NO_FIELDS = Write.update(Map.of());
  private static final ClusterOptions SMALL_CLUSTER =
      ClusterOptions.forTemporaryDirectory()
          .withSiteCount(1)
          .withStorageNodeCount(1)
          .withQueueNodeCount(1)
          .withPartitionCount(2);

  @AutoClose private final SecuredCluster secured = new SecuredCluster(2, 1, 1);
  private final String adminToken = secured.readAdminToken();
  @AutoClose private final LinealClient west = connectClient(adminToken, 0);
  @AutoClose private final LinealClient east = connectClient(adminToken, 1);
  @TempDir private Path directory;

  AliasClusterTest() throws IOException {}

  @Test
  void writesChangeAliasesWithTheirFields() {
    Session session = west.createSession();
    session.write("java", USER.withAliases("email:ada", "name:ada").ifAbsent());
    VersionedRecord found =
        east.restoreSession(session.getToken())
            .getByAlias("email:ada", ReadOptions.MONOTONIC)
            .orElseThrow();
    assertThat(found.getKey()).isEqualTo(Key.of("java"));
    assertThat(found.toMap()).isEqualTo(Map.of("name", "Ada"));
    assertThat(found.getAliases()).containsExactly("email:ada", "name:ada");

    assertThatThrownBy(() -> east.write("java2", USER.withAliases("email:eve", "name:ada")))
        .isInstanceOfSatisfying(
            AliasTakenException.class, taken -> assertThat(taken.getAlias()).isEqualTo("name:ada"));
    assertThat(east.get("java2").getVersion()).isZero();
    assertThatThrownBy(() -> east.write("java2", USER.withAliases("name:ada").ifPresent()))
        .isInstanceOf(ConditionFailedException.class);

    east.write("java", NO_FIELDS.withAliases("email:eve").withoutAliases("email:ada"));
    east.increment("java", "logins", 1);
    assertThat(findKey("email:ada")).isEmpty();
    assertThat(west.getByAlias("email:eve", ReadOptions.LATEST.withFields("logins")).orElseThrow())
        .matches(record -> record.toMap().equals(Map.of("logins", "1")));
  }

  @Test
  void deleteReplacementAndExpiryFreeAnAlias() {
    Write expire = Write.expire(ExpiryChange.at(Instant.ofEpochSecond(1)));
    for (Write freeing : List.of(Write.delete(), USER, expire)) {
      west.write("freed", USER.withAliases("freed"));
      west.write("freed", freeing);
      assertThat(findKey("freed")).isEmpty();
      east.write("successor", USER.withAliases("freed"));
      assertThat(findKey("freed")).contains("successor");
      east.write("successor", NO_FIELDS.withoutAliases("freed"));
    }
  }

  @Test
  void exactlyOneOfConcurrentClaimsWins() {
    for (int round = 0; round < 5; round++) {
      Write claim = USER.withAliases("race:a" + round, "race:b" + round, "race:c" + round);
      List<CompletableFuture<String>> outcomes = new ArrayList<>();
      for (int index = 0; index < 6; index++) {
        outcomes.add(
            (index % 2 == 0 ? west : east)
                .writeAsync(Key.of("racer" + round + index), claim)
                .handle(
                    (_, failure) ->
                        failure == null
                            ? "won"
                            : LinealException.unwrap(failure).getClass().getSimpleName()));
      }
      assertThat(outcomes.stream().map(CompletableFuture::join))
          .containsOnly("won", "AliasTakenException")
          .containsOnlyOnce("won");
    }
  }

  @Test
  void repeatWithAnIdempotencyKeyGetsTheFirstResult() {
    Write claim = USER.withAliases("key2").ifAbsent().withIdempotencyKey(IdempotencyKey.generate());
    Write late = USER.withAliases("key1", "key2").withIdempotencyKey(IdempotencyKey.generate());
    long version = west.write("keyed", claim).version();
    assertThatThrownBy(() -> west.write("late", late)).isInstanceOf(AliasTakenException.class);
    west.delete("keyed");

    assertThat(east.write("keyed", claim).version()).isEqualTo(version);
    assertThatThrownBy(() -> east.write("late", late))
        .isInstanceOfSatisfying(
            AliasTakenException.class, taken -> assertThat(taken.getAlias()).isEqualTo("key2"));
    assertThatThrownBy(() -> east.write("keyed", claim.withAliases("key3")))
        .hasMessageContaining("different write");
    west.write("next", USER.withAliases("key1", "key2", "key3"));
  }

  @Test
  void limitsAndReservedNamesAreRefused() {
    List<String> many = IntStream.range(0, 16).mapToObj(index -> "many" + index).toList();
    west.write("many", USER.withAliases(many));

    assertThatThrownBy(() -> west.write("many", NO_FIELDS.withAliases("many16")))
        .hasMessageContaining("17 aliases");
    assertThatThrownBy(() -> west.write(Aliases.createEntryKey("many0"), Write.delete()))
        .hasMessageContaining("reserved");
    assertThatThrownBy(() -> deleteEntry(west, "many0")).hasMessageContaining("reserved");
    assertThatThrownBy(() -> west.update("forged", Map.of("\0lineal:aliases", "many0")))
        .hasMessageContaining("reserved");
  }

  @Test
  void httpWritesAndReadsAliases() throws IOException {
    assertThat(sendHttp("PUT /v1/records/http?alias=h%2B%C3%A9&alias=h/2", "{\"a\":\"1\"}"))
        .startsWith("HTTP/1.1 200");
    assertThat(sendHttp("GET /v1/aliases/h%2B%C3%A9?consistency=any", ""))
        .contains("\"key\":\"http\"", "\"h/2\"],\"fields\":{\"a\":\"1\"}");
    assertThat(sendHttp("PATCH /v1/records/http2?alias=h/2", "{}"))
        .contains("HTTP/1.1 409", "\"code\":\"alias_taken\"", "\"alias\":\"h/2\"");
    assertThat(sendHttp("PATCH /v1/records/http?remove_alias=h/2", "{}"))
        .startsWith("HTTP/1.1 200");
    assertThat(sendHttp("GET /v1/aliases/h/2", "")).startsWith("HTTP/1.1 404");
    for (String alias : List.of("", "%0A", "%FF", "a+b", "a&remove_alias=a")) {
      assertThat(sendHttp("PATCH /v1/records/http?alias=" + alias, "{}"))
          .startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void redisWritesAndReadsAliases() throws IOException {
    assertThat(
            sendRedis(
                "RECORD.SET redis ALIAS r1 ALIAS r2 FIELDS a 1",
                "HSET redis b 2",
                "RECORD.SET redis UNALIAS r2 FIELDS",
                "HLEN redis",
                "RECORD.ALIASES redis"))
        .containsSequence(":1", ":1", ":3", ":2", "*1", "$2", "r1");
    assertThat(String.join(" ", sendRedis("RECORD.FIND r1")))
        .contains("*4 $5 redis :3 *4 $1 a $1 1 $1 b $1 2 *1 $2 r1");
    assertThat(sendRedis("RECORD.FIND r2 ANY", "RECORD.SET redis2 ALIAS r1 FIELDS a 1"))
        .containsSequence("$-1", "-ALIASTAKEN r1");
    assertThat(
            sendRedis(
                "SET text 1", "RECORD.SET text ALIAS r3 FIELDS", "INCR text", "HSET text a 1"))
        .endsWith(":2", ":2", "-WRONGTYPE the key holds a string; expected a hash");
  }

  @Test
  void commandsImportAndExportAliases() throws IOException {
    Path users = directory.resolve("users.csv");
    Files.writeString(users, "key,Email\nrow1,a@x\nrow2,b@x\nrow3,\n");
    runCommand("set", "row0", "--alias", "email:b@x").assertSuccess();

    runCommand("import", users, "--alias-column", "mail").assertFailure(1, "no column 'mail'");
    runCommand("import", users, "--alias-column", "email", "--bulk").assertFailure(2, "excludes");
    runCommand("import", users, "--alias-column", "email")
        .assertFailure(1, "line 3: another record has an alias");
    assertThat(runCommand("get", "--by-alias", "email:a@x").assertSuccess().output())
        .contains("row1", "alias email:a@x", "Email=a@x");
    for (String address : List.of("c@x", "d@x")) {
      Files.writeString(users, "key,Email\nrow1," + address + "\n");
      runCommand("import", users, "--alias-column", "email", "--overwrite").assertSuccess();
      assertThat(west.get("row1").getAliases()).containsExactly("email:" + address);
    }

    Path jsonFile = directory.resolve("export.jsonl");
    Path csvFile = directory.resolve("export.csv");
    runCommand("export", jsonFile).assertSuccess();
    runCommand("export", csvFile, "--fields", "Email").assertSuccess();
    runCommand("import", jsonFile, "--bulk").assertFailure(1, "rows with aliases without --bulk");
    for (Path file : List.of(jsonFile, csvFile)) {
      String copy = "copy" + file.getFileName();
      List<String> lines = Files.readAllLines(file);
      assertThat(lines).noneMatch(line -> line.contains("lineal:alias"));
      Files.write(
          file,
          lines.stream()
              .filter(line -> line.startsWith("key,") || line.contains("row1"))
              .map(line -> line.replace("row1", copy).replace("email:", copy))
              .toList());
      runCommand("import", file).assertSuccess();
      assertThat(findKey(copy + "d@x")).contains(copy);
    }
  }

  @Test
  void feedHasAliasesAndNoEntries() throws InterruptedException {
    FeedPosition start = ChangeFeed.fetchCurrentPosition(west);
    west.write("fed", USER.withAliases("fed1"));
    west.update("fed", Map.of("name", "Eve"));
    west.write("fed", NO_FIELDS.withoutAliases("fed1"));

    List<ChangeEvent> events = readFeed(west, start);

    assertThat(events).noneMatch(event -> Aliases.isEntryKey(event.getKey()));
    events.removeIf(event -> !event.getKey().equals(Key.of("fed")));
    assertThat(events).allMatch(event -> event.getRemovedNames().isEmpty());
    assertThat(events.stream().map(event -> String.valueOf(event.getAliases())))
        .startsWith("[fed1]")
        .endsWith("[]");
  }

  @Test
  void restoreAndVerifyRepairLostAliases() throws IOException {
    Path backup = directory.resolve("backup");
    try (LocalCluster source = LocalCluster.start(SMALL_CLUSTER);
        LinealClient client = SiteClients.connectClient(source.getConfig().getSite(0))) {
      client.write("kept", USER.withAliases("kept"));
      client.write("loser", USER.withAliases("lost1", "lost2"));
      deleteEntry(client, "lost1");
      deleteEntry(client, "lost2");
      client.write("winner", USER.withAliases("lost2"));
      runAt(source, "backup", backup).assertSuccess();

      CommandResult failed = runAt(source, "verify");
      assertThat(failed.exitCode()).isOne();
      assertThat(failed.output()).contains("Lost alias: lost1 of loser", "2 of 4", "FAILED");
      runAt(source, "verify", "--repair").assertSuccess();
      assertThat(client.getByAlias("lost1").orElseThrow().getAliases()).containsExactly("lost1");

      client.delete("kept");
      runAt(source, "restore", backup, "--key", "kept").assertSuccess();
      assertThat(client.getByAlias("kept")).isPresent();
      runAt(source, "restore", backup, "--key", "loser").assertFailure(1, "one of its aliases");
    }
    try (LocalCluster restored =
            LocalCluster.start(SMALL_CLUSTER.withSetting(Settings.GENERATION, "1"));
        LinealClient client = SiteClients.connectClient(restored.getConfig().getSite(0))) {
      assertThat(runAt(restored, "restore", backup).assertSuccess().output())
          .startsWith("3 records and 0 tombstones");

      assertThat(
              Stream.of("kept", "lost1", "lost2")
                  .map(alias -> client.getByAlias(alias).orElseThrow().getKey().toString()))
          .containsExactly("kept", "loser", "winner");
    }
  }

  /** Does what the loss of a site can do. Only a cluster without security allows it. */
  private static void deleteEntry(LinealClient client, String alias) {
    long deadlineNanos = DeadlineClock.SYSTEM.getNanos() + Limits.MAX_TIMEOUT.toNanos();
    WriteRequest delete =
        Write.delete().toRequest(0, Aliases.createEntryKey(alias), deadlineNanos, alias.hashCode());
    client.getAdmin().relayWriteAsync(delete, Limits.MAX_TIMEOUT).join();
  }

  @Test
  void keyPrefixesCoverAliases() throws IOException {
    String token =
        secured.addIdentity("tenant", "--rights", "read,write", "--key-prefixes", "t:,mail:");
    west.write("t:1", USER.withAliases("mail:1", "phone:1"));
    west.write("foreign", USER.withAliases("mail:2"));

    try (LinealClient tenant = connectClient(token, 0)) {
      assertThat(tenant.getByAlias("mail:1").orElseThrow().getAliases()).containsExactly("mail:1");
      assertThat(tenant.getByAlias("mail:2")).isEmpty();
      assertThatThrownBy(() -> tenant.getByAlias("phone:1")).hasMessageContaining("this alias");
      assertThatThrownBy(() -> tenant.write("t:1", NO_FIELDS.withoutAliases("phone:1")))
          .hasMessageContaining("this alias");
      tenant.write("t:1", NO_FIELDS.withAliases("mail:3"));
    }
    assertThat(west.get("t:1").getAliases()).containsExactly("mail:1", "mail:3", "phone:1");
    assertThat(secured.sendHttp("Bearer " + token, "GET /v1/aliases/mail:1", ""))
        .contains("\"aliases\":[\"mail:1\",\"mail:3\"]");
    assertThat(secured.sendHttp("Bearer " + token, "GET /v1/aliases/mail:2", ""))
        .startsWith("HTTP/1.1 404");
  }

  @Test
  void identityWithHiddenFieldsAndNoPrefixSeesNoAlias() throws InterruptedException {
    String token =
        secured.addIdentity("analyst", "--rights", "read,write", "--exclude-fields", "email");
    west.write("hidden", USER.withAliases("secret"));

    try (LinealClient analyst = connectClient(token, 0)) {
      assertThatThrownBy(() -> analyst.getByAlias("secret")).hasMessageContaining("this alias");
      assertThat(analyst.get("hidden").getAliases()).isEmpty();
      assertThat(readFeed(analyst, FeedPosition.createEmpty(analyst)))
          .allMatch(event -> event.getRecord().getAliases().isEmpty());
      int nodeId = analyst.getAdmin().getLeader(0);
      RecordPage page =
          analyst.getAdmin().scanNodeAsync(nodeId, ScanPosition.atSlot(0), 999).join();
      assertThat(page.records()).noneMatch(record -> Aliases.isEntryKey(record.getKey()));
    }
  }

  private static List<ChangeEvent> readFeed(LinealClient client, FeedPosition start)
      throws InterruptedException {
    BoundedFeed feed = BoundedFeed.open(ChangeFeed.open(client, start), Duration.ofMinutes(1));
    List<ChangeEvent> events = new ArrayList<>();
    for (ChangeBatch batch = feed.nextBatch(); batch != null; batch = feed.nextBatch()) {
      events.addAll(batch.getEvents());
    }
    return events;
  }

  private Optional<String> findKey(String alias) {
    return west.getByAlias(alias).map(record -> record.getKey().toString());
  }

  private String sendHttp(String methodAndPath, String body) throws IOException {
    String separator = methodAndPath.contains("?") ? "&" : "?";
    return secured.sendHttp(
        "Bearer " + adminToken, methodAndPath + separator + "timeout_ms=10000", body);
  }

  private List<String> sendRedis(String... commands) throws IOException {
    return secured.sendRedis(
        Stream.concat(Stream.of("AUTH " + adminToken), Stream.of(commands)).toArray(String[]::new));
  }

  private CommandResult runCommand(Object... arguments) {
    return runAt(secured.getCluster(), arguments);
  }

  private LinealClient connectClient(String token, int site) {
    return secured
        .createBuilder(
            secured.getCluster().getConfig().getSite(site).storageNodes().getFirst(), token)
        .timeout(Limits.MAX_TIMEOUT)
        .connect();
  }
}
