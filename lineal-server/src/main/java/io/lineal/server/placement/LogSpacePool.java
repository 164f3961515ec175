package io.lineal.server.placement;

import io.lineal.core.LogLimits;
import io.lineal.core.ReplicaStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides {@code queue.retention_size} and {@code queue.max_size} among the logs of a site, by
 * their recent writes and their sizes (journal/log-space-pool.md). The logs of a queue group share
 * that group's part. Each node computes all limits from the leaders' reports. Thread-safe.
 */
public final class LogSpacePool {
  /** The part of an equal share that a log keeps, however busy the others are. */
  private static final double RESERVED_SHARE = 1.0 / 8;

  /** A log's weight falls by the factor e while its group logs this part of its retention. */
  private static final double DECAY_SHARE = 0.5;

  private static final class Log {
    boolean isReported;
    long sizeBytes;
    long addedBytes;
    double weightBytes;

    /** Its limit for writes, in equal shares. */
    double maxShareCount = 1;
  }

  private final LogLimits equalLimits;
  private final List<Log> logs;
  private volatile List<LogLimits> limitsByPartition;
  private Map<Integer, Long> appendedBytesByPartition = Map.of();

  /** Every log has an equal share until the first {@link #updateLimits}. */
  public LogSpacePool(long retentionBytes, long maxBytes, int partitionCount) {
    equalLimits = LogLimits.createFixed(retentionBytes / partitionCount, maxBytes / partitionCount);
    logs = IntStream.range(0, partitionCount).mapToObj(_ -> new Log()).toList();
    limitsByPartition = Collections.nCopies(partitionCount, equalLimits);
  }

  public LogLimits getLimits(int partition) {
    return limitsByPartition.get(partition);
  }

  /** Returns the usage of the logs that this node leads, since the previous call. */
  synchronized List<LogUsage> measureUsage(Collection<ReplicaStatus> statuses) {
    Map<Integer, Long> current = new HashMap<>();
    List<LogUsage> usages = new ArrayList<>();
    for (ReplicaStatus status : statuses) {
      long appendedBytes = status.counters().appendedBytes();
      current.put(status.partition(), appendedBytes);
      long addedBytes =
          appendedBytes - appendedBytesByPartition.getOrDefault(status.partition(), 0L);
      if (status.leader()) {
        usages.add(
            new LogUsage(
                status.partition(), Math.max(status.logBytes(), 0), Math.max(addedBytes, 0)));
      }
    }
    appendedBytesByPartition = current;
    return usages;
  }

  synchronized void addUsage(LogUsage usage) {
    if (usage.partition() < logs.size()) {
      Log log = logs.get(usage.partition());
      // After this node's start, a log's size stands for its earlier writes.
      log.addedBytes += Math.max(usage.addedBytes(), log.isReported ? 0 : usage.sizeBytes());
      log.sizeBytes = usage.sizeBytes();
      log.isReported = true;
    }
  }

  /**
   * Applies the reports since the previous call.
   *
   * @param getGroup gives a partition's queue group
   * @param replicasPerShard no log awaits a checkpoint with more equal shares than this, which is
   *     what a shard replays at a restart if all logs are equally busy
   */
  synchronized void updateLimits(IntUnaryOperator getGroup, int replicasPerShard) {
    List<LogLimits> limits = new ArrayList<>(limitsByPartition);
    for (List<Integer> partitions :
        IntStream.range(0, logs.size())
            .boxed()
            .collect(Collectors.groupingBy(getGroup::applyAsInt))
            .values()) {
      List<Log> group = partitions.stream().map(logs::get).toList();
      double totalWeightBytes = updateWeights(group);
      // A log whose leader is silent counts with its last size, or else with its whole share.
      long totalBytes = group.stream().mapToLong(this::estimateSizeBytes).sum();
      double reservedWeightBytes =
          equalLimits.retentionBytes() * DECAY_SHARE * RESERVED_SHARE / (1 - RESERVED_SHARE) + 1;
      for (int partition : partitions) {
        Log log = logs.get(partition);
        double shareCount =
            (log.weightBytes + reservedWeightBytes)
                / (totalWeightBytes / group.size() + reservedWeightBytes);
        limits.set(
            partition,
            log.isReported
                ? computeLimits(
                    log, shareCount, group.size(), totalBytes - log.sizeBytes, replicasPerShard)
                : equalLimits);
      }
    }
    limitsByPartition = List.copyOf(limits);
  }

  private long estimateSizeBytes(Log log) {
    return log.isReported ? log.sizeBytes : equalLimits.retentionBytes();
  }

  /** Weights decay with the group's bytes, not with time, so an idle site keeps its shares. */
  private double updateWeights(List<Log> group) {
    double decayBytes = DECAY_SHARE * equalLimits.retentionBytes() * group.size() + 1;
    double addedBytes = group.stream().mapToDouble(log -> (double) log.addedBytes).sum();
    double keptShare = Math.exp(-addedBytes / decayBytes);
    double totalBytes = 0;
    for (Log log : group) {
      double addedShare = log.addedBytes / Math.max(addedBytes, 1);
      log.weightBytes = keptShare * log.weightBytes + (1 - keptShare) * addedShare * decayBytes;
      log.addedBytes = 0;
      totalBytes += log.weightBytes;
    }
    return totalBytes;
  }

  /** The {@code shareCount}s of a group add up to its {@code logCount}. */
  private LogLimits computeLimits(
      Log log, double shareCount, int logCount, long otherLogsBytes, int replicasPerShard) {
    // A log that has become quiet keeps its limit until it has been trimmed. A stalled one cannot
    // take more than its writes justify, so it does not stop the others.
    double usedShareCount = (double) log.sizeBytes / Math.max(equalLimits.retentionBytes(), 1);
    log.maxShareCount =
        Math.max(Math.max(shareCount, 1), Math.min(log.maxShareCount, usedShareCount));
    long freeBytes = equalLimits.maxBytes() * logCount - otherLogsBytes;
    long maxBytes =
        Math.clamp(
            freeBytes,
            (long) (equalLimits.maxBytes() * RESERVED_SHARE),
            (long) (equalLimits.maxBytes() * log.maxShareCount));
    long extendedBytes = (long) (equalLimits.extendedRetentionBytes() * shareCount);
    long retentionBytes = (long) (equalLimits.retentionBytes() * shareCount);
    double checkpointShareCount = Math.min(shareCount, replicasPerShard);
    return new LogLimits(
        extendIntoFreeSpace(
            retentionBytes, equalLimits.retentionBytes(), log, logCount, otherLogsBytes),
        extendIntoFreeSpace(
            extendedBytes, equalLimits.extendedRetentionBytes(), log, logCount, otherLogsBytes),
        maxBytes,
        // Whole shares, because each change makes an idle leader search its log.
        equalLimits.feedBytes() * Math.max((long) shareCount, 1),
        (long) (equalLimits.checkpointBytes() * checkpointShareCount),
        (long) (equalLimits.extendedCheckpointBytes() * checkpointShareCount),
        equalLimits.maxBytes());
  }

  /** Returns {@code shareBytes}, or more while the group's logs are within their total. */
  private static long extendIntoFreeSpace(
      long shareBytes, long equalBytes, Log log, int logCount, long otherLogsBytes) {
    return Math.max(
        shareBytes,
        Math.min(equalBytes * logCount - otherLogsBytes, (long) (equalBytes * log.maxShareCount)));
  }
}
