package io.lineal.frontend.redis;

import io.lineal.frontend.NodeContext;
import io.lineal.frontend.redis.SlotMap.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reachable port that has handed over its last partition listed for a moment, with one slot
 * that it forwards. node-redis fails the commands that it has in flight to a port when that is no
 * longer listed, and by then it has almost none. Thread-safe.
 */
public final class DepartingPorts {
  private static final long LISTING_NANOS = Duration.ofSeconds(1).toNanos();

  /** A port's last slot, and since when the port has had no partition. */
  private record Listing(int slot, @Nullable Long departureNanos) {}

  private final NodeContext node;
  private final Map<Endpoint, Listing> listings = new HashMap<>();
  private volatile Map<Integer, Endpoint> portsBySlot = Map.of();

  public DepartingPorts(NodeContext node) {
    this.node = node;
  }

  public void sampleOwners() {
    recordOwners(new SlotMap(node, 0, /* standalone= */ false, this).getRanges());
  }

  @Nullable Endpoint findPort(int slot) {
    return portsBySlot.get(slot);
  }

  /** Returns {@code ranges}, one for each partition, with the slots of departing ports cut out. */
  List<Range> splitRanges(List<Range> ranges) {
    recordOwners(ranges);
    List<Range> result = new ArrayList<>();
    for (Range range : ranges) {
      Endpoint port = range.first() < range.last() ? findPort(range.first()) : null;
      if (port == null) {
        result.add(range);
      } else {
        result.add(new Range(range.first(), range.first(), port));
        result.add(new Range(range.first() + 1, range.last(), range.owner()));
      }
    }
    return result;
  }

  private synchronized void recordOwners(List<Range> ranges) {
    long nowNanos = System.nanoTime();
    listings.replaceAll(
        (_, listing) ->
            listing.departureNanos() == null ? new Listing(listing.slot(), nowNanos) : listing);
    ranges.forEach(range -> listings.put(range.owner(), new Listing(range.first(), null)));
    Map<Integer, Endpoint> departing = new HashMap<>();
    listings.forEach(
        (port, listing) -> {
          if (listing.departureNanos() != null
              && nowNanos - listing.departureNanos() < LISTING_NANOS
              && node.view().isReachable(port.node().id())) {
            departing.put(listing.slot(), port);
          }
        });
    listings
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().departureNanos() != null
                    && !departing.containsValue(entry.getKey()));
    portsBySlot = departing;
  }
}
