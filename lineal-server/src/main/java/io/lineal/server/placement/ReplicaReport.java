package io.lineal.server.placement;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
import io.lineal.frontend.StoreStatus;
import io.lineal.store.StoreStatistics;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The status of one replica and, if it is running, of its store. */
public record ReplicaReport(@JsonUnwrapped ReplicaStatus status, @Nullable StoreStatistics store) {
  public static ReplicaReport createStopped(int partition, String problem) {
    ReplicaStatus.Counters counters =
        new ReplicaStatus.Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    return new ReplicaReport(
        new ReplicaStatus(
            partition,
            false,
            0,
            false,
            false,
            0,
            0,
            List.of(),
            0,
            0,
            List.of(),
            counters,
            problem,
            SiteCondition.UNKNOWN,
            List.of()),
        null);
  }

  public Optional<StoreStatus> toStoreStatus() {
    return store == null
        ? Optional.empty()
        : Optional.of(
            new StoreStatus(
                status.partition(),
                store.recordCount(),
                store.indexBytes(),
                store.dirtyBytes(),
                store.hitCount(),
                store.missCount(),
                store.diskReadCount(),
                store.diskBytes(),
                store.liveBytes()));
  }

  public long getCacheBytes() {
    return store == null ? 0 : store.cacheBytes();
  }
}
