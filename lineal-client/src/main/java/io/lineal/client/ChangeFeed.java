package io.lineal.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.OutageTimer;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.PullRequest.Start;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/**
 * The committed writes of all sites, in version order per key. It is for one thread, and holds
 * nothing on the servers, so it needs no closing.
 *
 * <pre>{@code
 * ChangeFeed feed = ChangeFeed.open(client, FeedPosition.createEmpty(client));
 * while (true) {
 *   feed.nextBatch().getEvents().forEach(index::apply);
 *   index.commit(feed.getPosition().encode());
 * }
 * }</pre>
 */
public final class ChangeFeed {
  /** The time between two pulls of an idle partition. */
  public static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Bounds the memory, because a page has up to about 5 MiB. */
  private static final int MAX_OUTSTANDING_PULLS = 16;

  private static final long POLL_INTERVAL_NANOS = POLL_INTERVAL.toNanos();
  private static final Duration MAX_OUTAGE = Duration.ofMinutes(2);

  private final Function<PullRequest, CompletableFuture<ChangePage>> source;
  private final int firstPartition;
  private final Start start;
  private final boolean forBackup;
  private final List<Partition> partitions = new ArrayList<>();
  private final Queue<Partition> waiting =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos - second.dueNanos));
  private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>(MAX_OUTSTANDING_PULLS);
  private int outstandingCount;

  private static final class Partition {
    final int index;
    byte[] position;
    long watermarkMillis;
    long dueNanos = System.nanoTime();
    final OutageTimer outage = new OutageTimer();

    Partition(int index, byte[] position) {
      this.index = index;
      this.position = position;
    }
  }

  private record Answer(Partition partition, CompletableFuture<ChangePage> page) {}

  ChangeFeed(
      Function<PullRequest, CompletableFuture<ChangePage>> source,
      FeedPosition position,
      Start start,
      boolean forBackup) {
    this(source, /* firstPartition= */ 0, position, start, forBackup);
  }

  private ChangeFeed(
      Function<PullRequest, CompletableFuture<ChangePage>> source,
      int firstPartition,
      FeedPosition position,
      Start start,
      boolean forBackup) {
    this.source = source;
    this.firstPartition = firstPartition;
    this.start = start;
    this.forBackup = forBackup;
    position
        .getPartitions()
        .forEach(bytes -> partitions.add(new Partition(partitions.size(), bytes)));
    waiting.addAll(partitions);
  }

  /**
   * Opens a feed that continues from {@code position}.
   *
   * @throws IllegalArgumentException if the position has another partition count than the cluster
   */
  public static ChangeFeed open(LinealClient client, FeedPosition position) {
    position.checkPartitionCount(client.getAdmin().getPartitionCount());
    return new ChangeFeed(
        client.getAdmin()::pullChangesAsync, position, Start.SNAPSHOT, /* forBackup= */ false);
  }

  /**
   * Like {@link #open}, but the servers refuse an identity that a backup would be partial for. The
   * feed has as many partitions from {@code firstPartition} on as {@code position} has, and its
   * batches number them from 0.
   */
  public static ChangeFeed openForBackup(
      LinealClient client, int firstPartition, FeedPosition position) {
    return new ChangeFeed(
        client.getAdmin()::pullChangesAsync,
        firstPartition,
        position,
        Start.SNAPSHOT,
        /* forBackup= */ true);
  }

  /** Returns the position after what the client's site has applied, to watch only later writes. */
  public static FeedPosition fetchCurrentPosition(LinealClient client) throws InterruptedException {
    return open(client, FeedPosition.createEmpty(client)).fetchCurrentPosition();
  }

  /** Opens a backup's feed of {@code partitionCount} partitions after what the site has applied. */
  public static ChangeFeed openCurrentForBackup(
      LinealClient client, int firstPartition, int partitionCount) throws InterruptedException {
    ChangeFeed empty =
        openForBackup(client, firstPartition, FeedPosition.createEmpty(partitionCount));
    return openForBackup(client, firstPartition, empty.fetchCurrentPosition());
  }

  private FeedPosition fetchCurrentPosition() throws InterruptedException {
    List<ChangePage> pages = fetchFirstPages(Start.CURRENT);
    return new FeedPosition(pages.stream().map(ChangePage::position).toList());
  }

  /** Returns the position after what the serving site has applied of {@code partition}. */
  byte[] fetchSitePosition(int partition) throws InterruptedException {
    ChangeFeed other = createEmptyFeed(Start.CURRENT);
    other.waiting.removeIf(candidate -> candidate.index != partition);
    return other.awaitPage().page().join().position();
  }

  boolean isForBackup() {
    return forBackup;
  }

  private ChangeFeed createEmptyFeed(Start otherStart) {
    FeedPosition empty = FeedPosition.createEmpty(partitions.size());
    return new ChangeFeed(source, firstPartition, empty, otherStart, forBackup);
  }

  /** W6: returns, for each partition, a page whose position covers every acknowledged write. */
  List<ChangePage> fetchEnds() throws InterruptedException {
    return fetchFirstPages(Start.END);
  }

  private List<ChangePage> fetchFirstPages(Start otherStart) throws InterruptedException {
    ChangeFeed other = createEmptyFeed(otherStart);
    ChangePage[] pages = new ChangePage[partitions.size()];
    for (int count = 0; count < pages.length; count++) {
      Answer answer = other.awaitPage();
      pages[answer.partition().index] = answer.page().join();
    }
    return List.of(pages);
  }

  /**
   * Waits for the next batch of any partition. An idle partition has an empty one every 50 ms.
   * Failovers and overload only cause a delay.
   *
   * @throws RefusedException with {@link Status#VERSION_NOT_FOUND} if the position precedes a
   *     purged delete, or a site rebuild has lost a write that the position covers, and with {@link
   *     Status#INVALID} if another cluster issued the position. The consumer must then discard its
   *     records, and start again with a snapshot. After any other status the position stays valid,
   *     and the call may be repeated: the identity lacks a right, or a partition has been
   *     unavailable for two minutes.
   */
  public ChangeBatch nextBatch() throws InterruptedException {
    Answer answer = awaitPage();
    return acceptPage(answer.partition(), answer.page().join());
  }

  /** Returns the next answer that is not a failure. */
  private Answer awaitPage() throws InterruptedException {
    IoThread.checkBlockingAllowed();
    while (true) {
      Answer answer = answers.poll(startDuePulls(), NANOSECONDS);
      if (answer != null) {
        outstandingCount--;
        try {
          answer.page().join();
          return answer;
        } catch (CompletionException e) {
          handleFailure(answer.partition(), e);
        }
      }
    }
  }

  /** Returns the position after the batches that {@link #nextBatch} has returned. */
  public FeedPosition getPosition() {
    return new FeedPosition(partitions.stream().map(partition -> partition.position).toList());
  }

  /**
   * Returns a time up to which the returned batches have every write of every site, by the masters'
   * clocks. It starts at the epoch, stands still during a snapshot or while a site is cut off, and
   * goes back if a clock does. {@link BoundedFeed} detects completeness without clocks.
   */
  public Instant getWatermark() {
    return Instant.ofEpochMilli(
        partitions.stream().mapToLong(partition -> partition.watermarkMillis).min().orElseThrow());
  }

  /** Returns the time until the next pull is due. */
  private long startDuePulls() {
    while (!waiting.isEmpty() && outstandingCount < MAX_OUTSTANDING_PULLS) {
      long delayNanos = waiting.element().dueNanos - System.nanoTime();
      if (delayNanos > 0) {
        return delayNanos;
      }
      outstandingCount++;
      startPull(waiting.remove());
    }
    return Long.MAX_VALUE;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The answer carries the outcome.
  private void startPull(Partition partition) {
    CompletableFuture<ChangePage> page =
        source.apply(
            new PullRequest(
                firstPartition + partition.index, partition.position, start, forBackup));
    page.whenComplete((result, failure) -> answers.add(new Answer(partition, page)));
  }

  private ChangeBatch acceptPage(Partition partition, ChangePage page) {
    boolean idle = page.current() || Arrays.equals(partition.position, page.position());
    partition.position = page.position();
    if (page.watermarkMillis() != 0) {
      partition.watermarkMillis = page.watermarkMillis();
    }
    partition.outage.reset();
    schedulePull(partition, idle ? POLL_INTERVAL_NANOS : 0);
    startDuePulls(); // The servers work while the caller does.
    return new ChangeBatch(partition.index, page);
  }

  private void handleFailure(Partition partition, CompletionException failure) {
    schedulePull(partition, POLL_INTERVAL_NANOS);
    if (!(failure.getCause() instanceof RefusedException refusal)) {
      throw failure;
    }
    Status status = refusal.getStatus();
    if (status != Status.OVERLOADED && status != Status.DEADLINE_EXCEEDED) {
      throw refusal;
    }
    if (partition.outage.addFailure(System.nanoTime()).compareTo(MAX_OUTAGE) > 0) {
      partition.outage.reset();
      throw new RefusedException(
          status,
          String.format(
              Locale.ROOT,
              "partition %d has been unavailable for %d s: %s",
              firstPartition + partition.index,
              MAX_OUTAGE.toSeconds(),
              refusal.getMessage()));
    }
  }

  private void schedulePull(Partition partition, long delayNanos) {
    partition.dueNanos = System.nanoTime() + delayNanos;
    waiting.add(partition);
  }
}
