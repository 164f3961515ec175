package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.LogEntry;
import io.lineal.core.partition.ExpiryClock;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T1, W2, E4: wrong wall clocks end no write ID, feed retention or time to live early. */
class WrongClockScenarioTest extends ScriptedScenario {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  WrongClockScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void establishClockTrust() {
    liveness.checkConvergence();
    environment.loop.runFor(5 * SECOND);
    cluster.timelines.expiryChecker.setStepTolerance(2 * YEAR_MILLIS);
  }

  @Test
  void writeIdOutlastsAClockErrorThatAlternatesAroundTheTolerance() {
    Write write =
        createWrite(KEY, Operation.UPDATE, encodeField("name"), WriteRequest.AUTOMATIC_MASTER);
    long version = awaitVersion(client.write(0, write));
    Node leader = cluster.selectLeader(0);

    for (int index = 0; index < 200; index++) {
      leader.setExpiryClockError(ExpiryClock.TOLERANCE_MILLIS + (index % 2 == 0 ? -200 : 200));
      submitUpdate(0, OTHER_KEY, _ -> {});
      environment.loop.runFor(20 * MILLISECOND);
    }

    assertThat(awaitVersion(client.write(0, write))).isEqualTo(version);
  }

  @Test
  void idempotencyKeyOutlastsTheStartOfAReplicaWhoseClockIsAhead() {
    WriteRequest request =
        new WriteRequest(
            0,
            KEY,
            environment.loop.getNanos() + TIMEOUT,
            environment.random.nextLong(),
            Operation.UPDATE,
            encodeField("name"),
            WriteRequest.UNCONDITIONAL,
            /* siteCount= */ 1,
            /* masterSite= */ 0);
    long fingerprint = IdempotencyStamp.computeFingerprint(request);
    Write write =
        cluster.timelines.registerWrite(
            request.withStamp(
                new IdempotencyStamp(environment.getTrueMillis(), fingerprint, /* tag= */ 0)));
    long version = awaitVersion(client.write(0, write));
    Node leader = cluster.selectLeader(0);
    Node standby =
        cluster.getNodes(0).stream().filter(node -> node != leader).findAny().orElseThrow();

    standby.crash();
    standby.setExpiryClockError(YEAR_MILLIS);
    // The replay then ends before the replica has read another clock.
    Runnable heal =
        cluster.network.cutLinks(
            (source, target) -> source == standby || target == standby,
            /* buffersMessages= */ false);
    standby.start();
    environment.loop.runFor(SECOND);
    heal.run();
    environment.loop.runFor(5 * SECOND);
    leader.crash();
    waitUntil(standby::isLeader);

    write.request = write.request.withAttempt(0, environment.loop.getNanos() + TIMEOUT);
    assertThat(awaitVersion(client.write(0, write))).isEqualTo(version);
  }

  @Test
  void feedsKeepTheirRetentionWhileAllClocksAreBehind() {
    cluster.nodes.forEach(node -> node.setExpiryClockError(-YEAR_MILLIS));
    environment.loop.runFor(900 * SECOND);

    checkRetention(/* laterErrorMillis= */ -YEAR_MILLIS);
  }

  @Test
  void feedsKeepTheirRetentionWhenClocksThatWereBehindAreCorrected() {
    cluster.nodes.forEach(node -> node.setExpiryClockError(-YEAR_MILLIS));
    environment.loop.runFor(5 * SECOND);

    checkRetention(/* laterErrorMillis= */ 0);
  }

  private void checkRetention(long laterErrorMillis) {
    for (int index = 0; index < 20; index++) {
      awaitVersion(update(0, KEY, "name"));
    }
    cluster.nodes.forEach(node -> node.setExpiryClockError(laterErrorMillis));
    // A stop takes a checkpoint, which allows a trim.
    for (Node node : cluster.nodes) {
      node.stop(node::start);
      environment.loop.runFor(5 * SECOND);
    }
    environment.loop.runFor(20 * SECOND);

    assertThat(cluster.getLog(0).getRetainedEntries())
        .filteredOn(entry -> LogEntry.parse(entry).readChanges().hasNext())
        .hasSize(20);
  }

  @Test
  void timeToLiveIgnoresTheWrongClocksOfACutOffSiteInARollingRestart() {
    awaitVersion(update(0, KEY, "name"));
    cluster.getNodes(0).forEach(node -> node.setExpiryClockError(YEAR_MILLIS));
    var _ = cluster.network.isolateSite(0);
    for (Node node : cluster.getNodes(0).reversed()) {
      node.stop(node::start);
      environment.loop.runFor(10 * SECOND);
    }
    Node leader = cluster.selectLeader(0);
    Node standby =
        cluster.getNodes(0).stream().filter(node -> node != leader).findAny().orElseThrow();

    standby.crash();
    standby.start();
    for (int index = 0; index < 100; index++) {
      writeExpiring(leader);
      environment.loop.runFor(20 * MILLISECOND);
      assertThat(RecordFormat.getExpiryMillis(requireNonNull(leader.getDisk().getValue(KEY)), 0))
          .isLessThan(environment.getTrueMillis() + Duration.ofMinutes(2).toMillis());
    }
  }

  private void writeExpiring(Node leader) {
    Write write = createExpiringWrite(Operation.REPLACE, "user", Duration.ofMinutes(1));
    cluster.replyChecker.submitWrite(leader, write, _ -> {});
  }

  @Test
  void replicaThatRestartsAtACutOffSiteIgnoresTheWrongClocksThere() {
    cluster.getNodes(0).forEach(node -> node.setExpiryClockError(YEAR_MILLIS));
    var _ = cluster.network.isolateSite(0);
    Node node = cluster.getNodes(0).getLast();

    node.crash();
    node.start();
    environment.loop.runFor(100 * SECOND);

    List<Long> errorsMillis = new ArrayList<>();
    node.run(
        replica ->
            errorsMillis.add(replica.readClocks().trustedMillis() - environment.getTrueMillis()));
    waitUntil(() -> !errorsMillis.isEmpty());
    assertThat(errorsMillis.getFirst())
        .isBetween(-ExpiryClock.TOLERANCE_MILLIS, ExpiryClock.TOLERANCE_MILLIS);
  }
}
