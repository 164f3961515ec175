package io.lineal.server.placement;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest announcement of each storage node, this one included. Ages are counted in ticks, so a
 * pause of this process does not make the other nodes look silent.
 */
final class Announcements {
  static final Duration TICK = Duration.ofMillis(100);

  private static final int UNREACHABLE_TICKS = 5;
  private static final int EXPIRY_TICKS = 50;

  private final Map<Integer, Map<Integer, ReplicaState>> statesByNode = new HashMap<>();
  private final long[] silentTicks;

  Announcements(int nodeCount) {
    silentTicks = new long[nodeCount];
    Arrays.fill(silentTicks, UNREACHABLE_TICKS);
  }

  /** Records the replicas of {@code node}, by partition. Returns true if that changed anything. */
  boolean put(int node, Map<Integer, ReplicaState> states) {
    boolean wasReachable = isReachable(node);
    silentTicks[node] = 0;
    return !states.equals(statesByNode.put(node, states)) || !wasReachable;
  }

  /** Returns true if that changed anything. */
  boolean markUnreachable(int node) {
    boolean wasReachable = isReachable(node);
    silentTicks[node] = Math.max(silentTicks[node], UNREACHABLE_TICKS);
    return wasReachable;
  }

  /** Ages the announcements by one tick. Returns true if that changed anything. */
  boolean advanceTick() {
    boolean changed = false;
    for (int node = 0; node < silentTicks.length; node++) {
      long age = ++silentTicks[node];
      changed |=
          age == UNREACHABLE_TICKS || (age == EXPIRY_TICKS && statesByNode.remove(node) != null);
    }
    return changed;
  }

  boolean isReachable(int node) {
    return silentTicks[node] < UNREACHABLE_TICKS;
  }

  boolean isSilentFor(int node, Duration duration) {
    return !isReachable(node) && silentTicks[node] >= duration.dividedBy(TICK);
  }

  /** Returns true if {@code node} recently announced a replica of {@code partition}. */
  boolean hasReplica(int node, int partition) {
    return statesByNode.getOrDefault(node, Map.of()).containsKey(partition);
  }

  ReplicaState getState(int node, int partition) {
    ReplicaState state =
        isReachable(node) ? statesByNode.getOrDefault(node, Map.of()).get(partition) : null;
    return state == null ? ReplicaState.createUnavailable(partition) : state;
  }
}
