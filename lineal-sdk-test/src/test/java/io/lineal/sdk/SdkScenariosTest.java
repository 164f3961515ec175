package io.lineal.sdk;

import static io.lineal.sdk.JsonText.parseJson;
import static io.lineal.sdk.SharedCluster.getUrl;
import static io.lineal.sdk.SharedCluster.listNodes;
import static io.lineal.sdk.Workers.startWorkers;
import static java.util.Collections.singletonMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.SessionToken;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.sdk.FaultyProxy.Fault;
import io.lineal.sdk.SdkDriver.Language;
import io.lineal.sdk.SdkDriver.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The one list of scenarios that each SDK, installed from its package, must pass. */
@ParameterizedClass
@EnumSource(Language.class)
@Timeout(300)
final class SdkScenariosTest {
  private static final Map<String, String> FIELDS = Map.of("a", "1");
  private static final String UNKNOWN = "UnknownOutcomeError unknown_outcome";
  private static final String CONDITION_FAILED = "ConditionFailedError condition_failed";

  /** Shorter than the lifetime of an idempotency key. */
  private static final int TIMEOUT_SECONDS = 50;

  @AutoClose private final SdkDriver driver;
  private final String key;
  private final Target west;
  private final Target east;

  SdkScenariosTest(Language language, TestInfo test) throws IOException {
    driver = new SdkDriver(language);
    key = language + ":" + test.getDisplayName();
    west = getSecuredModule().openTarget("connect", List.of(getUrl(listNodes(0).getFirst())));
    east = getSecuredModule().openTarget("connect", List.of(getUrl(listNodes(1).getFirst())));
  }

  private Target getSecuredModule() throws IOException {
    return driver
        .getModule()
        .withOption("token", SharedCluster.readAdminToken() + "\n")
        .withOption("ca", Files.readString(SharedCluster.getTrustFile()))
        .withOption("timeout", TIMEOUT_SECONDS);
  }

  private Target connectOnlyTo(String... urls) throws IOException {
    return getSecuredModule().withOption("discovery", false).openTarget("connect", List.of(urls));
  }

  @Test
  void recordIsWrittenChangedAndDeleted() {
    assertThat(west.call("get", key).isNull()).isTrue();
    JsonNode first =
        west.withOption("ttl_seconds", 3600).call("put", key, Map.of("a", "1", "b", "2"));
    west.call("update", key, singletonMap("a", null));
    assertThat(west.call("set_if_absent", key, "b", "3").path("changed").asText())
        .isEqualTo("false");
    assertThat(west.call("set_if_absent", key, "c", "3").path("changed").asText())
        .isEqualTo("true");

    JsonNode record = east.call("get", key);

    assertThat(first.path("key").asText()).isEqualTo(key);
    assertThat(first.path("master_site").asText()).isEqualTo("us-west");
    assertThat(record.path("version").asLong()).isEqualTo(first.path("version").asLong() + 2);
    assertThat(record.path("fields")).isEqualTo(parseJson("{\"b\":\"2\",\"c\":\"3\"}"));
    assertThat(record.path("expires_at").asLong() - System.currentTimeMillis())
        .isBetween(3_000_000L, 3_700_000L);
    east.withOption("sites", 2).call("delete", key);
    assertThat(west.call("get", key).isNull()).isTrue();
  }

  @Test
  void anyTextIsAKeyAFieldOrAnAlias() {
    for (String text :
        List.of("..", "a/b?c#d&e=f+g h%41", "b,c", "__proto__", "é𝄞\",\"value\":1\\")) {
      west.withOption("aliases", List.of(text)).call("put", text, Map.of(text, text, "b", ""));

      JsonNode record = east.withOption("fields", List.of(text)).call("get_by_alias", text);

      assertThat(record.path("key").asText()).isEqualTo(text);
      assertThat(record.path("fields")).hasToString(JsonText.formatJson(Map.of(text, text)));
      assertThat(west.call("increment", text, "n", 5).path("value").asText()).isEqualTo("5");
      west.call("delete", text);
    }
  }

  @Test
  void binaryValuesAndLargeIntegersAreExact() {
    Target binary = west.withOption("encoding", "base64");
    binary.call("put", key, Map.of("a", "/wA="));
    west.call("update", key, Map.of("n", Long.toString(Long.MAX_VALUE - 1)));

    assertThat(binary.call("get", key).at("/fields/a").asText()).isEqualTo("/wA=");
    west.expectError("RefusedError not_utf8", "get", key);
    assertThat(west.call("increment", key, "n", 1).path("value").asText())
        .isEqualTo(Long.toString(Long.MAX_VALUE));
    west.expectError("RefusedError overflow", "increment", key, "n", 1);
    west.call("delete", key);
  }

