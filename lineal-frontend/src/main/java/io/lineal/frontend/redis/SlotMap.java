package io.lineal.frontend.redis;

import io.lineal.config.StorageNodeConfig;
import io.lineal.frontend.NodeContext;
import io.lineal.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which node Redis clients should use for each slot: the leader of its partition or, while no live
 * leader is known, this node, which then waits out the failover for them. {@code MOVED}, {@code
 * SCAN} and the topology commands all use this map, so they agree.
 */
final class SlotMap {
  /** The slots from {@code first} to {@code last}, both included. */
  record Range(int first, int last, StorageNodeConfig owner) {}

  private final NodeContext node;

  private final int partitionCount;

  SlotMap(NodeContext node) {
    this.node = node;

    this.partitionCount = node.config().partitionCount();
  }

  /** Returns one range for each partition, in slot order. */
  List<Range> getRanges() {
    List<Range> ranges = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      int first = Slots.getFirstSlot(partition, partitionCount);
      int last = Slots.getFirstSlot(partition + 1, partitionCount) - 1;
      ranges.add(new Range(first, last, getOwner(first)));
    }
    return ranges;
  }

  /** Returns the ID of each partition's owner. */
  List<Integer> getOwnerIds() {
    return getRanges().stream().map(range -> range.owner().id()).toList();
  }

  /**
   * Returns the first slot from {@code slot} on that {@code ownerIds} gives to this node, or {@link
   * Slots#COUNT}.
   */
  int findOwnedSlot(int slot, List<Integer> ownerIds) {
    int result = slot;
    while (result < Slots.COUNT
        && ownerIds.get(Slots.getPartition(result, partitionCount)) != node.self().id()) {
      result = Slots.getFirstSlot(Slots.getPartition(result, partitionCount) + 1, partitionCount);
    }
    return result;
  }

  /** Returns a {@code MOVED} error, or null if this node serves {@code slot}. */
  @Nullable Reply findRedirect(int slot) {
    StorageNodeConfig owner = getOwner(slot);
    return owner.id() == node.self().id()
        ? null
        : new Reply.Refusal("MOVED " + slot + " " + owner.host() + ":" + owner.respPort());
  }

  private StorageNodeConfig getOwner(int slot) {
    int leader = node.view().getLeader(Slots.getPartition(slot, partitionCount));
    StorageNodeConfig owner = node.view().getPlacement().findNode(leader);
    return owner != null && node.view().isReachable(leader) ? owner : node.self();
  }
}
