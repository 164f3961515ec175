package io.lineal.server.placement;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The latest announcement of each member of the site, this node included. Ages are counted in
 * ticks, so a pause of this process does not make the other nodes look silent.
 */
final class Announcements {
  static final Duration TICK = Duration.ofMillis(100);

  static final int UNREACHABLE_TICKS = 5;

  /** Nodes notice a failure or a start at different times, which is no cut. */
  private static final int PARTIAL_CUT_TICKS = 10;

  private final Map<Integer, Entry> entries = new HashMap<>();
  private final long failedTicks;
  private Set<Integer> slowNodes = Set.of();

  private static final class Entry {
    List<ReplicaState> states = List.of();
    Set<Integer> heardNodes = Set.of();
    long silentTicks = UNREACHABLE_TICKS;
    long partialCutTicks;

    /** The part of the silence during which a reachable node still heard this one. */
    long indirectTicks;

    boolean isReachable() {
      return silentTicks < UNREACHABLE_TICKS;
    }
  }

  /** A node that is silent for {@code rebuildDelay} counts as failed. */
  Announcements(Duration rebuildDelay) {
    failedTicks = rebuildDelay.dividedBy(TICK);
  }

  void setMembers(List<Integer> nodes) {
    entries.keySet().retainAll(nodes);
    nodes.forEach(node -> entries.computeIfAbsent(node, _ -> new Entry()));
  }

  /** Records the announcement of {@code node}. Returns true if that changed the snapshot. */
  boolean put(int node, NodeMessage.Announcement announcement) {
    List<ReplicaState> states = announcement.states();
    Entry entry = entries.get(node);
    if (entry == null) {
      return false;
    }
    boolean changed = entry.silentTicks >= UNREACHABLE_TICKS || !states.equals(entry.states);
    entry.silentTicks = 0;
    entry.indirectTicks = 0;
    entry.states = states;
    entry.heardNodes = Set.copyOf(announcement.heardNodes());
    return changed;
  }

  /** Returns true if that changed the snapshot. */
  boolean setSlowNodes(Set<Integer> nodes) {
    boolean changed = !nodes.equals(slowNodes);
    slowNodes = nodes;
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
      changed |=
          entry.silentTicks == UNREACHABLE_TICKS
              || entry.silentTicks - entry.indirectTicks == failedTicks;
    }
    Set<Integer> heardBySide = listHeardBySide();
    // Both ends of one cut link would otherwise relocate each other's replicas.
    for (int node : heardBySide) {
      Entry entry = requireNonNull(entries.get(node));
      if (!entry.isReachable()) {
        changed |= hasFailed(entry);
        entry.indirectTicks = entry.silentTicks;
      }
    }
    for (Entry entry : entries.values()) {
      boolean wasPartlyCut = entry.partialCutTicks >= PARTIAL_CUT_TICKS;
      boolean missesNode = entry.isReachable() && !entry.heardNodes.containsAll(heardBySide);
      entry.partialCutTicks = missesNode ? entry.partialCutTicks + 1 : 0;
      changed |= wasPartlyCut != (entry.partialCutTicks >= PARTIAL_CUT_TICKS);
    }
    return changed;
  }

  private boolean hasFailed(Entry entry) {
    return entry.silentTicks - entry.indirectTicks >= failedTicks;
  }

  Set<Integer> getMembers() {
    return entries.keySet();
  }

  Set<Integer> listReachableNodes() {
    return entries.entrySet().stream()
        .filter(entry -> entry.getValue().isReachable())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Returns the members that some reachable node hears. */
  Set<Integer> listHeardBySide() {
    return entries.values().stream()
        .filter(Entry::isReachable)
        .flatMap(entry -> entry.heardNodes.stream())
        .filter(entries::containsKey)
        .collect(Collectors.toSet());
  }

  /** Returns the shortest silence of an unreachable member, or 0 if there is none. */
  long computeShortestSilenceTicks() {
    return entries.values().stream()
        .filter(entry -> !entry.isReachable())
        .mapToLong(entry -> entry.silentTicks)
        .min()
        .orElse(0);
  }

  SiteHealth createSnapshot() {
    Set<Integer> reachableNodes = new HashSet<>();
    Set<Integer> failedNodes = new HashSet<>();
    Set<Integer> partlyCutNodes = new HashSet<>();
    Map<Integer, Map<Integer, ReplicaState>> statesByPartition = new HashMap<>();
    entries.forEach(
        (node, entry) -> {
          if (entry.isReachable()) {
            reachableNodes.add(node);
            if (entry.partialCutTicks >= PARTIAL_CUT_TICKS) {
              partlyCutNodes.add(node);
            }
            entry.states.forEach(
                state ->
                    statesByPartition
                        .computeIfAbsent(state.partition(), _ -> new TreeMap<>())
                        .put(node, state));
          } else if (hasFailed(entry)) {
            failedNodes.add(node);
          }
        });
    return new SiteHealth(
        reachableNodes, failedNodes, partlyCutNodes, slowNodes, statesByPartition);
  }
}
