package io.lineal.store;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * The cached records in key order, for scans and write-back. Each slot is a list of small leaves,
 * so a hash tag that puts millions of keys in one slot still gives bounded steps.
 */
final class KeyOrder {
  /** The limit on one walk, in units of one visited entry (about 0.1 microseconds). */
  private static final int MAX_WALK_COST = 2048;

  private static final int SORT_COST_PER_ENTRY = 3;
  private static final int SKIPPED_ENTRIES_PER_COST = 16;

  private final int firstSlot;
  private final List<List<OrderLeaf>> slots = new ArrayList<>();
  private final IntFunction<byte[]> keyReader;

  /** Receives entries in key order. It must not add or remove any. */
  @FunctionalInterface
  interface Visitor {
    /** Returns false to end the walk after this entry. */
    boolean visit(int id);
  }

  KeyOrder(SlotRanges ranges, IntFunction<byte[]> keyReader) {
    this.firstSlot = ranges.firstSlot();
    this.keyReader = keyReader;
    for (int index = 0; index < ranges.getSlotCount(); index++) {
      slots.add(new ArrayList<>(List.of(new OrderLeaf(Bytes.EMPTY))));
    }
  }

  void add(int id, int slot, byte[] key) {
    List<OrderLeaf> leaves = slots.get(slot - firstSlot);
    int index = findLeaf(leaves, key);
    OrderLeaf leaf = leaves.get(index);
    leaf.add(id);
    if (leaf.getSize() == OrderLeaf.MAX_SIZE) {
      leaves.add(index + 1, leaf.split(keyReader));
    }
  }

  void remove(int id, int slot, byte[] key) {
    List<OrderLeaf> leaves = slots.get(slot - firstSlot);
    int index = findLeaf(leaves, key);
    leaves.get(index).remove(id);
    mergeIfSparse(leaves, index);
    mergeIfSparse(leaves, index - 1);
  }

  /**
   * Visits the entries after {@code from} that {@code selector} accepts, until the visitor stops,
   * the work limit is reached, or {@code endSlot} begins.
   *
   * @return where to resume; the start of {@code endSlot} if no entry is left
   */
  ScanPosition walk(ScanPosition from, int endSlot, IntPredicate selector, Visitor visitor) {
    int cost = 0;
    for (int slot = from.slot(); slot < endSlot; slot++) {
      byte[] afterKey = slot == from.slot() ? from.afterKey() : Bytes.EMPTY;
      List<OrderLeaf> leaves = slots.get(slot - firstSlot);
      for (OrderLeaf leaf : leaves.subList(findLeaf(leaves, afterKey), leaves.size())) {
        if (cost >= MAX_WALK_COST) {
          return new ScanPosition(slot, leaf.getAfterKey());
        }
        cost += 1 + leaf.getSize() / SKIPPED_ENTRIES_PER_COST;
        if (!leaf.containsAny(selector)) {
          continue;
        }
        cost += leaf.getSize();
        if (!leaf.isSorted()) {
          leaf.sort(keyReader);
          cost += SORT_COST_PER_ENTRY * leaf.getSize();
        }
        for (int index = leaf.findIndexAfter(afterKey, keyReader);
            index < leaf.getSize();
            index++) {
          int id = leaf.getId(index);
          if (selector.test(id) && !visitor.visit(id)) {
            return new ScanPosition(slot, keyReader.apply(id));
          }
        }
      }
    }
    return ScanPosition.atSlot(endSlot);
  }

  /** Returns the index of the last leaf whose lower bound is less than {@code key}, or else 0. */
  private static int findLeaf(List<OrderLeaf> leaves, byte[] key) {
    int low = 0;
    int high = leaves.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Arrays.compareUnsigned(leaves.get(middle).getAfterKey(), key) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Merges the leaf at {@code index} with its successor if together they are at most half full. */
  private static void mergeIfSparse(List<OrderLeaf> leaves, int index) {
    if (index >= 0
        && index + 1 < leaves.size()
        && leaves.get(index).getSize() + leaves.get(index + 1).getSize()
            <= OrderLeaf.MAX_SIZE / 2) {
      leaves.get(index).addAll(leaves.remove(index + 1));
    }
  }
}
