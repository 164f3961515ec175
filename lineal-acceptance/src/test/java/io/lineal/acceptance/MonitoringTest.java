package io.lineal.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.admin.SiteAdmin;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches two sites of real processes through Prometheus and Chromium. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MonitoringTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final String QUEUE_NODE = "us-west-queue-3";

  private final LocalCluster cluster =
      LocalCluster.start(ClusterOptions.forTemporaryDirectory().withSiteCount(2));
  private final StorageNodeConfig node = cluster.getConfig().getStorageNodes().getFirst();

  @AutoClose private final StatusPage page = new StatusPage(node.getHttpAddress());

  @AutoClose
  private final LinealClient client =
      LinealClient.builder()
          .seeds(List.of(node.getNativeAddress().toString()))
          .timeout(REQUEST_TIMEOUT)
          .connectTimeout(TIMEOUT)
          .connect();

  private final PrometheusServer prometheus =
      new PrometheusServer(cluster.getConfig(), cluster.getDirectory());

  MonitoringTest() throws IOException {}

  @BeforeEach
  void restoreCluster() throws IOException {
    for (String name : List.of(QUEUE_NODE, node.name())) {
      if (!cluster.isRunning(name)) {
        cluster.startNode(name);
      }
    }
    cluster.waitUntilReady(TIMEOUT);
  }

  /** Prometheus writes into the cluster's directory, so it stops first. */
  @AfterAll
  void stopProcesses() throws IOException {
    prometheus.close();
    cluster.close();
  }

  @Test
  void prometheusScrapesEveryMetricThatTheRulesUse() throws IOException {
    String rules = Files.readString(PrometheusServer.RULES_FILE);
    waitUntilAsserted(
        () -> assertThat(prometheus.queryValues("up")).containsExactly(1.0, 1.0, 1.0, 1.0));
    // The verify command writes its metrics to a file; no node serves them.
    // Only a secured node has a certificate; AccessRightsTest checks that metric.
    for (String metric : findMatches("lineal_(?!verify_|certificate_)\\w+", rules)) {
      waitUntilAsserted(() -> assertThat(prometheus.queryValues(metric)).as(metric).isNotEmpty());
    }
    waitUntilAsserted(
        () -> {
          List<JsonNode> loadedRules = prometheus.fetchRules();
          assertThat(loadedRules)
              .map(rule -> rule.path("name").asText())
              .isEqualTo(findMatches("(?<=alert: )\\w+", rules));
          assertThat(loadedRules).map(rule -> rule.path("health").asText()).containsOnly("ok");
        });
  }

  @Test
  void latencyOfNativeRequestsReachesPrometheusAndTheChart() {
    waitUntilAsserted(
        () -> {
          sendRequests();
          assertThat(
                  prometheus.queryValues(
                      "histogram_quantile(0.5, sum by (operation, le) (lineal_request_seconds_bucket)) > 0"))
              .hasSize(3);
          // The chart's first label is its maximum, which is 1 without samples.
          assertThat(page.readTexts("#write text").stream().findFirst())
              .hasValueSatisfying(maximum -> assertThat(maximum).isNotEqualTo("1"));
        });
  }

  @Test
  void lostQueueNodeRaisesAnAlertAndShowsOnThePage() throws IOException {
    String alerts = "ALERTS{alertname='LinealQueueNodeNotReady'}";
    waitUntilAsserted(
        () -> {
          assertThat(prometheus.queryValues("min(lineal_queue_ready)")).containsExactly(1.0);
          assertThat(prometheus.queryValues(alerts)).isEmpty();
        });
    cluster.killNode(QUEUE_NODE);
    waitUntilAsserted(
        () -> {
          assertThat(prometheus.queryValues(alerts)).hasSize(1);
          assertThat(page.readTexts("#queue-nodes tr:has(.problem)"))
              .singleElement()
              .asString()
              .contains(QUEUE_NODE, "unreachable");
          assertThat(readText("#summary")).contains(QUEUE_NODE + " is unreachable");
        });
  }

  @Test
  void pageShowsAllSitesAndNodes() {
    waitUntilAsserted(
        () -> {
          assertThat(page.readTexts("#legend li")).containsExactly("us-west", "us-east");
          assertThat(page.readTexts("#nodes td:nth-child(3)")).hasSize(4).containsOnly("ready");
          assertThat(page.readTexts("#queue-nodes td:nth-child(3)"))
              .hasSize(6)
              .containsOnly("ready");
          assertThat(page.readTagNames(".charts path")).hasSize(12);
        });
    assertThat(page.readConsole()).noneMatch(message -> message.contains(".js"));
  }

  @Test
  void cutOffSiteIsNamedAndItsValuesAreUnknown() throws IOException {
    client.writeAsync(Key.of("remote"), Write.update(Map.of("a", "1")).withMasterSite(1)).join();
    cluster.getWan().cutSite(1);
    try {
      waitUntilAsserted(
          () -> {
            assertThat(readText("#summary"))
                .contains("us-west does not reach us-east", "no node of us-east answers");
            assertThat(page.readTexts("figure li:nth-child(2)")).hasSize(6).containsOnly("unknown");
            assertThat(readText("#lag-values li:first-child")).matches("[1-9][0-9,]+");
            assertThat(readText("#lag-matrix"))
                .contains("messages unknown")
                .doesNotContain("0 messages");
            assertThat(readText("#queue-nodes tr:last-child")).contains("us-east", "unknown");
          });
      waitForLookup("remote", "present (the master is silent");
      waitUntilAsserted(
          () -> {
            assertThatThrownBy(() -> client.get("remote")).hasMessageContaining("us-east");
            assertThat(readText("#failures-values li:first-child")).matches("[0-9.]*[1-9][0-9.]*");
            assertThat(
                    prometheus.queryValues(
                        "lineal_failed_requests_total{status='unreachable'} > 0"))
                .isNotEmpty();
          });
    } finally {
      cluster.getWan().heal();
    }
    waitUntilAsserted(
        () -> assertThat(readText("#summary")).startsWith("All 4 storage nodes ready"));
  }

  @Test
  void drainedSiteIsNamed() throws IOException {
    SiteAdmin admin = new SiteAdmin(client, TIMEOUT, _ -> {});
    admin.drainSite();
    try {
      waitUntilAsserted(
          () -> {
            assertThat(readText("#summary")).contains("us-west is drained");
            assertThat(page.readTexts("#nodes td:nth-child(3)"))
                .containsExactly("drained", "drained", "ready", "ready");
          });
    } finally {
      admin.undrainSite();
    }
  }

  @Test
  void resultsOfVerifyAreNamedUntilALaterOneClearsThem() {
    reportVerification(node.id(), "2", "false");
    waitUntilAsserted(
        () ->
            assertThat(readText("#summary"))
                .contains("replicas that differ in 2 keys", "the last verify missed a replica"));

    reportVerification(cluster.getConfig().getSite(0).storageNodes().getLast().id(), "0", "true");
    waitUntilAsserted(() -> assertThat(readText("#summary")).doesNotContain("verify"));
  }

  /** These states would take a full disk, a slow link or a day to produce. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          leader.sites[0].lag_millis = 35000                  | us-west is over 10 s behind us-east
          leader.synchronized_standby_count = 0               | us-west lacks a standby
          leader.leader = false                               | us-west has a partition without a known leader
          leader.healthy = false                              | us-west-storage-1 has an impaired replica
          node.ready = false                                  | us-west-storage-1 is not ready
          node.queue_nodes[0].journal.disk_free_bytes = 2**30 | has under 2 GiB of free disk
          node.monitoring.verifications.push({partition: 99, time_millis: 0, differing_key_count: 0, periodic: true}) | for over a day
          """)
  void headlineNamesTheConditionOfAnAlert(String change, String expectedProblem) {
    waitUntilAsserted(() -> assertThat(page.findProblemsAfter("")).doesNotContain(expectedProblem));
    waitUntilAsserted(() -> assertThat(page.findProblemsAfter(change)).contains(expectedProblem));
  }

  @Test
  void headlineStaysInViewWhenThePageScrolls() {
    waitUntilAsserted(() -> assertThat(page.isVisibleAtPageEnd("#summary")).isTrue());
  }

  @Test
  void chartsOfANewPageStartWithTheNodesHistory() {
    // The page itself needs 30 s to span that time, and is reloaded at each attempt.
    waitUntilAsserted(
        () -> {
          page.reload();
          await().atMost(TIMEOUT).until(() -> !page.readTexts("#requests text").isEmpty());
          assertThat(page.readTexts("#requests text").getLast()).matches("([3-9]\\d|\\d{3}) s ago");
          assertThat(page.readAttributes("#requests path", "d").getLast()).matches(".*(L[^L]+){4}");
        });
  }

  @Test
  void hotKeyAndItsSlowRequestStayText() {
    Key key = Key.of("<img src=x onerror=\"document.title='changed'\">hot");
    waitUntilAsserted(
        () -> {
          IntStream.range(0, 200)
              .mapToObj(_ -> client.getAsync(key, ReadOptions.ANY))
              .toList()
              .forEach(CompletableFuture::join);
          client.writeAsync(key, Write.update(Map.of("a", "1")).withMasterSite(1)).join();
          page.showDiagnosis();
          assertThat(readText("#hot-keys")).contains("<img src=x");
          assertThat(page.readTexts("#slow-requests tr"))
              .anyMatch(row -> row.contains("<img src=x") && row.contains("forward to us-east"));
        });
    assertThat(page.readTagNames("#hot-keys td *, #slow-requests td *")).isEmpty();
  }

  @Test
  void pageOfADeadNodeShowsNoNodeAsReady() throws IOException {
    waitUntilAsserted(() -> assertThat(readText("#nodes")).contains("ready"));

    cluster.killNode(node.name());

    waitUntilAsserted(
        () ->
            assertThat(readText("body"))
                .contains("This node does not answer")
                .doesNotContain("ready"));
  }

  @Test
  void lookupTellsMissingPresentAndDeletedKeysApart() {
    waitForLookup("phases", "missing");
    client.update("phases", Map.of("a", "1"));
    waitForLookup("phases", "present,");
    client.delete("phases");
    waitForLookup("phases", "deleted");
  }

  @Test
  void refreshKeepsTheSelection() {
    String cell = "#nodes tr:nth-child(2) td:nth-child(2)";
    waitUntilAsserted(() -> assertThat(readText(cell)).isEqualTo(node.name()));
    page.selectText(cell);

    await()
        .atMost(TIMEOUT)
        .during(Duration.ofSeconds(5))
        .until(() -> page.readSelection().equals(node.name()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<b>bold</b>",
        "<img src=x onerror=\"document.title='changed'\">",
        "</p><script>document.title='changed'</script>",
        "a&amp;b/../c?d=%41#e+f Zoë"
      })
  void keyWithMarkupStaysText(String key) {
    client.update(key, Map.of("name", "Ada"));
    waitUntilAsserted(
        () -> {
          page.locateKey(key);
          assertThat(page.readTexts("#location"))
              .singleElement()
              .asString()
              .startsWith(key + ": version 1, master us-");
          assertThat(page.readTexts("#replicas td:nth-child(3)"))
              .containsExactly("1", "1", "1", "1");
        });
    assertThat(page.readTagNames("#location *, #replicas td *")).isEmpty();
    assertThat(page.readTexts("title")).containsExactly("Lineal status");
  }

  private void reportVerification(int nodeId, String differingKeyCount, String complete) {
    List<String> words = List.of("report-verification", "0", differingKeyCount, complete, "true");
    client.getAdmin().runCommandAsync(nodeId, words).join();
  }

  private void waitForLookup(String key, String expected) {
    waitUntilAsserted(
        () -> {
          page.locateKey(key);
          assertThat(readText("#location")).startsWith(key).contains(expected);
        });
  }

  private String readText(String selector) {
    return String.join("\n", page.readTexts(selector));
  }

  /** A write for two sites takes the WAN's round trip, so its latency is well above 1 ms. */
  private void sendRequests() {
    IntStream.range(0, 200)
        .mapToObj(index -> Key.of("load:" + index))
        .flatMap(
            key ->
                Stream.of(
                    client.writeAsync(key, Write.update(Map.of("a", "1")).withSiteCount(2)),
                    client.getAsync(key, ReadOptions.ANY),
                    client.getAsync(key, ReadOptions.LATEST)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(MatchResult::group).toList();
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(250)).untilAsserted(assertion);
  }
}
