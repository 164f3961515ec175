package io.lineal.core.replication;

import io.lineal.core.message.Message.SiteStatus;
import io.lineal.core.partition.ReplicaRuntime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last status of each other site that reached a replica while it did not lead. With them, a new
 * leader forwards requests one round trip sooner (journal/failover.md).
 */
public final class StatusInbox {
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private final ReplicaRuntime runtime;
  private final Map<Integer, Item> itemsBySite = new TreeMap<>();

  record Item(int node, SiteStatus status, long receivedNanos) {}

  public StatusInbox(ReplicaRuntime runtime) {
    this.runtime = runtime;
  }

  public void add(int node, SiteStatus status) {
    itemsBySite.put(status.site(), new Item(node, status, runtime.getNanos()));
  }

  /** Returns true if statuses arrive, and all of them say that this site has fallen silent. */
  public boolean isSiteUnheard() {
    List<Item> items = getRecentItems();
    return !items.isEmpty() && items.stream().noneMatch(item -> item.status().receiving());
  }

  List<Item> getRecentItems() {
    return itemsBySite.values().stream().filter(this::isRecent).toList();
  }

  private boolean isRecent(Item item) {
    long receivedNanos = item.receivedNanos();
    return !runtime.hasReached(
        runtime.ticks().renewContact(item.node(), receivedNanos, receivedNanos) + MAX_AGE_NANOS);
  }
}
