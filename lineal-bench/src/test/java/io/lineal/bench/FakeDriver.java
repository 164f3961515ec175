package io.lineal.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.bench.driver.Connection;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.driver.ReplicaScanner;
import io.lineal.bench.driver.ResourceSample;
import io.lineal.bench.workload.OperationType;
import io.lineal.bench.workload.Share;
import io.lineal.client.ReadResult;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.SlotDigests;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Five sites with no WAN delay, which all use one {@link FakeStore}. */
public final class FakeDriver implements Driver {
  private static final int PARTITION_COUNT = 4;

  private final FakeStore store;
  private final Duration roundTrip;
  private final Share share;
  private final AtomicInteger maxInFlightCount = new AtomicInteger();
  private final AtomicBoolean scanFailure = new AtomicBoolean();
  private final AtomicInteger scannedRecordCount = new AtomicInteger();
  private volatile boolean supportsDigests = true;
  private volatile boolean omitsDigests;
  private volatile Duration nextStall = Duration.ZERO;

  FakeDriver(FakeStore store) {
    this(store, Share.WHOLE);
  }

  FakeDriver(FakeStore store, Share share) {
    this.share = share;
    this.store = store;
    roundTrip = Duration.ZERO;
  }

  /** Creates a driver that reports {@code roundTrip} between sites, but delays nothing. */
  public FakeDriver(Duration roundTrip) {
    store = new FakeStore(FakeStore.Bug.NONE);
    share = Share.WHOLE;
    this.roundTrip = roundTrip;
  }

  /** Blocks the generator thread that sends the next multi-read. */
  void stallNextMultiRead(Duration duration) {
    nextStall = duration;
  }

  /** Fails the next scan after it has delivered its records, as a move of the replica can. */
  void failNextScan() {
    scanFailure.set(true);
  }

  void setSupportsDigests(boolean value) {
    supportsDigests = value;
  }

  /** From now on, replica 1 of each partition reports the digests of no slot. */
  void omitDigests() {
    omitsDigests = true;
  }

  int getScannedRecordCount() {
    return scannedRecordCount.get();
  }

  /** Returns the most requests that a connection of a group had in flight. */
  int getMaxInFlightCount() {
    return maxInFlightCount.get();
  }

  @Override
  public int getSiteCount() {
    return 5;
  }

  @Override
  public Duration getRoundTrip(int firstSite, int secondSite) {
    return firstSite == secondSite ? Duration.ZERO : roundTrip;
  }

  @Override
  public Duration getTimeout() {
    return Duration.ofMillis(50);
  }

  @Override
  public int getPartitionCount() {
    return PARTITION_COUNT;
  }

  @Override
  public Share getShare() {
    return share;
  }

  @Override
  public int getPartition(Key key) {
    return Slots.getPartition(key.getSlot(), PARTITION_COUNT);
  }

  @Override
  public int getInsertSite(Key key) {
    return FakeStore.INSERT_SITE;
  }

  @Override
  public Connection connect(int site) {
    return new FakeConnection(
        site, Executors.newSingleThreadScheduledExecutor(), new AtomicInteger());
  }

  @Override
  public List<Connection> connectGroup(int site, int count) {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    return Stream.<Connection>generate(() -> new FakeConnection(site, executor, maxInFlightCount))
        .limit(count)
        .toList();
  }

  @Override
  public List<ReplicaScanner> getReplicas(int partition) {
    return List.of(new FakeReplica(this, partition, 0), new FakeReplica(this, partition, 1));
  }

  @Override
  public boolean isConverged() {
    store.convergeReplicas();
    return true;
  }

  @Override
  public long getFailoverCount() {
    return 0;
  }

  @Override
  public Optional<ResourceSample> sampleResources() {
    return Optional.empty();
  }

  @Override
  public void close() {}

  private synchronized void applyStall() {
    Duration stall = nextStall;
    nextStall = Duration.ZERO;
    try {
      Thread.sleep(stall);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private record FakeReplica(FakeDriver driver, int partition, int index)
      implements ReplicaScanner {
    @Override
    public String getName() {
      return "replica-" + index;
    }

    @Override
    public void scanRecords(BitSet slots, Consumer<VersionedRecord> consumer) {
      ReplicaScanner.super.scanRecords(
          slots, consumer.andThen(_ -> driver.scannedRecordCount.incrementAndGet()));
    }

    @Override
    public Optional<SlotDigests> computeDigests(String keyPrefix) {
      if (!driver.supportsDigests) {
        return Optional.empty();
      }
      int firstSlot = Slots.getFirstSlot(partition, PARTITION_COUNT);
      if (driver.omitsDigests && index == 1) {
        return Optional.of(SlotDigests.createEmpty(firstSlot, /* slotCount= */ 0));
      }
      SlotDigests digests =
          SlotDigests.createEmpty(
              firstSlot, Slots.getFirstSlot(partition + 1, PARTITION_COUNT) - firstSlot);
      scanRecords(
          record ->
              digests.addRecord(record.getKey(), record.getEncoding(), keyPrefix.getBytes(UTF_8)));
      return Optional.of(digests);
    }

    @Override
    public void scanRecords(Consumer<VersionedRecord> consumer) {
      driver.store.listRecords(index).stream()
          .filter(
              record -> Slots.getPartition(record.getKey().getSlot(), PARTITION_COUNT) == partition)
          .forEach(consumer);
      if (driver.scanFailure.getAndSet(false)) {
        throw new RefusedException(Status.NOT_LEADER);
      }
    }
  }

  private final class FakeConnection implements Connection {
    private final int site;
    private final ScheduledExecutorService executor;
    private final AtomicInteger peakCount;
    private final AtomicInteger inFlightCount = new AtomicInteger();

    FakeConnection(int site, ScheduledExecutorService executor, AtomicInteger peakCount) {
      this.site = site;
      this.executor = executor;
      this.peakCount = peakCount;
    }

    @Override
    public ScheduledExecutorService getExecutor() {
      return executor;
    }

    @Override
    public CompletableFuture<VersionedRecord> readRecord(Key key, ReadLevel level) {
      OperationType type = OperationType.valueOf("READ_" + level);
      return submitRequest(() -> store.readRecord(key, type));
    }

    @Override
    public CompletableFuture<VersionedRecord> readInSession(Key key, long seenVersion) {
      return submitRequest(() -> store.readRecord(key, OperationType.READ_SESSION));
    }

    @Override
    public CompletableFuture<List<ReadResult>> readRecords(List<Key> keys) {
      applyStall();
      return submitRequest(
          () ->
              keys.stream()
                  .map(key -> store.readRecord(key, OperationType.MULTI_READ))
                  .map(record -> new ReadResult(record.getKey(), record, null))
                  .toList());
    }

    @Override
    public CompletableFuture<WriteResult> writeRecord(Key key, Write write) {
      return submitRequest(() -> store.writeRecord(write.toRequest(0, key, 0, 0), site));
    }

    @Override
    public void close() {
      executor.shutdownNow();
    }

    private <T> CompletableFuture<T> submitRequest(Supplier<T> request) {
      peakCount.accumulateAndGet(inFlightCount.incrementAndGet(), Math::max);
      return CompletableFuture.supplyAsync(
          () -> {
            inFlightCount.decrementAndGet();
            return request.get();
          },
          executor);
    }
  }
}
