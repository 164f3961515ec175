package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.format.Sweep;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * G3, G5 to G7: site 1 returns to disks from before a round. Imports are by reference, so its
 * replay of the log leaves its cursor below the round's end.
 */
class PurgeOldDiskScenarioTest extends PurgeScenario {
  private static final Key NEW_KEY = Key.of("new");

  PurgeOldDiskScenarioTest() {
    super(/* importsByValue= */ false, /* retentionBytes= */ 500);
    liveness.checkSitesServing();
    cluster.prefixOperator.setHomeSite("new", 1);
    liveness.checkPrefixesAtHome();
    awaitVersion(update(1, KEY, "name"));
    awaitVersion(update(2, OTHER_KEY, "name"));
  }

  @Test
  void formerMasterDoesNotAnswerALatestReadWithItsReleasedTombstone() {
    Runnable restoreDisks = saveDisks(1);
    awaitVersion(update(2, OTHER_KEY, "email"));
    purgeKey();
    awaitVersion(update(0, KEY, "name"));
    stallStreamsTo(1);
    restoreDisks.run();

    Client.Call read = readLatest(1, KEY);
    waitUntil(read::isDone);

    assertThat(read.getFinalReply()).isNull();
    assertThat(awaitVersion(update(1, NEW_KEY, "name"))).isPositive();
  }

  /** R6: the key is absent at site 1, and its versions are below the floor, but not purged. */
  @Test
  void siteBelowTheEndAcknowledgesAWriteOnlyOnceItHasTheRecord() {
    Runnable restoreDisks = saveDisks(1);
    Key key = Key.of("missed");
    awaitVersion(update(0, key, "name"));
    purgeKey();
    stallStreamsTo(1);
    restoreDisks.run();
    environment.loop.runFor(5 * SECOND);
    Node leader = cluster.selectLeader(1);
    List<Long> versionsAtReply = new ArrayList<>();

    submitUpdate(1, key, _ -> versionsAtReply.add(leader.getStore().peekVersion(key)));
    waitUntil(() -> !versionsAtReply.isEmpty());

    assertThat(versionsAtReply).containsExactly(getPurge(1).completed().versionFloor());
    assertThat(leader.getCursor().covers(getPurge(1).completed().end())).isFalse();
  }

  @Test
  void replicaIgnoresAPurgedVersionThatAnOlderOneHasLoggedAgain() {
    Node leader = cluster.getNodes(1).getFirst();
    Node standby = cluster.getNodes(1).getLast();
    SimulatedDisk oldDisk = createCheckpointedImages(1).getFirst();
    var _ = cluster.getLog(0).suspendTrimming();
    Key key = Key.of("moved");
    awaitVersion(update(0, key, "name"));
    awaitVersion(moveKey(key, 2));
    deleteKey(2, key);
    liveness.checkTombstonesRemoved();
    cluster.network.stallStreams(2, 1, RETENTION);
    standby.getDisk().persistChanges(standby.getDisk().getChangeCount());
    standby.crash();
    leader.crash();
    leader.replaceDisk(oldDisk);
    leader.start();
    waitUntil(() -> leader.getCursor().get(0) == cluster.selectLeader(0).getCursor().get(0));
    environment.loop.runFor(SECOND);

    leader.crash();
    standby.start();
    waitUntil(standby::isLeader);

    assertThat(standby.getDisk().getValue(key)).isNull();
  }

  @Test
  void sweepKeepsARecordThatIsNewerThanItsSource() {
    Runnable restoreDisks = saveDisks(1);
    writeAtSiteTwoUntilOnlyACopyHelps();
    purgeKey();
    cluster.network.stallStreams(1, 0, RETENTION);
    cluster.network.stallStreams(1, 2, RETENTION);
    List<Runnable> deliveries =
        Stream.of(0, 2).map(site -> cluster.selectLeader(site).getStore().holdScanPages()).toList();
    restoreDisks.run();
    long version = awaitVersion(update(1, NEW_KEY, "name"));

    deliveries.forEach(Runnable::run);
    waitUntil(() -> cluster.selectLeader(1).getCursor().covers(getPurge(1).completed().end()));

    assertThat(environment.getCoverage()).containsKey(Coverage.RECORD_SWEPT);
    assertThat(cluster.selectLeader(2).getDisk().getValue(NEW_KEY)).isNull();
    assertThat(awaitVersion(readLatest(1, NEW_KEY))).isEqualTo(version);
  }

