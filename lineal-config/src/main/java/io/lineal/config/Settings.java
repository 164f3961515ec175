package io.lineal.config;

import io.lineal.protocol.Generations;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The tuning that all nodes share. docs/configuration.md describes each key.
 *
 * @param storageThreads the shard threads of each storage node
 * @param batchInterval the length of a busy shard thread's cycle, or 0 for no cycles
 * @param cacheBytes the record cache of each storage node
 * @param historyBytes the memory for recent log entries, per storage node
 * @param copyBytesPerSecond the rate at which one storage node sends checkpoint copies to other
 *     sites
 * @param rebuildDelay how long a storage node is down before other nodes rebuild its replicas
 * @param retentionBytes the uncompressed log that a site keeps for other sites
 * @param maxLogBytes the uncompressed log, per site, at which writes are refused
 * @param redisReadsLatest true if {@code LATEST} is required of all Redis reads
 * @param feedRetention how long a log entry is kept for feeds and incremental backups
 * @param tombstoneRetention how long a deleted key is kept before it may be purged
 * @param auditStreamBytes the disk space of each stream of a node's audit log
 * @param generation selects the range of the cluster's versions; raised for each restore
 */
public record Settings(
    int storageThreads,
    Duration batchInterval,
    long cacheBytes,
    long historyBytes,
    long copyBytesPerSecond,
    Duration appendInterval,
    Duration suspicionTimeout,
    Duration rebuildDelay,
    long retentionBytes,
    long maxLogBytes,
    boolean redisReadsLatest,
    Duration feedRetention,
    Duration tombstoneRetention,
    int generation,
    ConsistencyRules consistency,
    long auditStreamBytes) {

  public static final String THREADS = "storage.threads";
  public static final String BATCH_INTERVAL = "storage.batch_interval";
  public static final String CACHE_SIZE = "storage.cache_size";
  public static final String HISTORY_SIZE = "replication.history_size";
  public static final String COPY_BANDWIDTH = "replication.copy_bandwidth";
  public static final String APPEND_INTERVAL = "replication.append_interval";
  public static final String SUSPICION_TIMEOUT = "failover.suspicion_timeout";
  public static final String REBUILD_DELAY = "failover.rebuild_delay";
  public static final String RETENTION_SIZE = "queue.retention_size";
  public static final String MAX_SIZE = "queue.max_size";
  public static final String REDIS_READS_LATEST = "redis.reads_latest";
  public static final String FEED_RETENTION = "feed.retention_time";
  public static final String TOMBSTONE_RETENTION = "storage.tombstone_retention";
  public static final String GENERATION = "restore.generation";
  public static final String DEFAULT_READ_LEVEL = "reads.default_level";
  public static final String REQUIRED_READ_LEVEL = "reads.required_level";
  public static final String DEFAULT_SITES = "writes.default_sites";
  public static final String AUDIT_STREAM_SIZE = "audit.stream_size";

  /** Are ignored. Earlier releases wrote them into every configuration file that they generated. */
  private static final Set<String> OBSOLETE_KEYS = Set.of("replication.imports", "failover.lease");

  static final int MAX_THREADS = 256;
  private static final Duration MAX_BATCH_INTERVAL = Duration.ofMillis(5);
  private static final Duration MAX_DURATION = Duration.ofMinutes(1);
  private static final Duration MAX_REBUILD_DELAY = Duration.ofDays(1);
  private static final Duration MAX_FEED_RETENTION = Duration.ofDays(30);

  /** A tombstone must outlast every retry of its key's writes. */
  private static final Duration MIN_TOMBSTONE_RETENTION = Duration.ofSeconds(15);

  private static final Duration MAX_TOMBSTONE_RETENTION = Duration.ofDays(3650);

  private static final Duration MIN_FILE_AGE = Duration.ofMinutes(1);
  private static final Duration MAX_FILE_AGE = Duration.ofDays(1);

  public static final Settings DEFAULTS =
      new Settings(
          2,
          Duration.ofNanos(800_000),
          Units.GIB,
          256 * Units.MIB,
          64 * Units.MIB,
          Duration.ofMillis(8),
          Duration.ofMillis(300),
          Duration.ofMinutes(1),
          3 * Units.GIB,
          6 * Units.GIB,
          false,
          Duration.ofDays(1),
          Duration.ofDays(3),
          0,
          ConsistencyRules.DEFAULTS,
          64 * Units.MIB);

  public Settings {
    Checks.checkRange(THREADS, storageThreads, 1, MAX_THREADS);
    checkDuration(BATCH_INTERVAL, batchInterval, Duration.ZERO, MAX_BATCH_INTERVAL);
    checkSize(CACHE_SIZE, cacheBytes);
    checkSize(HISTORY_SIZE, historyBytes);
    checkSize(COPY_BANDWIDTH, copyBytesPerSecond);
    checkSize(RETENTION_SIZE, retentionBytes);
    checkSize(MAX_SIZE, maxLogBytes);
    checkSize(AUDIT_STREAM_SIZE, auditStreamBytes);
    checkDuration(APPEND_INTERVAL, appendInterval, Duration.ZERO);
    checkDuration(SUSPICION_TIMEOUT, suspicionTimeout, Duration.ofMillis(100));
    checkDuration(REBUILD_DELAY, rebuildDelay, Duration.ofSeconds(1), MAX_REBUILD_DELAY);
    checkDuration(FEED_RETENTION, feedRetention, Duration.ZERO, MAX_FEED_RETENTION);
    checkDuration(
        TOMBSTONE_RETENTION, tombstoneRetention, MIN_TOMBSTONE_RETENTION, MAX_TOMBSTONE_RETENTION);
    Checks.checkRange(GENERATION, generation, 0, Generations.MAX_GENERATION);
  }

  /** Returns the age at which stores and queues rewrite a file, which erases its deleted data. */
  public Duration getMaxFileAge() {
    return Duration.ofMillis(
        Math.clamp(
            tombstoneRetention.toMillis(), MIN_FILE_AGE.toMillis(), MAX_FILE_AGE.toMillis()));
  }

  /** Returns a copy in which {@code key} has the value that {@code text} denotes. */
  public Settings withValue(String key, String text) {
    Map<String, String> values = toMap();
    String normalizedKey = key.strip().toLowerCase(Locale.ROOT);
    if (values.replace(normalizedKey, text) == null && !OBSOLETE_KEYS.contains(normalizedKey)) {
      throw new ConfigException(
          "unknown setting '%s'; expected one of %s".formatted(key, toMap().keySet()));
    }
    return new Settings(
        Units.parseInteger(getValue(values, THREADS)),
        Units.parseDuration(getValue(values, BATCH_INTERVAL)),
        Units.parseSize(getValue(values, CACHE_SIZE)),
        Units.parseSize(getValue(values, HISTORY_SIZE)),
        Units.parseSize(getValue(values, COPY_BANDWIDTH)),
        Units.parseDuration(getValue(values, APPEND_INTERVAL)),
        Units.parseDuration(getValue(values, SUSPICION_TIMEOUT)),
        Units.parseDuration(getValue(values, REBUILD_DELAY)),
        Units.parseSize(getValue(values, RETENTION_SIZE)),
        Units.parseSize(getValue(values, MAX_SIZE)),
        Units.parseBoolean(getValue(values, REDIS_READS_LATEST)),
        Units.parseDuration(getValue(values, FEED_RETENTION)),
        Units.parseDuration(getValue(values, TOMBSTONE_RETENTION)),
        Units.parseInteger(getValue(values, GENERATION)),
        new ConsistencyRules(
            ConsistencyRules.parseLevel(getValue(values, DEFAULT_READ_LEVEL)),
            ConsistencyRules.parseLevel(getValue(values, REQUIRED_READ_LEVEL)),
            ConsistencyRules.parseSiteCount(getValue(values, DEFAULT_SITES))),
        Units.parseSize(getValue(values, AUDIT_STREAM_SIZE)));
  }

  /** Applies the {@code KEY=VALUE} pairs of {@code --set}. */
  public Settings withOverrides(Map<String, String> overrides) {
    Settings result = this;
    for (Map.Entry<String, String> override : overrides.entrySet()) {
      try {
        result = result.withValue(override.getKey(), override.getValue());
      } catch (ConfigException e) {
        throw new ConfigException("--set %s: %s".formatted(override, e.getMessage()), e);
      }
    }
    return result;
  }

  /** Returns the text form of every setting, by key. */
  public Map<String, String> toMap() {
    Map<String, String> values = new LinkedHashMap<>();
    values.put(THREADS, Integer.toString(storageThreads));
    values.put(BATCH_INTERVAL, Units.formatDuration(batchInterval));
    values.put(CACHE_SIZE, Units.formatSize(cacheBytes));
    values.put(HISTORY_SIZE, Units.formatSize(historyBytes));
    values.put(COPY_BANDWIDTH, Units.formatSize(copyBytesPerSecond));
    values.put(APPEND_INTERVAL, Units.formatDuration(appendInterval));
    values.put(SUSPICION_TIMEOUT, Units.formatDuration(suspicionTimeout));
    values.put(REBUILD_DELAY, Units.formatDuration(rebuildDelay));
    values.put(RETENTION_SIZE, Units.formatSize(retentionBytes));
    values.put(MAX_SIZE, Units.formatSize(maxLogBytes));
    values.put(REDIS_READS_LATEST, Boolean.toString(redisReadsLatest));
    values.put(FEED_RETENTION, Units.formatDuration(feedRetention));
    values.put(TOMBSTONE_RETENTION, Units.formatDuration(tombstoneRetention));
    values.put(GENERATION, Integer.toString(generation));
    values.put(DEFAULT_READ_LEVEL, ConsistencyRules.formatLevel(consistency.getDefaultLevel()));
    values.put(REQUIRED_READ_LEVEL, ConsistencyRules.formatLevel(consistency.requiredReadLevel()));
    values.put(DEFAULT_SITES, Integer.toString(consistency.defaultSiteCount()));
    values.put(AUDIT_STREAM_SIZE, Units.formatSize(auditStreamBytes));
    return values;
  }

  private static String getValue(Map<String, String> values, String key) {
    return Objects.requireNonNull(values.get(key));
  }

  private static void checkSize(String key, long bytes) {
    if (bytes < Units.MIB) {
      throw new ConfigException(
          "%s must be at least 1MiB, but is %s".formatted(key, Units.formatSize(bytes)));
    }
  }

  private static void checkDuration(String key, Duration value, Duration minimum) {
    checkDuration(key, value, minimum, MAX_DURATION);
  }

  private static void checkDuration(
      String key, Duration value, Duration minimum, Duration maximum) {
    if (value.compareTo(minimum) < 0 || value.compareTo(maximum) > 0) {
      throw new ConfigException(
          "%s must be from %s to %s, but is %s"
              .formatted(
                  key,
                  Units.formatDuration(minimum),
                  Units.formatDuration(maximum),
                  Units.formatDuration(value)));
    }
  }
}
