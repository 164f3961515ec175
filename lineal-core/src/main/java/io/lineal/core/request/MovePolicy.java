package io.lineal.core.request;

import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.replication.Replication;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a write moves its record to the writer's site: at an insert (M4), or after
 * consecutive writes from there (M5, M7). Safety does not depend on that decision.
 */
final class MovePolicy {
  private static final int CONSECUTIVE_WRITES_TO_MOVE = 3;

  // A move carries its key's recent write IDs (B3), so a very hot key moves once per interval.
  private static final int HOT_KEY_WRITE_COUNT = 1000;
  private static final long HOT_KEY_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final ReplicaRuntime runtime;
  private final Replication replication;
  private final ContendedKeys contendedKeys;
  private final Map<Key, Long> hotKeyExpiryNanos = new HashMap<>();

  MovePolicy(ReplicaRuntime runtime, Replication replication) {
    this.runtime = runtime;
    this.replication = replication;
    this.contendedKeys = new ContendedKeys(runtime::getNanos);
  }

  static int countConsecutiveWrites(byte[] previous, int writerSite) {
    return RecordFormat.getWriterSite(previous, 0) == writerSite
        ? RecordFormat.getWriterCount(previous, 0) + 1
        : 1;
  }

  int selectMaster(Call call, byte[] previous) {
    Key key = call.getKey();
    int writerSite = call.clientSite;
    boolean followsWriter =
        writerSite != runtime.getSite()
            && contendedKeys.countWrite(key, previous, writerSite, call.clientVersion)
            && (RecordFormat.getVersion(previous, 0) == 0
                || countConsecutiveWrites(previous, writerSite) >= CONSECUTIVE_WRITES_TO_MOVE)
            && replication.acceptsRecords(writerSite)
            && !replication.isLagging(writerSite)
            && !hotKeyExpiryNanos.containsKey(key);
    return followsWriter ? writerSite : runtime.getSite();
  }

  /** Notes how many recent writes a move of {@code key} had to carry. */
  void recordMove(Key key, int recentWriteCount) {
    if (recentWriteCount >= HOT_KEY_WRITE_COUNT) {
      hotKeyExpiryNanos.put(key, runtime.getNanos() + HOT_KEY_INTERVAL_NANOS);
    }
  }

  void tick() {
    contendedKeys.removeExpiredKeys();
    if (!hotKeyExpiryNanos.isEmpty()) {
      hotKeyExpiryNanos.values().removeIf(runtime::hasReached);
    }
  }
}
