package io.lineal.core.log;

import io.lineal.core.health.ReplicaHealth;
import io.lineal.core.message.Message.KeepAlive;
import io.lineal.core.message.Message.StandbyStatus;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A leader's feeds to the other replicas of its site. */
public final class Standbys {
  private final ReplicaView replica;
  private final ReplicaHealth health;
  private final Appender appender;
  private final Leadership leadership;
  private final PartitionLog.Writer log;
  private final long epoch;
  private final Map<Integer, StandbyFeed> feeds = new TreeMap<>();

  public Standbys(
      ReplicaView replica,
      ReplicaHealth health,
      Appender appender,
      Leadership leadership,
      PartitionLog.Writer log) {
    this.replica = replica;
    this.health = health;
    this.appender = appender;
    this.leadership = leadership;
    this.log = log;
    this.epoch = log.getEpoch();
  }

  public Collection<StandbyFeed> getFeeds() {
    return feeds.values();
  }

  /** Follows the placement, and sends heartbeats. */
  public void tick() {
    List<Integer> nodes = replica.runtime().getLocalNodes();
    for (int node : nodes) {
      if (node != replica.runtime().settings().node()) {
        getFeed(node);
      }
    }
    for (Iterator<StandbyFeed> iterator = feeds.values().iterator(); iterator.hasNext(); ) {
      StandbyFeed feed = iterator.next();
      if (!feed.isLive() && !nodes.contains(feed.getNode())) {
        feed.close();
        iterator.remove();
      }
    }
    if (leadership.isActive()) {
      feeds.values().forEach(StandbyFeed::confirmReadyPosition);
    }
    sendHeartbeats();
    limitAppends();
  }

  public void handleStatus(int node, StandbyStatus status) {
    if (status.epoch() == epoch) {
      getFeed(node).handleStatus(status);
      limitAppends();
    }
  }

  /** O3: the slowest standby that is advancing sets the rate of appends. */
  private void limitAppends() {
    long allowedBytes = Long.MAX_VALUE;
    for (StandbyFeed feed : feeds.values()) {
      allowedBytes = Math.min(allowedBytes, feed.updateAllowedBytes());
    }
    appender.getBudget().setAllowedBytes(allowedBytes);
  }

  public void renewContacts() {
    feeds.values().forEach(StandbyFeed::renewContact);
  }

  public void sendCommits() {
    feeds.values().forEach(StandbyFeed::sendCommit);
  }

  public void close() {
    feeds.values().forEach(StandbyFeed::close);
  }

  public void pushEntries() {
    feeds.values().forEach(StandbyFeed::pushEntries);
  }

  public void sendHeartbeats() {
    KeepAlive keepAlive =
        new KeepAlive(
            epoch,
            health.getClock().getStarvationNanos(),
            health.getSiteContacts().getStableSites());
    for (StandbyFeed feed : feeds.values()) {
      replica.runtime().send(feed.getNode(), keepAlive);
      feed.sendHeartbeat();
    }
  }

  /**
   * Returns true if every replica of the site has a checkpoint from which it can replay the log.
   */
  public boolean canAllReplicasReplay() {
    long trimmedPosition = log.getFirstPosition() - 1;
    return replica.getCheckpoint().position() >= trimmedPosition
        && feeds.values().stream()
            .allMatch(feed -> feed.getCheckpointPosition() >= trimmedPosition);
  }

  /**
   * B11: returns true if every standby follows this leader, and none lacks fewer imports. Such a
   * standby may be too impaired for a handover (B7), and a forced recovery would give up what it
   * has.
   */
  public boolean isLeaderBestSource() {
    long missingCount = replica.state().getProgress().countMissingImports();
    return feeds.values().stream()
        .allMatch(
            feed ->
                feed.isFollowing()
                    && (!feed.isCurrent()
                        || feed.findMissingImportCount(log.getRecoveredPosition())
                                .orElse(missingCount)
                            >= missingCount));
  }

  public boolean isAnyBacklogged() {
    return feeds.values().stream().anyMatch(StandbyFeed::isBacklogged);
  }

  /** Returns true if a standby has been silent for {@code minNanos} to {@code maxNanos}. */
  public boolean isAnySilent(long minNanos, long maxNanos) {
    return feeds.values().stream()
        .mapToLong(StandbyFeed::getSilenceNanos)
        .anyMatch(silenceNanos -> silenceNanos >= minNanos && silenceNanos < maxNanos);
  }

  public int countSynchronized() {
    return (int)
        feeds.values().stream().filter(feed -> feed.isSynchronized() && feed.isHealthy()).count();
  }

  /** Returns the most preferred node that could take over and is not impaired, or null. */
  public @Nullable Integer findHealthySuccessor() {
    return findSuccessor(StandbyFeed::isHealthy);
  }

  /** Returns the most preferred node that could take over and whose feed matches, or null. */
  public @Nullable Integer findSuccessor(Predicate<StandbyFeed> filter) {
    for (int node : replica.runtime().getLocalNodes()) {
      StandbyFeed feed = feeds.get(node);
      if (feed != null && feed.isSynchronized() && filter.test(feed)) {
        return node;
      }
    }
    return null;
  }

  /**
   * Returns the best node to follow a leader that must stop, or null. One that is starved or behind
   * still lets the leader finish its requests, which a failover would leave unknown.
   */
  public @Nullable Integer findLastResortSuccessor() {
    return feeds.values().stream()
        .filter(StandbyFeed::isPromotable)
        .max(
            Comparator.comparing(StandbyFeed::isHealthy)
                .thenComparingLong(feed -> -feed.getSilenceNanos()))
        .map(StandbyFeed::getNode)
        .orElse(null);
  }

  private StandbyFeed getFeed(int node) {
    return feeds.computeIfAbsent(node, _ -> new StandbyFeed(replica, appender, log, node));
  }
}
