package io.lineal.simulator;

import com.google.common.base.Suppliers;
import io.lineal.core.LogLimits;
import io.lineal.core.MemoryLimits;
import io.lineal.core.ReplicaSettings;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.FormatLevel;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The shape and the settings of a simulated cluster.
 *
 * @param replicaCounts the number of replicas at each site
 * @param importsByValue false if the logs store their entries as release 0.2.0 did (B1)
 */
record Configuration(
    List<Integer> replicaCounts,
    boolean importsByValue,
    Duration suspicionTimeout,
    long historyBytes,
    long memoryBytes,
    long retentionBytes,
    long maxLogBytes,
    FaultRates rates,
    long copyBytesPerSecond,
    Duration tombstoneRetention,
    FormatLevel initialFormatLevel) {
  /** Just above the time for which write IDs are kept (T1). */
  static final Duration SHORT_TOMBSTONE_RETENTION = Duration.ofSeconds(12);

  private static final Duration APPEND_INTERVAL = Duration.ofMillis(4);
  private static final Duration FEED_RETENTION = Duration.ofMinutes(2);

  /** Delays a page of a few tiny records by some milliseconds. */
  private static final long COPY_BYTES_PER_SECOND = 50_000;

  Configuration(
      List<Integer> replicaCounts,
      boolean importsByValue,
      Duration suspicionTimeout,
      long historyBytes,
      long memoryBytes,
      long retentionBytes,
      long maxLogBytes,
      FaultRates rates) {
    this(
        replicaCounts,
        importsByValue,
        suspicionTimeout,
        historyBytes,
        memoryBytes,
        retentionBytes,
        maxLogBytes,
        rates,
        COPY_BYTES_PER_SECOND);
  }

  Configuration(
      List<Integer> replicaCounts,
      boolean importsByValue,
      Duration suspicionTimeout,
      long historyBytes,
      long memoryBytes,
      long retentionBytes,
      long maxLogBytes,
      FaultRates rates,
      long copyBytesPerSecond) {
    this(
        replicaCounts,
        importsByValue,
        suspicionTimeout,
        historyBytes,
        memoryBytes,
        retentionBytes,
        maxLogBytes,
        rates,
        copyBytesPerSecond,
        /* tombstoneRetention= */ Duration.ofDays(1),
        FormatLevel.CURRENT);
  }

  Configuration withTombstoneRetention(Duration retention) {
    return copyWith(importsByValue, retention, initialFormatLevel);
  }

  Configuration withImportsByReference() {
    return copyWith(/* newImportsByValue= */ false, tombstoneRetention, initialFormatLevel);
  }

  Configuration withInitialFormatLevel(FormatLevel level) {
    return copyWith(importsByValue, tombstoneRetention, level);
  }

  private Configuration copyWith(
      boolean newImportsByValue, Duration newTombstoneRetention, FormatLevel newLevel) {
    return new Configuration(
        replicaCounts,
        newImportsByValue,
        suspicionTimeout,
        historyBytes,
        memoryBytes,
        retentionBytes,
        maxLogBytes,
        rates,
        copyBytesPerSecond,
        newTombstoneRetention,
        newLevel);
  }

  static Configuration draw(Environment environment) {
    int siteCount =
        Integer.getInteger(
            "simulator.siteCount", environment.drawElement(List.of(1, 2, 2, 2, 3, 3, 3, 3, 4, 5)));
    List<Integer> replicaCounts =
        Stream.generate(() -> environment.drawElement(List.of(1, 1, 2, 2, 2, 3)))
            .limit(siteCount)
            .toList();
    long retentionBytes = environment.drawElement(List.of(500L, 500L, 4000L, 1L << 20));
    return new Configuration(
        replicaCounts,
        environment.drawBoolean(0.9),
        Duration.ofMillis(environment.drawElement(List.of(120, 250, 250))),
        environment.drawElement(List.of(1000L, 5000L, 1L << 20)),
        environment.drawBoolean(0.15) ? environment.drawElement(List.of(4000L, 40_000L)) : 1L << 30,
        retentionBytes,
        environment.drawBoolean(0.1) ? Math.max(4 * retentionBytes, 8000) : 1L << 30,
        FaultRates.draw(environment));
  }

  int getSiteCount() {
    return replicaCounts.size();
  }

  /** Wall clocks differ by a minute per site, which must not matter. */
  static long getWallOriginMillis(int site) {
    return 1_800_000_000_000L + 60_000L * site;
  }

  /** The only partition is 0, so the lowest site is the default insert site. */
  ReplicaSettings createSettings(
      int site, SiteSet configuredSites, int node, long startId, long queueId) {
    return new ReplicaSettings(
        site,
        configuredSites,
        node,
        /* partition= */ 0,
        /* partitionCount= */ 1,
        startId,
        suspicionTimeout,
        APPEND_INTERVAL,
        historyBytes,
        new MemoryLimits(memoryBytes),
        copyBytesPerSecond,
        Suppliers.ofInstance(LogLimits.createFixed(retentionBytes, maxLogBytes)),
        FEED_RETENTION,
        tombstoneRetention,
        /* versionBase= */ 0,
        queueId,
        initialFormatLevel);
  }
}
