package io.lineal.check.history;

import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;

/** A takeover's report that what {@code site} committed after {@code afterNanos} may be lost. */
public record LostRange(int site, int partition, int partitionCount, long afterNanos) {
  public boolean containsKey(String key) {
    return Slots.getPartition(Key.of(key).getSlot(), partitionCount) == partition;
  }
}