  @Test
  void replaySkipsTheDeltasOfARecordThatWasSwept() {
    awaitVersion(update(1, KEY, "city"));

    assertDeltasAreReplayedOverTheMarker();
  }

  /** The key's insert is mutation 1 of site 0, and its marker has round 1 in the same field. */
  @Test
  void replayDoesNotTakeAMarkerForThePredecessorOfADelta() {
    assertDeltasAreReplayedOverTheMarker();
  }

  private void assertDeltasAreReplayedOverTheMarker() {
    Runnable restoreDisks = saveDisks(1);
    Node leader = cluster.getNodes(1).getFirst();
    byte[] oldCheckpoint = requireNonNull(leader.getDisk().getMetadata());
    awaitVersion(update(1, KEY, "email"));
    awaitVersion(update(1, KEY, "password"));
    writeAtSiteTwoUntilOnlyACopyHelps();
    purgeKey();
    restoreDisks.run();
    waitUntil(() -> Sweep.isMarker(leader.getDisk().getIndexedHeader(KEY)));

    // The marker is durable, but no checkpoint since the restart is.
    leader.getDisk().persistChanges(leader.getDisk().getChangeCount());
    cluster.getNodes(1).forEach(Node::crash);
    leader.getDisk().setMetadata(oldCheckpoint);
    leader.start();
    waitUntil(leader::isLeader);

    cluster.getNodes(1).getLast().start();
    liveness.checkConvergence();
    assertThat(awaitVersion(readAny(1, KEY))).isZero();
  }

  /** Site 2 needs a copy, and a sweep from site 1 would remove the record that site 1 lacks. */
  @Test
  void siteBelowTheEndIsNoSourceOfASweep() {
    Runnable restoreSiteTwo = saveDisks(2);
    for (int count = 0; count < 20; count++) {
      awaitVersion(update(1, KEY, "name"));
    }
    Runnable restoreSiteOne = saveDisks(1);
    Key key = Key.of("missed");
    long version = awaitVersion(update(2, key, "name"));
    purgeKey();
    var _ = cluster.network.isolateSite(0);
    cluster.network.stallStreams(2, 1, RETENTION);

    restoreSiteOne.run();
    restoreSiteTwo.run();
    environment.loop.runFor(30 * SECOND);

    assertThat(cluster.selectLeader(1).getDisk().getValue(key)).isNull();
    assertThat(awaitVersion(readLatest(2, key))).isEqualTo(version);
  }

  /** Returns the action that restarts the nodes of {@code site} on their current disks. */
  private Runnable saveDisks(int site) {
    List<SimulatedDisk> images = createCheckpointedImages(site);
    return () -> {
      List<Node> nodes = cluster.getNodes(site);
      nodes.forEach(Node::crash);
      for (int index = 0; index < nodes.size(); index++) {
        nodes.get(index).replaceDisk(images.get(index));
        nodes.get(index).start();
      }
    };
  }

  /** The log of {@code site} keeps all entries that the returned images need. */
  private List<SimulatedDisk> createCheckpointedImages(int site) {
    environment.loop.runFor(RETENTION / 2);
    var _ = cluster.getLog(site).suspendTrimming();
    return cluster.getNodes(site).stream()
        .map(node -> node.getDisk().createCrashImage(environment))
        .toList();
  }

  /** These exceed the history and the retention of site 2. */
  private void writeAtSiteTwoUntilOnlyACopyHelps() {
    for (int count = 0; count < 20; count++) {
      awaitVersion(update(2, OTHER_KEY, "name"));
    }
  }

  private void purgeKey() {
    deleteKey(1, KEY);
    liveness.checkTombstonesRemoved();
  }

  private void stallStreamsTo(int site) {
    cluster.getActiveSites().without(site).stream()
        .forEach(source -> cluster.network.stallStreams(source, site, RETENTION));
  }

  private Client.Call readLatest(int site, Key key) {
    long deadlineNanos = environment.loop.getNanos() + TIMEOUT;
    return client.read(site, new ReadRequest(0, key, deadlineNanos, ReadLevel.LATEST, 0));
  }
}
