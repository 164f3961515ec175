package io.lineal.server.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * H5: finds the nodes whose announcements arrive, although they get none from this node. Their
 * messages are dropped, so that both ends see the same cut, and {@link CutPolicy} can resolve it.
 */
final class OneWayCuts {
  /** After a start, the two directions connect at different times. */
  private static final int MIN_CUT_TICKS = 20;

  private static final class Sender {
    long silentTicks;
    long cutTicks;
  }

  private final Map<Integer, Sender> senders = new HashMap<>();
  private volatile Set<Integer> cutNodes = Set.of();

  /**
   * {@code hearsThisNode} is true if the announcement of {@code node} lists this one as a sender.
   */
  void handleAnnouncement(int node, boolean hearsThisNode) {
    Sender sender = senders.computeIfAbsent(node, _ -> new Sender());
    sender.silentTicks = 0;
    if (hearsThisNode) {
      sender.cutTicks = 0;
    }
  }

  void advanceTick() {
    senders.values().removeIf(sender -> ++sender.silentTicks >= Announcements.UNREACHABLE_TICKS);
    senders.values().forEach(sender -> sender.cutTicks++);
    cutNodes =
        senders.entrySet().stream()
            .filter(entry -> entry.getValue().cutTicks >= MIN_CUT_TICKS)
            .map(Map.Entry::getKey)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the nodes whose announcements arrive, even if they are dropped. */
  List<Integer> listSenders() {
    return List.copyOf(senders.keySet());
  }

  /** May be called on any thread. */
  boolean isCut(int node) {
    Set<Integer> current = cutNodes;
    return !current.isEmpty() && current.contains(node);
  }
}
