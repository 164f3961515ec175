package io.lineal.queue.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The clock, the randomness and the queue nodes of one seeded run. Times are in microseconds. */
final class Simulation {
  static final long MILLISECOND = 1000;
  static final long SECOND = 1000 * MILLISECOND;

  /** A fault that is planted in the environment, to show that the invariants detect its effect. */
  enum Bug {
    ADD_ACKNOWLEDGED_BEFORE_SYNC,
    FENCE_LOST_IN_CRASH,
    IDENTITY_NOT_CHECKED,
    DISK_NOT_REGISTERED,
    RECOVERY_READ_DOES_NOT_FENCE,
    RECOVERY_COPY_DISCARDED,
    CORRUPT_ENTRY_REPORTED_ABSENT,
    TRIM_PAST_RECOVERY_START,
    FENCE_INVISIBLE_TO_CHECK,
    VERDICT_COUNTS_FOR_NEXT_ROUND,
    ROUND_NUMBER_REUSED,
    VERDICT_CACHED
  }

  private record Event(long time, long sequence, Runnable task) {}

  final Random random;
  final @Nullable Bug bug;
  final List<SimulatedNode> nodes = new ArrayList<>();

  /** The nodes whose disks were replaced. They still run, and stale addresses lead to them. */
  final List<SimulatedNode> supersededNodes = new ArrayList<>();

  /** The probability of each fault of a message, a connection attempt or a disk operation. */
  double faultRate;

  boolean pacesLoops;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::sequence));
  private long time;
  private long sequence;

  Simulation(long seed, int nodeCount, @Nullable Bug bug) {
    this.bug = bug;
    random = new Random(seed);
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new SimulatedNode(this, "node-" + index));
    }
  }

  List<String> getEnsemble() {
    return nodes.stream().map(node -> node.id).toList();
  }

  /** Q5: an empty disk registers with as few peers as F5 allows, and copies their state. */
  void replaceDisk(SimulatedNode oldNode) {
    supersededNodes.add(oldNode);
    SimulatedNode newNode = new SimulatedNode(this, oldNode.id);
    List<SimulatedNode> peers = new ArrayList<>(nodes);
    peers.remove(oldNode);
    Collections.shuffle(peers, random);
    for (SimulatedNode peer : peers.subList(0, nodes.size() / 2 + 1)) {
      if (bug != Bug.DISK_NOT_REGISTERED) {
        peer.diskIds.put(newNode.id, (long) supersededNodes.size());
      }
      newNode.copyState(peer);
    }
    nodes.set(nodes.indexOf(oldNode), newNode);
  }

  long getTime() {
    return time;
  }

  void schedule(long delay, Runnable task) {
    events.add(new Event(time + delay, sequence++, task));
  }

  void runFor(long duration) {
    runUntil(() -> false, duration);
  }

  /** Returns false if {@code condition} has not held within {@code timeout}. */
  boolean runUntil(BooleanSupplier condition, long timeout) {
    long endTime = time + timeout;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().time() > endTime) {
        time = endTime;
        return false;
      }
      Event event = events.remove();
      time = event.time();
      event.task().run();
    }
    return true;
  }

  boolean drawFault() {
    return random.nextDouble() < faultRate;
  }

  long drawLatency() {
    return drawFault() ? random.nextLong(500 * MILLISECOND) : random.nextLong(50, 2 * MILLISECOND);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
