package io.lineal.frontend.redis;

import com.dynatrace.hash4j.hashing.Hashing;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The keys of one slot for the reply to a cursor without a known position. If they are too many, it
 * keeps a range of their hash buckets. A key's bucket is the same at every node and at all times,
 * so the end of that range is a position that fits into a cursor.
 */
final class SlotPage {
  static final int BUCKET_COUNT = 1 << 20;

  private static final int KEY_OBJECT_BYTES = 48;
  private static final int PAGES_PER_BUDGET = 8;

  private final ResultBudget budget;
  private final int slot;
  private final int firstBucket;
  private final NavigableMap<Integer, List<Key>> keysByBucket = new TreeMap<>();

  /** The first keys of the next slots, which a page of the store can have too. */
  private final List<Key> laterKeys = new ArrayList<>();

  private int endBucket = BUCKET_COUNT;
  private long heldBytes;

  SlotPage(ResultBudget budget, int slot, int firstBucket) {
    this.budget = budget;
    this.slot = slot;
    this.firstBucket = firstBucket;
  }

  int getSlot() {
    return slot;
  }

  void addKey(Key key) {
    if (key.getSlot() != slot) {
      laterKeys.add(key);
      return;
    }
    int bucket = (int) Hashing.komihash5_0().hashBytesToLong(key.getBytes()) & (BUCKET_COUNT - 1);
    if (bucket < firstBucket || bucket >= endBucket) {
      return;
    }
    budget.reserveBytes(getBytes(key));
    heldBytes += getBytes(key);
    keysByBucket.computeIfAbsent(bucket, _ -> new ArrayList<>(1)).add(key);
    while (heldBytes > budget.getMaxBytes() / PAGES_PER_BUDGET && keysByBucket.size() > 1) {
      endBucket = keysByBucket.lastKey();
      long droppedBytes =
          keysByBucket.pollLastEntry().getValue().stream().mapToLong(SlotPage::getBytes).sum();
      budget.releaseBytes(droppedBytes);
      heldBytes -= droppedBytes;
    }
  }

  /** Returns the first bucket that this page lacks, or {@link #BUCKET_COUNT}. */
  int getEndBucket() {
    return endBucket;
  }

  List<Key> getKeys() {
    List<Key> keys = new ArrayList<>(endBucket == BUCKET_COUNT ? laterKeys : List.of());
    keysByBucket.values().forEach(keys::addAll);
    return keys;
  }

  private static long getBytes(Key key) {
    return (long) KEY_OBJECT_BYTES + key.getBytes().length;
  }
}
