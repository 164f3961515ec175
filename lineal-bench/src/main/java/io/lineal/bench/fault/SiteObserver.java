package io.lineal.bench.fault;

import io.lineal.cluster.ClusterStatus;
import io.lineal.cluster.ProcessRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** Follows a site's lag through the cluster's status, and notes the peak use of resources. */
final class SiteObserver {
  private static final Duration PRINT_INTERVAL = Duration.ofSeconds(5);

  private final BenchContext context;
  private long nextPrintNanos = System.nanoTime();
  private long peakLogBytes;
  private long peakResidentBytes;

  SiteObserver(BenchContext context) {
    this.context = context;
  }

  ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    return context.waitForStatus(
        description,
        status -> {
          observeStatus(status);
          return condition.test(status);
        });
  }

  double countMessagesBehind(ClusterStatus status) {
    return getSite(status).lags().stream().mapToDouble(ClusterStatus.Lag::messages).sum();
  }

  double countCopiedRecords(ClusterStatus status) {
    return getSite(status).partitions().stream()
        .mapToDouble(ClusterStatus.Partition::copiedRecords)
        .sum();
  }

  boolean hasCopied(ClusterStatus status, double minProgress) {
    Double progress = getSite(status).lags().getFirst().copyProgress();
    return progress != null && progress >= minProgress;
  }

  List<Figure> summarizePeaks() {
    return List.of(
        Figure.createWithMax(
            "largest log of a site, MB",
            peakLogBytes / 1e6,
            context.config.settings().maxLogBytes() / 1e6),
        Figure.create("peak memory of all storage and queue nodes, MB", peakResidentBytes / 1e6));
  }

  private void observeStatus(ClusterStatus status) {
    List<Long> logBytes =
        status.sites().stream()
            .map(
                site ->
                    site.partitions().stream().mapToLong(ClusterStatus.Partition::logBytes).sum())
            .toList();
    peakLogBytes = logBytes.stream().reduce(peakLogBytes, Math::max);
    if (System.nanoTime() - nextPrintNanos < 0) {
      return;
    }
    nextPrintNanos = System.nanoTime() + PRINT_INTERVAL.toNanos();
    long residentBytes =
        context.cluster.getResidentBytes(ProcessRole.STORAGE)
            + context.cluster.getResidentBytes(ProcessRole.QUEUE);
    peakResidentBytes = Math.max(peakResidentBytes, residentBytes);
    context.log.printProgress(
        String.format(
            Locale.ROOT,
            "%s %s; logs %s MB; memory %d MB",
            context.site.name(),
            getSite(status).lags().getFirst().formatSummary(),
            logBytes.stream().map(bytes -> bytes / 1_000_000).toList(),
            residentBytes / 1_000_000));
  }

  private ClusterStatus.Site getSite(ClusterStatus status) {
    return status.sites().get(context.getSiteIndex());
  }
}