  @Test
  void failedConditionReportsTheVersionAndChangesNothing() {
    west.withOption("if_present", true).expectError(CONDITION_FAILED, "update", key, FIELDS);
    long version =
        west.withOption("if_absent", true).call("put", key, FIELDS).path("version").asLong();

    east.withOption("if_absent", true).expectError(CONDITION_FAILED, "put", key, Map.of());
    JsonNode error = east.withOption("if_version", 0).expectError(CONDITION_FAILED, "delete", key);

    assertThat(error.path("version").asLong()).isEqualTo(version);
    assertThat(east.withOption("if_version", version).call("delete", key).path("version").asLong())
        .isEqualTo(version + 1);
  }

  @Test
  void invalidArgumentsAreRefused() throws IOException {
    west.withOption("if_versoin", 1).expectError("ArgumentError", "put", key, FIELDS);
    west.withOption("if_version", 1)
        .withOption("if_absent", true)
        .expectError("ArgumentError", "put", key, FIELDS);
    west.withOption("timeout", 0).expectError("ArgumentError", "put", key, FIELDS);
    west.expectError("RefusedError invalid_body", "put", key, Map.of("a", 1));
    west.expectError("RefusedError too_large", "put", key, Map.of("a", "x".repeat(2 << 20)));
    for (String url : List.of("127.0.0.1:1", "https://127.0.0.1:1/v1", "http://127.0.0.1:1")) {
      getSecuredModule().expectError("ArgumentError", "connect", List.of(url));
    }

    assertThat(west.call("get", key).isNull()).isTrue();
  }

  @Test
  void wrongCredentialsAreRefused() throws IOException {
    List<String> urls = List.of(getUrl(listNodes(0).getFirst()));

    getSecuredModule()
        .withOption("token", "wrong")
        .expectError("RefusedError unauthenticated", "connect", urls);
    driver.getModule().expectError("RefusedError certificate_rejected", "connect", urls);
  }

  @Test
  void manyRecordsAreReadAndScanned() {
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> key + index).toList();
    // Together they exceed the limit of one multi-get's response.
    startWorkers(18, index -> west.call("put", keys.get(index), Map.of("a", "x".repeat(1_000_000))))
        .awaitResults();

    JsonNode records = west.call("get_many", keys);

