package io.lineal.frontend.redis;

import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.frontend.NodeContext;
import io.lineal.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which endpoint Redis clients should use for each slot: one of the leader of its partition or,
 * while no live leader is known, of this node, which then waits out the failover for them. {@code
 * MOVED}, {@code SCAN} and the topology commands all use this map, so they agree.
 */
final class SlotMap {
  /** The slots from {@code first} to {@code last}, both included. */
  record Range(int first, int last, Endpoint owner) {}

  private final NodeContext node;
  private final Endpoint self;
  private final int partitionCount;
  private final boolean standalone;

  /** If {@code standalone} is true, this endpoint takes every slot. */
  SlotMap(NodeContext node, int portIndex, boolean standalone) {
    this.standalone = standalone;
    this.node = node;
    this.self = new Endpoint(node.self(), portIndex);
    this.partitionCount = node.config().partitionCount();
  }

  boolean isStandalone() {
    return standalone;
  }

  Endpoint getSelf() {
    return self;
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
    return getRanges().stream().map(range -> range.owner().getId()).toList();
  }

  /**
   * Returns the first slot from {@code slot} on that {@code ownerIds} gives to this endpoint, or
   * {@link Slots#COUNT}.
   */
  int findOwnedSlot(int slot, List<Integer> ownerIds) {
    int result = slot;
    while (result < Slots.COUNT
        && ownerIds.get(Slots.getPartition(result, partitionCount)) != self.getId()) {
      result = Slots.getFirstSlot(Slots.getPartition(result, partitionCount) + 1, partitionCount);
    }
    return result;
  }

  /**
   * Returns a {@code MOVED} error, or null if this node serves {@code slot}. It does so on each of
   * its ports, for clients that follow no redirects.
   */
  @Nullable Reply findRedirect(int slot) {
    if (node.view().getLeader(Slots.getPartition(slot, partitionCount)) == self.node().id()) {
      return null;
    }
    Endpoint owner = getOwner(slot);
    return owner.node().id() == self.node().id()
        ? null
        : new Reply.Refusal("MOVED " + slot + " " + owner.getHost() + ":" + owner.getPort());
  }

  private Endpoint getOwner(int slot) {
    if (standalone) {
      return self;
    }
    int partition = Slots.getPartition(slot, partitionCount);
    Placement placement = node.view().getPlacement();
    int leaderId = node.view().getLeader(partition);
    StorageNodeConfig leader = placement.findNode(self.node().site(), leaderId);
    StorageNodeConfig owner =
        leader != null && leaderId != self.node().id() && node.view().isReachable(leaderId)
            ? leader
            : self.node();
    return new Endpoint(owner, placement.getRespPortIndex(owner, partition));
  }
}
