package io.lineal.net;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a port that have presented no valid credential yet. A full port closes the
 * oldest of them, so that they cannot exclude a client that has one. Thread-safe.
 */
public final class UnauthenticatedConnections {
  private final Set<Channel> channels = new LinkedHashSet<>();

  public void add(Channel channel) {
    synchronized (this) {
      channels.add(channel);
    }
    channel.closeFuture().addListener(future -> remove(channel));
  }

  /** Returns false if {@code channel} is not in this set, as after {@link #closeOldest}. */
  public synchronized boolean remove(Channel channel) {
    return channels.remove(channel);
  }

  public synchronized int getCount() {
    return channels.size();
  }

  /** Starts to close the oldest connection and returns it, or returns null if there is none. */
  public @Nullable Channel closeOldest() {
    Channel oldest = removeOldest();
    if (oldest != null) {
      var unused = oldest.close();
    }
    return oldest;
  }

  private synchronized @Nullable Channel removeOldest() {
    Channel oldest = channels.isEmpty() ? null : channels.iterator().next();
    channels.remove(oldest);
    return oldest;
  }
}
