package io.lineal.server.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The latest announcement of each member of the site, this node included. Ages are counted in
 * ticks, so a pause of this process does not make the other nodes look silent.
 */
final class Announcements {
  static final Duration TICK = Duration.ofMillis(100);

  private static final int UNREACHABLE_TICKS = 5;

  private final Map<Integer, Entry> entries = new HashMap<>();
  private final long failedTicks;

  private static final class Entry {
    List<ReplicaState> states = List.of();
    long silentTicks = UNREACHABLE_TICKS;
  }

  /** A node that is silent for {@code rebuildDelay} counts as failed. */
  Announcements(Duration rebuildDelay) {
    failedTicks = rebuildDelay.dividedBy(TICK);
  }

  void setMembers(List<Integer> nodes) {
    entries.keySet().retainAll(nodes);
    nodes.forEach(node -> entries.computeIfAbsent(node, _ -> new Entry()));
  }

  /** Records the replicas of {@code node}. Returns true if that changed anything. */
  boolean put(int node, List<ReplicaState> states) {
    Entry entry = entries.get(node);
    if (entry == null) {
      return false;
    }
    boolean changed = entry.silentTicks >= UNREACHABLE_TICKS || !states.equals(entry.states);
    entry.silentTicks = 0;
    entry.states = states;
    return changed;
  }

  /** Returns true if that changed anything. */
  boolean markUnreachable(int node) {
    Entry entry = entries.get(node);
    if (entry == null || entry.silentTicks >= UNREACHABLE_TICKS) {
      return false;
    }
    entry.silentTicks = UNREACHABLE_TICKS;
    return true;
  }

  /** Ages the announcements by one tick. Returns true if that changed anything. */
  boolean advanceTick() {
    boolean changed = false;
    for (Entry entry : entries.values()) {
      entry.silentTicks++;
      changed |= entry.silentTicks == UNREACHABLE_TICKS || entry.silentTicks == failedTicks;
    }
    return changed;
  }

  SiteHealth createSnapshot() {
    Set<Integer> reachableNodes = new HashSet<>();
    Set<Integer> failedNodes = new HashSet<>();
    Map<Integer, Map<Integer, ReplicaState>> statesByPartition = new HashMap<>();
    entries.forEach(
        (node, entry) -> {
          if (entry.silentTicks < UNREACHABLE_TICKS) {
            reachableNodes.add(node);
            entry.states.forEach(
                state ->
                    statesByPartition
                        .computeIfAbsent(state.partition(), _ -> new TreeMap<>())
                        .put(node, state));
          } else if (entry.silentTicks >= failedTicks) {
            failedNodes.add(node);
          }
        });
    return new SiteHealth(reachableNodes, failedNodes, statesByPartition);
  }
}
