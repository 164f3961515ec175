package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.Write;
import io.lineal.core.feed.FeedCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An identity with key prefixes, on all three interfaces. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class KeyPrefixRightsTest {
  private static final String REFUSAL = "has no right to this key";

  // One hash tag puts hidden keys before, between and after these, in one slot.
  private static final List<String> VISIBLE_KEYS = List.of("{t}b:", "{t}b:1", "{t}d:1");
  private static final String HIDDEN_KEY = "{t}c:secret0";

  // If these gave different pages, a binary search would find every byte of a hidden key.
  private static final ScanPosition BEFORE_LAST_HIDDEN_KEY =
      ScanPosition.after(Key.of("{t}e:secret0"));
  private static final ScanPosition AFTER_LAST_HIDDEN_KEY =
      ScanPosition.after(Key.of("{t}e:secret4"));

  private final SecuredCluster secured = new SecuredCluster(1, 1, 1);
  private final String token =
      secured.addIdentity(
          "profile", "--rights", "read,write,admin", "--key-prefixes", "{t}d:,{t}b:");

  KeyPrefixRightsTest() throws IOException {}

  /** The hidden records are so large that pages end at them. */
  @BeforeAll
  void storeRecords() throws IOException {
    for (String key : VISIBLE_KEYS) {
      secured.runCommand("set", key, "name=Ada", "--timeout", "10s").assertSuccess();
    }
    try (LinealClient admin = secured.createBuilder(secured.readAdminToken()).connect()) {
      for (int index = 0; index < 12; index++) {
        Key key = Key.of("{t}" + "ace".charAt(index % 3) + ":secret" + index / 3);
        admin.writeAsync(key, createWrite(600_000), null).join();
      }
    }
  }

  @AfterAll
  void closeCluster() throws IOException {
    secured.close();
  }

  @Test
  void limitsTheJavaClient() {
    try (LinealClient client = secured.createBuilder(token).connect()) {
      Key visible = Key.of("{t}d:1");
      long version = client.writeAsync(visible, createWrite(1), null).join().version();
      assertThat(client.getAsync(visible, ReadOptions.LATEST, null).join().getVersion())
          .isEqualTo(version);
      for (Key key : List.of(Key.of(HIDDEN_KEY), Key.of("{t}b"))) {
        assertThatThrownBy(client.getAsync(key, ReadOptions.LATEST, null)::join)
            .hasMessageContaining(REFUSAL);
        assertThatThrownBy(client.writeAsync(key, createWrite(1), null)::join)
            .hasMessageContaining(REFUSAL);
      }
    }
  }

  @Test
  void limitsHttp() throws IOException {
    assertThat(sendHttp("GET /v1/records/%7Bt%7Db:1")).contains("Ada");
    for (String request :
        List.of("GET /v1/records/", "DELETE /v1/records/", "GET /v1/locate/", "GET /v1/replica/")) {
      assertThat(sendHttp(request + "%7Bt%7Dc:secret0"))
          .startsWith("HTTP/1.1 403")
          .contains(REFUSAL);
    }
  }

  @Test
  void limitsRedis() throws IOException {
    List<String> replies =
        secured.sendRedis(
            "AUTH " + token, "EXISTS {t}b:1", "EXISTS " + HIDDEN_KEY, "DEL " + HIDDEN_KEY);

    assertThat(replies.get(1)).isEqualTo(":1");
    assertThat(replies.subList(2, 4)).allMatch(reply -> reply.startsWith("-NOPERM"));
  }

  @Test
  void scanShowsNoOtherKeyInRecordsOrPositions() {
    List<String> keys = new ArrayList<>();
    try (LinealClient client = secured.createBuilder(token).connect()) {
      for (ScanPosition position = ScanPosition.atSlot(0); position != null; ) {
        assertThat(new String(position.afterKey(), UTF_8)).doesNotContain("secret");
        RecordPage page = client.scan(position, 10);
        page.records().forEach(record -> keys.add(record.getKey().toString()));
        position = page.next();
      }
    }
    assertThat(keys).isEqualTo(VISIBLE_KEYS);
  }

  @Test
  void httpScanShowsNoOtherKeyInRecordsOrCursors() throws IOException {
    Pattern cursorPattern = Pattern.compile("\"next_cursor\":\"([^\"]+)\"");
    List<String> pages = new ArrayList<>(List.of(sendHttp("GET /v1/records")));
    for (Matcher cursor = cursorPattern.matcher(pages.getLast());
        cursor.find();
        cursor.reset(pages.getLast())) {
      assertThat(cursor.group(1))
          .doesNotContain(HexFormat.of().formatHex("secret".getBytes(UTF_8)));
      pages.add(sendHttp("GET /v1/records?cursor=" + cursor.group(1)));
    }
    assertThat(pages).hasSizeGreaterThan(3);
    assertThat(String.join("", pages)).contains("{t}b:1", "{t}d:1").doesNotContain("secret");
  }

  @Test
  @Timeout(60)
  void feedShowsNoOtherKeyInEventsOrPositions() throws InterruptedException {
    List<String> keys = new ArrayList<>();
    try (LinealClient client = secured.createBuilder(token).connect()) {
      ChangeFeed feed = ChangeFeed.open(client, FeedPosition.createEmpty(client));
      while (keys.size() < VISIBLE_KEYS.size()) {
        ChangeBatch batch = feed.nextBatch();
        assertThat(new String(batch.page().position(), UTF_8)).doesNotContain("secret");
        batch.getEvents().forEach(event -> keys.add(event.getKey().toString()));
      }
    }
    assertThat(keys).isEqualTo(VISIBLE_KEYS);
  }

  @Test
  void scanDoesNotCompareItsPositionWithOtherKeys() {
    try (LinealClient client = secured.createBuilder(token).connect()) {
      assertThat(client.scan(BEFORE_LAST_HIDDEN_KEY, 1))
          .usingRecursiveComparison()
          .isEqualTo(client.scan(AFTER_LAST_HIDDEN_KEY, 1));
    }
  }

  @Test
  void httpScanDoesNotCompareItsCursorWithOtherKeys() throws IOException {
    assertThat(fetchHttpPage(BEFORE_LAST_HIDDEN_KEY))
        .contains("records")
        .isEqualTo(fetchHttpPage(AFTER_LAST_HIDDEN_KEY));
  }

  @Test
  void feedDoesNotCompareItsPositionWithOtherKeys() {
    try (LinealClient client = secured.createBuilder(token).connect()) {
      FeedCursor start = FeedCursor.parse(pullNextPosition(client, new byte[0]), 0, 1);

      assertThat(pullNextPosition(client, start, BEFORE_LAST_HIDDEN_KEY))
          .isEqualTo(pullNextPosition(client, start, AFTER_LAST_HIDDEN_KEY));
    }
  }

  @Test
  void refusesCommandsWhoseResultWouldLackKeys(@TempDir Path directory) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), token);

    secured
        .runCommand("backup", directory.resolve("backup"), "--token-file", tokenFile)
        .assertFailure(1, "excluded fields or keys");
    secured
        .runCommand("export", directory.resolve("export.jsonl"), "--token-file", tokenFile)
        .assertFailure(1, "--partial");
  }

  @Test
  void refusesAListOfNoExcludedFields() {
    CommandResult result = secured.runCommand("identity", "add", "other", "--exclude-fields", ",");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.toString()).contains("excluded field '' is empty");
  }

  @Test
  void refusesPrefixesThatWouldNotMeanWhatWasTyped() {
    for (String prefixes : List.of("", ",", "a, b", "user:*")) {
      CommandResult result =
          secured.runCommand("identity", "add", "other", "--key-prefixes", prefixes);

      assertThat(result.exitCode()).as(prefixes).isNotZero();
      assertThat(result.toString()).contains("prefix");
    }
  }

  private String fetchHttpPage(ScanPosition position) throws IOException {
    String cursor = "1-" + position.slot() + "-" + HexFormat.of().formatHex(position.afterKey());
    String response = sendHttp("GET /v1/records?cursor=" + cursor);
    return response.substring(response.indexOf('{'));
  }

  private static byte[] pullNextPosition(
      LinealClient client, FeedCursor start, ScanPosition position) {
    return pullNextPosition(client, start.mapScanPosition(_ -> position).encode());
  }

  private static byte[] pullNextPosition(LinealClient client, byte[] position) {
    int partition =
        Slots.getPartition(
            BEFORE_LAST_HIDDEN_KEY.slot(), client.getAdmin().getTopology().getPartitionCount());
    PullRequest pull =
        new PullRequest(partition, position, PullRequest.Start.SNAPSHOT, /* forBackup= */ false);
    return client.getAdmin().pullChangesAsync(pull).join().position();
  }

  private String sendHttp(String methodAndPath) throws IOException {
    return secured.sendHttp("Bearer " + token, methodAndPath, "");
  }

  private static Write createWrite(int valueLength) {
    return Write.replace(new FieldsBuilder().set(new byte[] {'v'}, new byte[valueLength]).build());
  }
}
