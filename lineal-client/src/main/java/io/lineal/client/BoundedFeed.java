package io.lineal.client;

import io.lineal.protocol.ChangePage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link ChangeFeed} until it has returned every write that any site had acknowledged when
 * this object was created. It compares positions, so no wall clock affects where it ends.
 *
 * <pre>{@code
 * BoundedFeed bounded = BoundedFeed.open(feed, Duration.ofSeconds(10));
 * for (ChangeBatch batch = bounded.nextBatch(); batch != null; batch = bounded.nextBatch()) {
 *   batch.getEvents().forEach(index::apply);
 * }
 * boolean complete = bounded.listMissingSites().isEmpty();
 * }</pre>
 */
public final class BoundedFeed {
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final ChangeFeed feed;
  private final long startNanos = System.nanoTime();
  private final long deadlineNanos;

  /** A page that is not {@code current} lacks the end of a site that did not answer. */
  private final List<ChangePage> ends;

  /** For each site, the end from its first answer. Only the writes up to that are required. */
  private final PartitionPosition[] requiredEnds;

  private final @Nullable PartitionPosition[] positions;

  /** For each partition, the sites whose writes its snapshot waits for after the deadline. */
  private final Map<Integer, List<Integer>> awaitedSitesByPartition = new HashMap<>();

  private final Map<Integer, OverdueEnd> overdueEndsByPartition = new HashMap<>();
  private final Map<Integer, Long> stopNanosByPartition = new HashMap<>();
  private final BitSet finishedPartitions = new BitSet();
  private final BitSet overduePartitions = new BitSet();
  private @Nullable ChangeBatch uncheckedBatch;
  private long retryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;

  /**
   * An end after the deadline.
   *
   * @param end for a site that did not answer, what the client's site had of it at the deadline
   * @param available the part of {@code end} that the client's site had when it was last asked
   */
  private record OverdueEnd(PartitionPosition end, PartitionPosition available) {}

  private BoundedFeed(ChangeFeed feed, List<ChangePage> ends, Duration maxSiteDelay) {
    this.feed = feed;
    this.deadlineNanos = startNanos + maxSiteDelay.toNanos();
    this.ends = new ArrayList<>(ends);
    this.requiredEnds =
        ends.stream()
            .map(end -> PartitionPosition.parse(end.position()))
            .toArray(PartitionPosition[]::new);
    this.positions = new PartitionPosition[ends.size()];
  }

  /**
   * Asks every site that is not drained where its logs end. It fails as {@link
   * ChangeFeed#nextBatch} does.
   *
   * @param maxSiteDelay how long to wait for a site that is unreachable or lagging
   */
  public static BoundedFeed open(ChangeFeed feed, Duration maxSiteDelay)
      throws InterruptedException {
    return new BoundedFeed(feed, feed.fetchEnds(), maxSiteDelay);
  }

  /**
   * Like {@link ChangeFeed#nextBatch}, but returns null at the end, or once {@code maxSiteDelay}
   * has passed and the client's site has nothing more up to the end. Later writes may be returned
   * too.
   */
  public @Nullable ChangeBatch nextBatch() throws InterruptedException {
    checkOverdueBatch();
    if (finishedPartitions.cardinality() == ends.size()) {
      return null;
    }
    retryUnknownEnds();
    ChangeBatch batch = feed.nextBatch();
    int partition = batch.partition();
    PartitionPosition position = PartitionPosition.parse(batch.page().position());
    positions[partition] = position;
    awaitedSitesByPartition.remove(partition);
    boolean isOverdue = isOverdue();
    // A page is pulled when the previous one is taken, so it can be older than the deadline.
    boolean isPulledOverdue = overduePartitions.get(partition);
    overduePartitions.set(partition, isOverdue);
    if (position.inSnapshot()) {
      finishedPartitions.clear(partition);
    } else if (hasReachedEnd(partition) || (isPulledOverdue && batch.page().current())) {
      finishedPartitions.set(partition);
      return batch;
    }
    uncheckedBatch = isOverdue ? batch : null;
    return batch;
  }

  /**
   * Decides whether the partition of the last batch has ended. That asks the site and can throw, so
   * it must not run between the advance of the feed's position and the return of the batch.
   */
  private void checkOverdueBatch() throws InterruptedException {
    ChangeBatch batch = uncheckedBatch;
    if (batch == null) {
      return;
    }
    PartitionPosition position = PartitionPosition.parse(batch.page().position());
    if (position.inSnapshot()
        ? isSnapshotBlocked(batch, position)
        : isAbandoned(batch.partition(), position)) {
      finishedPartitions.set(batch.partition());
    }
    uncheckedBatch = null;
  }

