package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Inserts an expiring record, and starts nodes with wrong clocks. */
abstract class ExpiryScenario extends ScriptedScenario {
  static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;
  static final int TTL_SECONDS = 120;

  ExpiryScenario() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void insertRecord() {
    liveness.checkConvergence();
    runSeconds(5);
    insertExpiring(KEY, TTL_SECONDS);
    liveness.checkConvergence();
  }

  /** Restarts sites 0 and 1 together, while site 2 is cut off. */
  void startTwoSites(int wrongSite, long errorMillis) {
    cluster.timelines.expiryChecker.setStepTolerance(2 * YEAR_MILLIS);
    var _ = cluster.network.isolateSite(2);
    restartNodes(cluster.getNodes(wrongSite), errorMillis);
    restartNodes(cluster.getNodes(1 - wrongSite), /* errorMillis= */ 0);
    runSeconds(10);
  }

  static void restartNodes(List<Node> nodes, long errorMillis) {
    nodes.forEach(Node::crash);
    nodes.forEach(node -> node.setExpiryClockError(errorMillis));
    nodes.forEach(Node::start);
  }

  /** {@link ExpiryChecker} fails if a record expires early or gets a wrong expiry time. */
  void checkRecordsExpireOnTime() {
    insertExpiring(OTHER_KEY, 10);
    runSeconds(11);
    assertThat(cluster.timelines.getLatest(OTHER_KEY).isPresent()).isFalse();
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isTrue();
    runSeconds(TTL_SECONDS - 10);
    assertThat(cluster.timelines.getLatest(KEY).isPresent()).isFalse();
  }

  void insertExpiring(Key key, int ttlSeconds) {
    Write write =
        createExpiringWrite(key, Operation.REPLACE, "user", Duration.ofSeconds(ttlSeconds));
    awaitVersion(client.write(0, write));
  }

  Reply readAt(Node node, ReadLevel level) {
    List<Reply> replies = new ArrayList<>();
    cluster.replyChecker.submitRead(
        node,
        new ReadRequest(0, KEY, environment.loop.getNanos() + SECOND, level, 0),
        replies::add);
    waitUntil(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  void runSeconds(int seconds) {
    environment.loop.runFor(seconds * SECOND);
  }
}
