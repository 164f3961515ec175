package io.lineal.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
import io.lineal.core.StoreStatistics;
import java.util.List;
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

  public long getCacheBytes() {
    return store == null ? 0 : store.cacheBytes();
  }
}