  /**
   * Returns true if the batches so far end within a snapshot. At the end, {@link #listMissingSites}
   * then names the sites whose writes the client's site needs to continue it.
   */
  public boolean isInSnapshot() {
    return Arrays.stream(positions).anyMatch(position -> position != null && position.inSnapshot());
  }

  /**
   * A site continues a snapshot only once it has every write that the consumer already has. Returns
   * true, and notes their origins, if it lacks some.
   */
  private boolean isSnapshotBlocked(ChangeBatch batch, PartitionPosition position)
      throws InterruptedException {
    if (!batch.page().entries().isEmpty()) {
      return false;
    }
    PartitionPosition applied = PartitionPosition.parse(feed.fetchSitePosition(batch.partition()));
    List<Integer> awaitedSites = applied.findSitesBehind(position).boxed().toList();
    awaitedSitesByPartition.put(batch.partition(), awaitedSites);
    return !awaitedSites.isEmpty();
  }

  /**
   * Returns true if {@code position} covers all that the client's site has up to the end. A
   * consumer that is slower than the writes never gets a current page, which would show the same.
   */
  private boolean hasAvailableWrites(int partition, PartitionPosition position)
      throws InterruptedException {
    OverdueEnd previous = overdueEndsByPartition.get(partition);
    if (previous != null && !position.covers(previous.available())) {
      return false;
    }
    PartitionPosition applied = PartitionPosition.parse(feed.fetchSitePosition(partition));
    PartitionPosition end =
        previous == null ? requiredEnds[partition].fillUnknownFrom(applied) : previous.end();
    OverdueEnd latest = new OverdueEnd(end, end.limitTo(applied));
    overdueEndsByPartition.put(partition, latest);
    return position.covers(latest.available());
  }

  /**
   * Returns true if an overdue partition ends without a current page. Only such a page has a
   * watermark, which a backup needs for its range of times. So a backup continues for as long again
   * as it has taken, in which a fast one gets that page.
   */
  private boolean isAbandoned(int partition, PartitionPosition position)
      throws InterruptedException {
    if (!stopNanosByPartition.containsKey(partition) && hasAvailableWrites(partition, position)) {
      long nowNanos = System.nanoTime();
      stopNanosByPartition.put(
          partition, nowNanos + (feed.isForBackup() ? nowNanos - startNanos : 0));
    }
    Long stopNanos = stopNanosByPartition.get(partition);
    return stopNanos != null && System.nanoTime() - stopNanos >= 0;
  }

  /** Returns the sites whose writes the batches so far lack. At the end, none means complete. */
  public List<Integer> listMissingSites() {
    return IntStream.range(0, ends.size())
        .flatMap(this::findMissingSites)
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }

  /**
   * Returns a time, by the masters' clocks, up to which the end covers every write. It is empty if
   * a site has not answered, or the feed has given up waiting for one.
   */
  public Optional<Instant> getEndTime() {
    if (!finishedPartitions.stream().allMatch(this::hasReachedEnd)) {
      return Optional.empty();
    }
    long millis = ends.stream().mapToLong(ChangePage::watermarkMillis).min().orElseThrow();
    return millis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(millis));
  }

  private IntStream findMissingSites(int partition) {
    PartitionPosition position = positions[partition];
    return position == null
        ? IntStream.empty()
        : IntStream.concat(
            position.findSitesBehind(requiredEnds[partition]),
            awaitedSitesByPartition.getOrDefault(partition, List.of()).stream()
                .mapToInt(Integer::intValue));
  }

  private boolean hasReachedEnd(int partition) {
    PartitionPosition position = positions[partition];
    PartitionPosition end = PartitionPosition.parse(ends.get(partition).position());
    return position != null && !position.inSnapshot() && position.covers(end);
  }

  /**
   * Fetches the ends again for the partitions at which a site did not answer. A later end covers an
   * earlier one, so it can replace it. A site that is behind only that later end is not missing.
   */
  private void retryUnknownEnds() throws InterruptedException {
    if (System.nanoTime() - retryNanos < 0
        || isOverdue()
        || ends.stream().allMatch(ChangePage::current)) {
      return;
    }
    List<ChangePage> laterEnds = feed.fetchEnds();
    for (int partition = 0; partition < ends.size(); partition++) {
      if (!ends.get(partition).current()) {
        ends.set(partition, laterEnds.get(partition));
        requiredEnds[partition] =
            requiredEnds[partition].fillUnknownFrom(
                PartitionPosition.parse(laterEnds.get(partition).position()));
      }
    }
    retryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
  }

  private boolean isOverdue() {
    return System.nanoTime() - deadlineNanos >= 0;
  }
}
