package io.lineal.core.role;

import io.lineal.core.log.Standbys;
import io.lineal.core.partition.Host;
import io.lineal.core.partition.Partition;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides when a healthy leader hands over, and to whom. */
final class HandoverPolicy {
  // Lets a returning node warm its cache before it takes its partitions back.
  private static final long DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private final Partition partition;
  private final Host host;
  private final Standbys standbys;
  private final long recoveredPosition;
  private long balancedNanos;

  HandoverPolicy(Partition partition, Standbys standbys, long recoveredPosition) {
    this.partition = partition;
    this.host = partition.host();
    this.standbys = standbys;
    this.recoveredPosition = recoveredPosition;
    this.balancedNanos = host.getNanos();
  }

  /** Returns the standby that should lead now, or null. Runs once per tick. */
  @Nullable Integer selectSuccessor() {
    long missingCount = partition.state().getProgress().countMissingImports();
    // B5: that standby can serve records for which this replica would have to wait.
    Integer moreComplete = findStandbyLackingAtMost(missingCount - 1);
    if (moreComplete != null) {
      return moreComplete;
    }
    Integer candidate = findStandbyLackingAtMost(missingCount);
    List<Integer> nodes = host.getLocalNodes();
    int ownRank = nodes.indexOf(host.settings().node());
    if (candidate == null || (ownRank >= 0 && ownRank < nodes.indexOf(candidate))) {
      balancedNanos = host.getNanos();
    }
    return host.hasReached(balancedNanos + DELAY_NANOS)
        ? standbys.findSuccessor(
            feed -> Objects.equals(feed.getNode(), candidate) && feed.isPrompt())
        : null;
  }

  /** A standby below the recovered position has not seen all that this replica lacks. */
  private @Nullable Integer findStandbyLackingAtMost(long maxImportCount) {
    return standbys.findSuccessor(
        feed ->
            feed.findMissingImportCount(recoveredPosition).orElse(Long.MAX_VALUE)
                <= maxImportCount);
  }
}
