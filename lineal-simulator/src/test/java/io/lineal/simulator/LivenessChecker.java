package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.lineal.core.ReplicaStatus;
import io.lineal.core.ReplicaStatus.PrefixStatus;
import io.lineal.core.SiteCommand;
import io.lineal.core.SiteCondition;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.Sweep;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks that a cluster recovers once its faults have ended. */
final class LivenessChecker {
  private static final long RECOVERY_TIMEOUT = 60 * SECOND;
  private static final long CALL_TIMEOUT = 5 * SECOND;

  // The core's deliberate waits: before it hands over to a node that failed to lead, and before it
  // completes a checkpoint of a partition with few writes (an interval, then a paced flush).
  private static final long FAILED_HANDOVER_PENALTY = 60 * SECOND;
  private static final long MAX_CHECKPOINT_DELAY = 240 * SECOND;

  /** A round takes three checkpoints, and the floor may need several rounds after a takeover. */
  private static final int MAX_PURGE_CHECKPOINT_COUNT = 12;

  private final Cluster cluster;
  private final Environment environment;
  private final Client client;

  LivenessChecker(Cluster cluster, Client client) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.client = client;
  }

  /**
   * X4: the other sites' leaders have equal cursors, and their replicas have every write that any
   * of them committed. Their records may still differ, because a copy (S6) of the isolated site's
   * write is not relayed.
   */
  void checkConvergenceWithout(int isolatedSite) {
    List<Node> nodes = cluster.nodes.stream().filter(node -> node.site != isolatedSite).toList();
    waitUntil(
        "no convergence without a site",
        RECOVERY_TIMEOUT,
        () ->
            hasLeaders()
                && nodes.stream()
                        .filter(Node::isLeader)
                        .map(node -> node.getStatus().cursor())
                        .distinct()
                        .count()
                    == 1
                && nodes.stream()
                    .allMatch(
                        node -> hasCommittedVersions(node, isolatedSite) || awaitsSweep(node)));
  }

  /** G6: a leader that has restarted from before a purge cannot be copied until it is complete. */
  private boolean awaitsSweep(Node node) {
    Node leader = cluster.selectLeader(node.site);
    PurgeRound round = cluster.timelines.getMembership(node.site).purge().completed();
    return !cluster.configuration.importsByValue()
        && node != leader
        && !node.getCursor().covers(round.horizon())
        && !leader.getCursor().covers(round.end());
  }

  void checkConvergence() {
    waitUntil(
        "no convergence",
        RECOVERY_TIMEOUT,
        () ->
            hasLeaders()
                && areReplicasReadable()
                && cluster.nodes.stream().allMatch(this::hasAppliedWholeLog)
                && areReplicasIdentical()
                && hasCommittedVersions(cluster.nodes.getFirst(), /* exceptSite= */ -1)
                && areCursorsEqual());
    checkLostInsertsHidden();
  }

  /** E1: every record that expires within the next 20 s is deleted, with no request for it. */
  void checkExpiredRecordsDeleted() {
    long limitMillis = environment.getTrueMillis() + Duration.ofSeconds(20).toMillis();
    waitUntil(
        "expired record not deleted",
        RECOVERY_TIMEOUT,
        () ->
            cluster.timelines.getKeys().stream()
                .allMatch(key -> cluster.timelines.getLatest(key).expiryMillis() > limitMillis));
  }

  /** H1: every impairment ends with its cause. */
  void checkReplicasHealthy() {
    waitUntil(
        "replica stays impaired",
        RECOVERY_TIMEOUT,
        () -> cluster.nodes.stream().allMatch(node -> node.getStatus().healthy()));
  }

  private boolean areCursorsEqual() {
    return cluster.nodes.stream().map(node -> node.getStatus().cursor()).distinct().count() == 1;
  }

  /** M6, F8: every rebuild ends, and every order to undrain takes effect. */
  void checkSitesServing() {
    waitUntil("site does not serve", 2 * RECOVERY_TIMEOUT, cluster.operator::isIdle);
  }

  /** M6: once {@code site} is drained, the others write every key without it, new keys too. */
  void checkDrain(int site) {
    Runnable undrain = cluster.operator.drain(site);
    waitUntil("drain does not end", RECOVERY_TIMEOUT, () -> cluster.operator.isDrained(site));
    Runnable heal = cluster.network.isolateSite(site);
    Key newKey = Key.of("inserted while drained");
    cluster.timelines.getTimeline(newKey);
    cluster
        .prefixOperator
        .listExpectedPrefixes()
        .forEach(status -> cluster.timelines.getTimeline(Key.of(status.prefix() + " " + newKey)));
    int otherSite = cluster.getActiveSites().without(site).toList().getFirst();
    checkKeysServed(
        "not writable without a drained site",
        key -> writeKey(otherSite, key, /* siteCount= */ 1),
        this::isMasterLogFull);
    heal.run();
    undrain.run();
    waitUntil(
        "insert record does not return",
        RECOVERY_TIMEOUT,
        () ->
            cluster.operator.isIdle()
                && cluster.timelines.getInsertRecord(newKey).masterSite()
                    == cluster.getActiveSites().toList().getFirst());
  }

  /** M9: every leader reports exactly the operator's prefixes, each at its home site. */
  void checkPrefixesAtHome() {
    waitUntil(
        "prefix is not at its home site",
        RECOVERY_TIMEOUT,
        () ->
            hasLeaders()
                && cluster.nodes.stream()
                    .filter(Node::isLeader)
                    .allMatch(
                        node -> cluster.prefixOperator.areOrdersDone(node.getStatus().prefixes())));
  }

  /** M9: a site that is cut off reads an absent key under its prefix at LATEST, and inserts it. */
  void checkPrefixesServeAlone() {
    for (PrefixStatus status : cluster.prefixOperator.listExpectedPrefixes()) {
      int site = status.homeSite();
      List<Key> keys = List.of(Key.of(status.prefix() + " inserted while cut off"));
      // F11: a site that has just restarted serves alone only once another one has confirmed it.
      waitUntil(
          "site stays unconfirmed",
          RECOVERY_TIMEOUT,
          () ->
              cluster.selectLeader(site).getStatus().siteCondition().state()
                  != SiteCondition.State.UNCONFIRMED);
      Runnable heal = cluster.network.isolateSite(site);
      checkKeysServed(
          "prefix not readable alone",
          keys,
          key -> readKey(site, key, ReadLevel.LATEST),
          _ -> false);
      checkKeysServed(
          "prefix not writable alone",
          keys,
          key -> writeKey(site, key, /* siteCount= */ 1),
          this::isMasterLogFull);
      heal.run();
    }
  }

  /** F6, B5: each site reads and writes the records that it masters, whatever else it lacks. */
  void checkMasteredKeysAvailable(int isolatedSite) {
    confirmIfStopped(isolatedSite);
    SiteSet otherSites = cluster.getActiveSites().without(isolatedSite);
    if (otherSites.size() == 1) {
      confirmIfStopped(otherSites.toList().getFirst());
    }
    if (cluster.configuration.importsByValue()) {
      waitUntil("replica not readable", RECOVERY_TIMEOUT, this::areReplicasReadable);
    }
    checkKeysServed("mastered key not readable", this::readAtMaster, this::isInTransit);
    checkKeysServed(
        "mastered key not writable",
        key -> writeKey(cluster.timelines.getMasterSite(key), key, /* siteCount= */ 1),
        key -> isInTransit(key) || isMasterLogFull(key));
  }

  /**
   * F11: the operator confirms {@code isolatedSite} if none of its replicas has run since it last
   * reached the other sites. Otherwise they must confirm each other.
   */
  private void confirmIfStopped(int isolatedSite) {
    List<Node> nodes = cluster.getNodes(isolatedSite);
    waitUntil("no leader", RECOVERY_TIMEOUT, () -> nodes.stream().anyMatch(Node::isLeader));
    // Lets a confirmed standby answer a leader that has just restarted.
    environment.loop.runFor(SECOND);
    if (nodes.stream().allMatch(LivenessChecker::isUnconfirmed)) {
      nodes.forEach(node -> node.run(replica -> replica.handleCommand(new SiteCommand.Confirm())));
    }
  }

  private static boolean isUnconfirmed(Node node) {
    ReplicaStatus status = node.getStatus();
    return status.siteCondition().state() == SiteCondition.State.UNCONFIRMED
        || !(status.leader() || status.readable());
  }

  /** F10: a site that was taken over answers nothing once it reaches another one. */
  void checkRetired(int site) {
    waitUntil(
        "lost site does not retire",
        RECOVERY_TIMEOUT,
        () -> cluster.getNodes(site).stream().noneMatch(node -> node.getStatus().readable()));
  }

  void checkKeysWritable() {
    checkKeysServed(
        "not writable",
        key -> writeKey(cluster.drawSite(), key, /* siteCount= */ cluster.drawSiteCount()),
        _ -> false);
  }

  /** S5: after its first entry, the changes that a log keeps fit in the retention. */
  void checkLogsTrimmed() {
    long retentionBytes = cluster.configuration.retentionBytes();
    waitUntil(
        "log not trimmed",
        MAX_CHECKPOINT_DELAY + RECOVERY_TIMEOUT,
        () ->
            cluster.getActiveSites().stream()
                .allMatch(site -> computeRetainedBytes(site) <= retentionBytes));
  }

  /** G5: in the end, no disk has a tombstone or a marker, except one that a lost site wrote. */
  void checkTombstonesRemoved() {
    waitUntil(
        "tombstone not removed",
        MAX_PURGE_CHECKPOINT_COUNT * MAX_CHECKPOINT_DELAY,
        () -> cluster.nodes.stream().noneMatch(this::hasTombstone));
  }

  private boolean hasTombstone(Node node) {
    for (Key key : node.getDisk().getKeys()) {
      byte[] header = node.getDisk().getIndexedHeader(key);
      if (!RecordFormat.isPresent(header, 0)
          && (Sweep.isMarker(header)
              || !cluster.timelines.getTimeline(key).isLost(RecordFormat.getVersion(header, 0)))) {
        return true;
      }
    }
    return false;
  }

  void checkPreferredLeaders() {
    waitUntil(
        "preferred node does not lead",
        FAILED_HANDOVER_PENALTY + RECOVERY_TIMEOUT,
        () ->
            cluster.nodes.stream()
                .allMatch(
                    node ->
                        node.isLeader() == (node.id == cluster.getNodeIds(node.site).getFirst())));
  }

  private long computeRetainedBytes(int site) {
    return cluster.getLog(site).getRetainedEntries().stream()
        .skip(1)
        .mapToLong(entry -> entry.length - LogEntry.parse(entry).changesOffset())
        .sum();
  }

  private Client.Call readAtMaster(Key key) {
    return readKey(cluster.timelines.getMasterSite(key), key, ReadLevel.MONOTONIC);
  }

  private Client.Call readKey(int site, Key key, ReadLevel level) {
    long deadlineNanos = environment.loop.getNanos() + CALL_TIMEOUT;
    return client.read(site, new ReadRequest(0, key, deadlineNanos, level, 0));
  }

  private Client.Call writeKey(int site, Key key, int siteCount) {
    byte[] name = "final".getBytes(UTF_8);
    WriteRequest request =
        new WriteRequest(
            0,
            key,
            environment.loop.getNanos() + CALL_TIMEOUT,
            environment.random.nextLong(),
            Operation.UPDATE,
            new FieldsBuilder().set(name, name).build(),
            WriteRequest.UNCONDITIONAL,
            siteCount,
            WriteRequest.AUTOMATIC_MASTER);
    return client.write(site, cluster.timelines.registerWrite(request));
  }

  private void checkKeysServed(
      String property, Function<Key, Client.Call> call, Predicate<Key> isExempt) {
    checkKeysServed(property, cluster.timelines.getKeys(), call, isExempt);
  }

  /** Repeats {@code call} for each key until it succeeds or {@code isExempt} holds. */
  private void checkKeysServed(
      String property,
      Collection<Key> keys,
      Function<Key, Client.Call> call,
      Predicate<Key> isExempt) {
    Map<Key, Client.Call> calls = new TreeMap<>();
    keys.forEach(key -> calls.put(key, call.apply(key)));
    waitUntil(
        property,
        RECOVERY_TIMEOUT,
        () -> {
          calls
              .entrySet()
              .removeIf(entry -> hasSucceeded(entry.getValue()) || isExempt.test(entry.getKey()));
          calls.replaceAll((key, last) -> last.isDone() ? call.apply(key) : last);
          return calls.isEmpty();
        });
  }

  private static boolean hasSucceeded(Client.Call call) {
    Reply reply = call.getFinalReply();
    return reply != null && reply.status() == Status.OK;
  }

  /** M2: nobody masters a record until the move has reached its new master. */
  private boolean isInTransit(Key key) {
    Version latest = cluster.timelines.getLatest(key);
    if (latest.number() > 0 && cluster.timelines.isAbsent(key)) {
      // G3: a release is a move, whose mutations an insert site with the tombstone may still lack.
      Node leader = cluster.selectLeader(cluster.timelines.getMasterSite(key));
      if (leader.getDisk().getValue(key) != null
          && (leader.site != latest.masterSite() || !leader.getStatus().readable())) {
        return true;
      }
    } else if (latest.number() > 0) {
      return !cluster.timelines.getTimeline(key).isLogged(latest.masterSite(), latest.number());
    }
    // B6: a site that has moved the insert record may be the only one with its inserts.
    return cluster.timelines.getInsertRecord(key).version() > 0;
  }

  /** S4: a site that is cut off cannot trim, and refuses writes at the limit. */
  private boolean isMasterLogFull(Key key) {
    Node leader = cluster.selectLeader(cluster.timelines.getMasterSite(key));
    return leader.getStatus().logBytes() >= cluster.configuration.maxLogBytes();
  }

  private boolean hasLeaders() {
    return cluster.nodes.stream().allMatch(Node::isRunning)
        && cluster.getActiveSites().stream()
            .allMatch(site -> cluster.getNodes(site).stream().filter(Node::isLeader).count() == 1);
  }

  private boolean areReplicasReadable() {
    return cluster.nodes.stream().allMatch(node -> node.getStatus().readable());
  }

  private boolean hasAppliedWholeLog(Node node) {
    return node.getStatus().position() == cluster.getLog(node.site).getLastPosition();
  }

  private boolean areReplicasIdentical() {
    List<Node> nodes = cluster.nodes;
    for (Key key : cluster.timelines.getKeys()) {
      byte[] expected = findRecord(nodes.getFirst(), key);
      if (!nodes.stream().allMatch(node -> Arrays.equals(findRecord(node, key), expected))) {
        return false;
      }
    }
    return true;
  }

  /** Returns true if {@code node} has every version that a site other than the given committed. */
  private boolean hasCommittedVersions(Node node, int exceptSite) {
    for (Key key : cluster.timelines.getKeys()) {
      byte[] record = findRecord(node, key);
      long stored = record == null ? 0 : RecordFormat.getVersion(record, 0);
      for (Commit commit = cluster.timelines.getTimeline(key).getLatest();
          commit.version.number() > stored && !(commit.released && record == null);
          commit = requireNonNull(commit.previous)) {
        if (commit.origin != exceptSite) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * A released tombstone, or a lost insert, may stay on a disk. {@link #checkLostInsertsHidden}
   * checks the reads.
   */
  private byte @Nullable [] findRecord(Node node, Key key) {
    byte[] record = node.getDisk().getValue(key);
    if (record == null || Sweep.isMarker(record)) {
      return null;
    }
    long version = RecordFormat.getVersion(record, 0);
    Timeline timeline = cluster.timelines.getTimeline(key);
    return timeline.getCommit(version).released
            || (cluster.timelines.isAbsent(key)
                && (timeline.isLost(version) || isInLostRange(node, record)))
        ? null
        : record;
  }

  private boolean isInLostRange(Node node, byte[] record) {
    return cluster.timelines.getMembership(node.site).lostRanges().stream()
        .anyMatch(
            range ->
                range.contains(
                    RecordFormat.getOrigin(record, 0), RecordFormat.getSequence(record, 0)));
  }

  /**
   * Every replica has converged, so one that returned a lost insert would disagree with the rest.
   */
  private void checkLostInsertsHidden() {
    for (Key key : cluster.timelines.getKeys()) {
      for (Node node : cluster.nodes) {
        if (cluster.timelines.isAbsent(key) && node.getDisk().getValue(key) != null) {
          environment.count(Coverage.HIDDEN_INSERT);
          long latestVersion = cluster.timelines.getLatest(key).number();
          ReadRequest read =
              new ReadRequest(0, key, environment.loop.getNanos() + CALL_TIMEOUT, ReadLevel.ANY, 0);
          cluster.replyChecker.submitRead(
              node,
              read,
              reply ->
                  Violation.require(
                      reply.status() != Status.OK
                          || reply.getVersion() == 0
                          || isCurrentOrLater(key, latestVersion, reply.getVersion()),
                      "lost insert returned",
                      "%s has %s",
                      node,
                      key));
        }
      }
    }
  }

  private boolean isCurrentOrLater(Key key, long currentVersion, long version) {
    return version >= currentVersion && !cluster.timelines.getTimeline(key).isLost(version);
  }

  private void waitUntil(String property, long timeoutNanos, BooleanSupplier condition) {
    if (!environment.loop.runUntil(condition, timeoutNanos)) {
      throw new Violation(property, "after %d s%n%s", timeoutNanos / SECOND, describeNodes());
    }
  }

  private String describeNodes() {
    return cluster.nodes.stream().map(node -> node + " " + node.getStatus()).collect(joining("\n"));
  }
}
