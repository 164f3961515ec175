package io.lineal.frontend.net;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The connections beyond a port's limit, each of which may send one request. A new one replaces the
 * oldest, so idle or slow connections cannot keep a health probe out. Thread-safe.
 */
final class OverflowConnections {
  private static final int MAX_ADMITTED_COUNT = 32;

  private final int maxReplaceableCount;
  private final SequencedSet<Channel> replaceable = new LinkedHashSet<>();
  private final Set<Channel> admitted = new HashSet<>();

  OverflowConnections(int maxReplaceableCount) {
    this.maxReplaceableCount = maxReplaceableCount;
  }

  synchronized void add(Channel channel) {
    replaceable.add(channel);
    channel.closeFuture().addListener(_ -> remove(channel));
    if (replaceable.size() > maxReplaceableCount) {
      var _ = replaceable.removeFirst().close();
    }
  }

  /** Returns true if {@code channel} will not be replaced, so that its request may take effect. */
  synchronized boolean tryAdmit(Channel channel) {
    return admitted.size() < MAX_ADMITTED_COUNT
        && replaceable.remove(channel)
        && admitted.add(channel);
  }

  synchronized int getCount() {
    return replaceable.size() + admitted.size();
  }

  private synchronized void remove(Channel channel) {
    replaceable.remove(channel);
    admitted.remove(channel);
  }
}
