package io.lineal.store;

import io.lineal.protocol.Key;
import io.lineal.store.cache.RecordCache;
import java.util.ArrayList;
import java.util.List;

/** Collects the key of every n-th cache hit, so a key's share of a sample is that of its hits. */
final class HitSampler {
  private static final int MAX_KEY_COUNT = 1024;
  private static final int MAX_KEY_BYTES = 32 << 10;
  private static final long DISABLED = Long.MAX_VALUE;

  private final RecordCache cache;
  private List<Key> keys = new ArrayList<>();
  private int keyBytes;
  private long interval = DISABLED;
  private long remainingHitCount = DISABLED;

  HitSampler(RecordCache cache) {
    this.cache = cache;
  }

  void countHit(long cell) {
    if (--remainingHitCount == 0) {
      addKey(cache.getKey(cell));
    }
  }

  /** Returns the sample, and starts the next one, which ends at its size limit. */
  List<Key> takeSample(int hitsPerKey) {
    List<Key> sample = keys;
    keys = new ArrayList<>();
    keyBytes = 0;
    interval = hitsPerKey;
    remainingHitCount = Math.min(remainingHitCount, interval);
    return sample;
  }

  private void addKey(Key key) {
    keys.add(key);
    keyBytes += key.getBytes().length;
    remainingHitCount =
        keys.size() < MAX_KEY_COUNT && keyBytes < MAX_KEY_BYTES ? interval : DISABLED;
  }
}
