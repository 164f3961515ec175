package io.lineal.server.placement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * H7: the nodes of the site that should not lead. Each node decides that for itself, by comparing
 * its {@link ServiceDelay} with that of its median peer, so a delay that all share makes none slow
 * (journal/slow-machines.md).
 */
final class SlowNodes {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodes.class);

  static final Duration ROUND = Duration.ofSeconds(1);

  /** The node's delay is the median of this many rounds, so no single pause changes it. */
  private static final int WINDOW_ROUNDS = 11;

  /** A delay that all nodes share shows in the peers' reports up to two rounds later. */
  private static final int SLOW_ROUNDS = 3;

  private static final int FAILURE_LOG_ROUNDS = 30;
  private static final int REPORT_VALIDITY_ROUNDS = 5;
  private static final double SLOW_FACTOR = 2;
  private static final long MIN_MARGIN_NANOS = 750_000;

  /** A longer round trip is the queueing of a saturated site, which needs the handover most. */
  private static final long MAX_MARGIN_NANOS = 5_000_000;

  /** A handover must save this much waiting each second, so an idle node is never slow. */
  private static final double MIN_SAVED_NANOS = 2e9;

  private static final double RECOVERED_FACTOR = 1.25;

  // A node can be slow only while it leads, so each relapse makes its recovery longer.
  private static final int MIN_RECOVERY_ROUNDS = 5;
  private static final int MAX_RECOVERY_ROUNDS = 640;
  private static final int RELAPSE_FACTOR = 4;
  private static final int RELAPSE_ROUNDS = 300;

  /** The part of a node's work that comes with its leaders. */
  private static final double LEADER_SHARE = 0.5;

  private record Received(NodeMessage.DelayReport report, long round) {}

  private final int self;
  private final Map<Integer, Received> receivedByNode = new HashMap<>();
  private final Map<Integer, ServiceDelay> delaysByShard = new HashMap<>();
  private final Deque<ServiceDelay> window = new ArrayDeque<>();
  private final Deque<Long> roundTrips = new ArrayDeque<>();
  private final BitSet failingRounds = new BitSet(WINDOW_ROUNDS);
  private long round;
  private long relapseEndRound;
  private int recoveryRounds;

  /** The consecutive rounds that have contradicted {@link #slow}. */
  private int contraryRoundCount;

  private boolean slow;

  /** True if failures made this node slow. They end with its handover, but its margin must stay. */
  private boolean wasFailing;

  private long failureCount;
  private double requestsPerSecond;

  SlowNodes(int self) {
    this.self = self;
  }

  void setShardDelay(int shardIndex, ServiceDelay delay) {
    delaysByShard.put(shardIndex, delay);
  }

  void handleReport(int node, NodeMessage.DelayReport report) {
    receivedByNode.put(node, new Received(report, round));
  }

  /** Returns the peer whose round trip this round measures. */
  Optional<Integer> selectEchoPeer() {
    return receivedByNode.keySet().stream()
        .skip(round % Math.max(receivedByNode.size(), 1))
        .findFirst();
  }

  void setRequestRate(double requestsPerSecond) {
    this.requestsPerSecond = requestsPerSecond;
  }

  void recordRoundTrip(long roundTripNanos) {
    roundTrips.add(roundTripNanos);
    if (roundTrips.size() > WINDOW_ROUNDS) {
      roundTrips.remove();
    }
  }

  /** {@code totalCount} has the requests that this node was too late or too busy for, in all. */
  void recordFailures(long totalCount) {
    failingRounds.set((int) (round % WINDOW_ROUNDS), totalCount > failureCount);
    failureCount = totalCount;
  }

  Set<Integer> listNodes() {
    Set<Integer> nodes = new HashSet<>();
    receivedByNode.forEach(
        (node, received) -> {
          if (received.report().slow()) {
            nodes.add(node);
          }
        });
    if (slow) {
      nodes.add(self);
    }
    return nodes;
  }

  /** Judges this node, and returns the report for its peers. */
  NodeMessage.DelayReport finishRound() {
    round++;
    receivedByNode.values().removeIf(received -> round - received.round() > REPORT_VALIDITY_ROUNDS);
    window.add(
        delaysByShard.values().stream().reduce(ServiceDelay.NONE, ServiceDelay::combineWorst));
    if (window.size() > WINDOW_ROUNDS) {
      window.remove();
    }
    ServiceDelay own = computeMedian(window);
    long roundTripNanos = computeMedianNanos(roundTrips.stream().mapToLong(Long::longValue));
    if (window.size() == WINDOW_ROUNDS && !receivedByNode.isEmpty()) {
      compareDelays(own, roundTripNanos);
    }
    return new NodeMessage.DelayReport(own, roundTripNanos, requestsPerSecond, slow);
  }

  private void compareDelays(ServiceDelay own, long roundTripNanos) {
    List<NodeMessage.DelayReport> reports =
        receivedByNode.values().stream().map(Received::report).toList();
    ServiceDelay peer =
        computeMedian(reports.stream().map(NodeMessage.DelayReport::delay).toList());
    long peerRoundTripNanos =
        computeMedianNanos(reports.stream().mapToLong(NodeMessage.DelayReport::roundTripNanos));
    boolean isFailing = slow ? wasFailing : failingRounds.cardinality() > WINDOW_ROUNDS / 2;
    // Every request takes a round trip. A shorter stall cannot double its latency, and so pays for
    // a handover and the peers' added load only if requests fail (journal/jitter.md).
    long baseNanos = isFailing ? 0 : Math.min(roundTripNanos, peerRoundTripNanos);
    double marginNanos = (double) Math.clamp(baseNanos, MIN_MARGIN_NANOS, MAX_MARGIN_NANOS);
    // A slow network delivers requests in larger bursts, which queue longer.
    double queueingNanos = marginNanos / 3;
    // Each partition goes to one thread, so more than two peers do not divide the load further.
    double movedUtilization = LEADER_SHARE * own.utilization() / Math.min(reports.size(), 2);
    double maxDelayNanos =
        slow
            ? RECOVERED_FACTOR * (double) peer.predictWaitNanos(0, queueingNanos) + marginNanos / 2
            : SLOW_FACTOR * (double) peer.predictWaitNanos(movedUtilization, queueingNanos)
                + marginNanos;
    // A machine's network can be starved while its threads run. Only a third node can show whose.
    long networkNanos = reports.size() > 1 ? roundTripNanos - 2 * peerRoundTripNanos : 0;
    long delayNanos = Math.max(own.stallNanos(), networkNanos);
    // The requests of a slow node have moved to its peers.
    double movedRate =
        slow ? reports.stream().mapToDouble(NodeMessage.DelayReport::requestsPerSecond).sum() : 0;
    boolean isLate =
        (double) delayNanos > maxDelayNanos
            && (double) delayNanos * (requestsPerSecond + movedRate) >= MIN_SAVED_NANOS;
    String figures =
        String.format(
            Locale.ROOT,
            "%s, and round trips of %.2f ms; its median peer has %s, and %.2f ms",
            own,
            roundTripNanos / 1e6,
            peer,
            peerRoundTripNanos / 1e6);
    if (isFailing && !slow && round % FAILURE_LOG_ROUNDS == 0) {
      LOG.info("Requests keep failing at this node, which has {}", figures);
    }
    contraryRoundCount = isLate == slow ? 0 : contraryRoundCount + 1;
    if (contraryRoundCount < (slow ? recoveryRounds : SLOW_ROUNDS)) {
      return;
    }
    slow = isLate;
    wasFailing = isFailing;
    contraryRoundCount = 0;
    if (slow) {
      recoveryRounds =
          round < relapseEndRound
              ? Math.min(RELAPSE_FACTOR * recoveryRounds, MAX_RECOVERY_ROUNDS)
              : MIN_RECOVERY_ROUNDS;
      LOG.warn("This node is slow, and hands over: {}", figures);
    } else {
      relapseEndRound = round + RELAPSE_ROUNDS;
      LOG.info("This node is no longer slow: {}", figures);
    }
  }

  private static ServiceDelay computeMedian(Collection<ServiceDelay> delays) {
    return new ServiceDelay(
        computeMedianNanos(delays.stream().mapToLong(ServiceDelay::stallNanos)),
        delays.stream()
            .mapToDouble(ServiceDelay::utilization)
            .sorted()
            .toArray()[delays.size() / 2]);
  }

  private static long computeMedianNanos(LongStream nanos) {
    long[] sorted = nanos.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}
