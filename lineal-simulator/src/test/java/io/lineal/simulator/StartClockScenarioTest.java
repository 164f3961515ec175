package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** E4: requests that arrive between a start with a wrong clock and the first pongs (bug 660). */
@ParameterizedClass(name = "seed={0}, allowsSteadyReplicas={1}")
@CsvSource({"1,false", "2,false", "3,false", "4,false", "1,true", "2,true", "3,true", "4,true"})
class StartClockScenarioTest extends ScriptedScenario {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(30);

  StartClockScenarioTest(long seed, boolean allowsSteadyReplicas) {
    super(
        createEnvironment(seed, allowsSteadyReplicas),
        createConfiguration(
            /* importsByValue= */ true,
            /* retentionBytes= */ 1 << 20,
            /* maxLogBytes= */ 1 << 30,
            FaultRates.NONE));
  }

  private static Environment createEnvironment(long seed, boolean allowsSteadyReplicas) {
    Environment environment = new Environment(seed);
    environment.allowsSteadyReplicas = allowsSteadyReplicas;
    return environment;
  }

  @BeforeEach
  void insertRecord() {
    cluster.timelines.expiryChecker.setStepTolerance(1000);
    liveness.checkConvergence();
    awaitVersion(client.write(0, createExpiringWrite(Operation.REPLACE, "name", TIME_TO_LIVE)));
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
  }

  @Test
  void nodeThatStartsAheadHidesNoRecord() {
    List<Node> nodes = List.of(cluster.getNodes(1).getLast());
    nodes.forEach(Node::crash);
    startNodes(nodes, YEAR_MILLIS);

    checkReads(nodes, /* expectsRecord= */ true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void siteThatStartsAheadHidesNoRecord(int site) {
    restartCluster(Duration.ofSeconds(1), site, YEAR_MILLIS);

    checkReads(cluster.getNodes(site), /* expectsRecord= */ true);
  }

  @Test
  void siteThatStartsBehindReturnsNoExpiredRecord() {
    restartCluster(TIME_TO_LIVE, /* wrongSite= */ 0, -YEAR_MILLIS);

    checkReads(cluster.getNodes(0), /* expectsRecord= */ false);
  }

  @Test
  void siteThatStartsAheadHidesNoRecordIfTheQueuesStartLater() {
    List<Runnable> outageEnds =
        List.of(0, 1, 2).stream()
            .map(site -> cluster.getLog(site).faults.startOutage(_ -> true))
            .toList();
    restartCluster(Duration.ofSeconds(1), /* wrongSite= */ 1, YEAR_MILLIS);
    environment.loop.runFor(8 * SECOND);
    outageEnds.forEach(Runnable::run);

    checkReads(cluster.getNodes(1), /* expectsRecord= */ true);
  }

  @Test
  void siteThatStartsAloneAnswersWithinSixSeconds() {
    var _ = cluster.network.isolateSite(1);
    cluster.getNodes(1).forEach(Node::crash);
    startNodes(cluster.getNodes(1), /* errorMillis= */ 0);
    environment.loop.runFor(2 * SECOND);

    checkReads(cluster.getNodes(1), /* expectsRecord= */ true);
  }

  /** {@link ExpiryChecker} fails if a write stores a wrong expiry time. */
  @ParameterizedTest
  @ValueSource(longs = {365, -365})
  void masterThatStartsWithAWrongClockStoresTheRightExpiryTime(long errorDays) {
    restartCluster(
        Duration.ofSeconds(1), /* wrongSite= */ 0, Duration.ofDays(errorDays).toMillis());

    List<Reply> replies = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      Write write = createExpiringWrite(Operation.REPLACE, "name", TIME_TO_LIVE);
      cluster.replyChecker.submitWrite(cluster.selectLeader(0), write, replies::add);
      environment.loop.runFor(20 * MILLISECOND);
    }

    assertThat(replies).map(Reply::status).contains(Status.OK);
  }

  private void restartCluster(Duration outage, int wrongSite, long errorMillis) {
    cluster.nodes.forEach(Node::crash);
    environment.loop.runFor(outage.toNanos());
    cluster.getNodes(wrongSite).forEach(node -> node.setExpiryClockError(errorMillis));
    cluster.nodes.forEach(Node::start);
  }

  private static void startNodes(List<Node> nodes, long errorMillis) {
    nodes.forEach(node -> node.setExpiryClockError(errorMillis));
    nodes.forEach(Node::start);
  }

  /** Reads and scans for 4 s. {@link ReplyChecker} compares each answer with the true time. */
  private void checkReads(List<Node> nodes, boolean expectsRecord) {
    List<Reply> replies = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      for (Node node : nodes) {
        for (ReadLevel level : ReadLevel.values()) {
          ReadRequest read =
              new ReadRequest(0, KEY, environment.loop.getNanos() + SECOND, level, 0);
          cluster.replyChecker.submitRead(node, read, replies::add);
        }
        cluster.replyChecker.submitScan(node, ScanPosition.atSlot(0));
      }
      environment.loop.runFor(20 * MILLISECOND);
    }

    assertThat(replies)
        .filteredOn(reply -> reply.status() == Status.OK)
        .map(reply -> RecordFormat.isPresent(reply.record(), 0))
        .containsOnly(expectsRecord);
    assertThat(environment.getCoverage()).containsKey(Coverage.SCAN_PAGE);
  }
}