    assertThat(records)
        .extracting(record -> record.path("key").asText())
        .startsWith(keys.subList(0, 18).toArray(String[]::new))
        .endsWith("", "")
        .hasSize(20);
    startWorkers(20, index -> west.call("put", keys.get(index), FIELDS)).awaitResults();
    // A scan may read a replica that lags.
    await().atMost(SharedCluster.TIMEOUT).until(() -> scanKeys().containsAll(keys));
  }

  private List<String> scanKeys() {
    Target scan = west.withOption("encoding", "base64").openTarget("scan");
    List<String> keys = new ArrayList<>();
    for (JsonNode record = scan.call("next"); !record.isNull(); record = scan.call("next")) {
      keys.add(record.path("key").asText());
    }
    assertThat(keys).doesNotHaveDuplicates();
    return keys;
  }

  @Test
  void aliasHasOneRecordUntilItIsFreed() {
    String alias = "email:" + key;
    west.withOption("aliases", List.of(alias)).call("put", key, FIELDS);
    Target claimant = east.withOption("add_aliases", List.of(alias));

    JsonNode error = claimant.expectError("AliasTakenError alias_taken", "update", key + 2, FIELDS);
    assertThat(error.path("alias").asText()).isEqualTo(alias);
    assertThat(east.call("get", key + 2).isNull()).isTrue();
    west.call("modify", key, "rename");
    assertThat(east.call("get_by_alias", alias).isNull()).isTrue();
    claimant.call("update", key + 2, FIELDS);

    assertThat(west.call("get_by_alias", alias).path("key").asText()).isEqualTo(key + 2);
    assertThat(west.call("get", key).path("aliases"))
        .extracting(JsonNode::asText)
        .containsExactly(key + ":new");
  }

  @Test
  void concurrentModificationsAtTwoSitesAllApply() {
    startWorkers(12, index -> (index % 2 == 0 ? west : east).call("modify", key, "append"))
        .awaitResults();

    assertThat(west.call("modify", key, "nothing").isNull()).isTrue();
    assertThat(east.call("get", key).at("/fields/text").asText()).isEqualTo("x".repeat(12));
    east.call("modify", key, "delete");
    assertThat(west.call("get", key).isNull()).isTrue();
  }

  @Test
  void tokenCarriesOverlappingWritesToAnotherSite() {
    Target session = west.openTarget("create_session");
    List<String> keys = IntStream.range(0, 30).mapToObj(index -> key + index).toList();
    startWorkers(keys.size(), index -> session.call("put", keys.get(index), FIELDS)).awaitResults();
    List<JsonNode> written =
        startWorkers(keys.size(), index -> session.call("increment", keys.get(index), "a", 1))
            .awaitResults();

    String token = session.call("get_token").asText();
    JsonNode records =
        east.openTarget("create_session", token)
            .withOption("consistency", "monotonic")
            .call("get_many", keys);

    assertThat(SessionToken.parse(token))
        .satisfies(
            parsed ->
                written.forEach(
                    result ->
                        assertThat(parsed.getVersion(Key.of(result.path("key").asText())))
                            .isEqualTo(result.path("version").asLong())));
    assertThat(token).doesNotContain(",");
    assertThat(records).extracting(record -> record.at("/fields/a").asText()).containsOnly("2");
    east.openTarget("create_session", "corrupt")
        .expectError("RefusedError invalid_token", "get", key);
  }

  @Test
  void writeWhoseResponseIsLostGetsItsFirstResult() throws IOException {
    try (FaultyProxy proxy = new FaultyProxy(listNodes(0).getFirst())) {
      Target client = connectOnlyTo(proxy.getUrl());

      proxy.injectFault(Fault.RESET);
      long version =
          client
              .withOption("if_absent", true)
              .withOption("aliases", List.of(key))
              .call("put", key, FIELDS)
              .path("version")
              .asLong();
      proxy.injectFault(Fault.HANG);
      assertThat(client.call("increment", key, "a", 1).path("value").asText()).isEqualTo("2");
      proxy.injectFault(Fault.RESET);
      client.withOption("if_absent", true).expectError(CONDITION_FAILED, "put", key, FIELDS);
      proxy.injectFault(Fault.RESET);
      client.withOption("if_version", version + 1).call("delete", key);

      assertThat(proxy.getFaultCount()).isEqualTo(4);
    }
  }

  @Test
  void unansweredWriteIsUnknownAndUnsentOneIsRefused() throws IOException {
    try (FaultyProxy proxy = new FaultyProxy(listNodes(0).getFirst())) {
      Target client = connectOnlyTo(proxy.getUrl()).withOption("timeout", 1);
      west.call("put", key, FIELDS);

      proxy.injectFault(Fault.CRASH);
      JsonNode error = client.expectError(UNKNOWN, "increment", key, "a", 1);
      client.expectError("RefusedError connection_failed", "increment", key, "a", 10);
      client.expectError("RefusedError connection_failed", "get", key);

      String idempotencyKey = error.path("idempotency_key").asText();
      client
          .withOption("idempotency_key", idempotencyKey)
          .expectError(UNKNOWN, "increment", key, "a", 1);
      east.withOption("idempotency_key", idempotencyKey).call("increment", key, "a", 1);
      assertThat(east.call("get", key).at("/fields/a").asText()).isEqualTo("2");
    }
  }

  @Test
  void writeIsRefusedOnlyIfEveryAttemptWas() throws IOException {
    String unknown = "504 {\"code\":\"unknown_outcome\"}";
    String overloaded = "504 {\"code\":\"unknown_outcome\",\"refusal\":\"overloaded\"}";
    String expired = "504 {\"code\":\"unknown_outcome\",\"refusal\":\"idempotency_key_expired\"}";
    String early = expired.replace("expired", "in_future");
    String forbidden = "403 {\"code\":\"forbidden\"}";

    checkOutcome(
        "RefusedError idempotency_key_in_future",
        overloaded,
        "503 {\"code\":\"overloaded\"}",
        early);
    checkOutcome("RefusedError forbidden", expired, forbidden);
    checkOutcome("RefusedError forbidden", overloaded, forbidden);
    checkOutcome(UNKNOWN, unknown, overloaded, expired);
    checkOutcome(UNKNOWN, unknown, forbidden);
    checkOutcome(UNKNOWN, "503 <html>", forbidden);
    checkOutcome(UNKNOWN, "500 {\"code\":\"internal_error\"}");
    checkOutcome(CONDITION_FAILED, unknown, "412 {\"code\":\"condition_failed\",\"version\":1}");
  }

  private void checkOutcome(String expected, String... responses) throws IOException {
    try (ScriptedServer server = new ScriptedServer()) {
      server.addResponses(ScriptedServer.NODE_LIST);
      server.addResponses(responses);

      driver
          .getModule()
          .withOption("discovery", false)
          .withOption("timeout", TIMEOUT_SECONDS)
          .openTarget("connect", List.of(server.getUrl()))
          .expectError(expected, "put", key, FIELDS);

      assertThat(server.hasResponses()).isFalse();
      // Only a key that has expired without any possibly applied attempt is replaced.
      assertThat(Set.copyOf(server.getIdempotencyKeys()))
          .hasSize(responses[0].contains("expired") ? 2 : 1);
    }
  }

  @Test
  void clusterThatMayIgnoreIdempotencyKeysIsRefused() throws IOException {
    try (ScriptedServer server = new ScriptedServer()) {
      for (String response :
          List.of("404 {\"code\":\"unknown_path\"}", "200 {\"finalized\":false}")) {
        server.addResponses(response);

        driver
            .getModule()
            .expectError("RefusedError upgrade_not_finalized", "connect", List.of(server.getUrl()));
      }
    }
  }

  @Test
  void incrementsAndTheFeedContinueWhenTheOnlyConfiguredNodeIsKilled() throws IOException {
    west.call("put", key, Map.of());
    Target feed = west.withOption("start", "current").openTarget("read_feed");
    feed.call("next");
    AtomicLong count = new AtomicLong();
    AtomicBoolean isStopped = new AtomicBoolean();
    Workers<List<Long>> workers = startWorkers(4, _ -> incrementUntil(isStopped, count));
    StorageNodeConfig seed = listNodes(0).getFirst();
    Workers<List<JsonNode>> consumer = startWorkers(1, _ -> readEventsUntil(feed, "delete"));

    try {
      SharedCluster.killAndRestartNode(
          seed,
          () -> {
            workers.checkFailures();
            return count.get();
          },
          50);
    } finally {
      isStopped.set(true);
    }

    List<Long> values = workers.awaitResults().stream().flatMap(List::stream).sorted().toList();
    assertThat(values).isEqualTo(LongStream.rangeClosed(1, count.get()).boxed().toList());
    west.call("delete", key);
    assertThat(
            consumer.awaitResults().getFirst().stream()
                .filter(event -> event.at("/fields/n").isTextual())
                .map(event -> event.at("/fields/n").asLong())
                .toList())
        .isEqualTo(values);
  }

  private List<Long> incrementUntil(AtomicBoolean isStopped, AtomicLong count) {
    List<Long> values = new ArrayList<>();
    while (!isStopped.get()) {
      values.add(west.call("increment", key, "n", 1).path("value").asLong());
      count.incrementAndGet();
    }
    return values;
  }

  /** Returns the events of this test's key, up to the first of {@code lastType}. */
  private List<JsonNode> readEventsUntil(Target feed, String lastType) {
    List<JsonNode> events = new ArrayList<>();
    while (events.isEmpty() || !events.getLast().path("type").asText().equals(lastType)) {
      feed.call("next")
          .path("events")
          .valueStream()
          .filter(event -> event.path("key").asText().equals(key))
          .forEach(events::add);
    }
    return events;
  }

  @Test
  void feedRepeatsItsEventsAtAnySiteUntilTheConsumerAdvances() {
    String position =
        west.withOption("start", "current")
            .openTarget("read_feed")
            .call("next")
            .path("position")
            .asText();
    west.withOption("aliases", List.of(key)).call("put", key, Map.of("a", "1", "b", "2"));
    west.call("update", key, singletonMap("a", null));
    west.withOption("encoding", "base64")
        .withOption("remove_aliases", List.of(key))
        .call("update", key, Map.of("b", "/w=="));
    west.call("delete", key);

    for (Target client : List.of(west, east, west)) {
      Target feed = client.withOption("position", position).openTarget("read_feed");

      assertThat(readEventsUntil(feed, "delete"))
          .extracting(
              event ->
                  Stream.of("type", "fields", "removed", "aliases", "encoding", "snapshot")
                      .map(event::path)
                      .toList()
                      .toString()
                      .replace('"', '\''))
          .containsExactly(
              "['replace', {'a':'1','b':'2'}, [], ['%s'], 'utf8', false]".formatted(key),
              "['update', {}, ['a'], null, 'utf8', false]",
              "['update', {'Yg==':'/w=='}, [], [], 'base64', false]",
              "['delete', {}, [], [], 'utf8', false]");
    }
  }

  @Test
  void partsOfTheFeedDivideASnapshot() {
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> key + index).toList();
    startWorkers(keys.size(), index -> west.call("put", keys.get(index), FIELDS)).awaitResults();
    List<String> received = new ArrayList<>();

    for (String part : List.of("1/2", "2/2")) {
      Target feed = west.withOption("part", part).openTarget("read_feed");
      Set<String> partKeys = new HashSet<>();
      JsonNode batch;
      do {
        batch = feed.call("next");
        batch.path("events").forEach(event -> partKeys.add(event.path("key").asText()));
      } while (!batch.path("current").asBoolean());
      assertThat(partKeys).containsAnyElementsOf(keys);
      received.addAll(partKeys);
    }

    assertThat(received).containsAll(keys).doesNotHaveDuplicates();
    west.withOption("position", "corrupt")
        .openTarget("read_feed")
        .expectError("RefusedError invalid_position", "next");
  }
}
