package io.lineal.frontend;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lineal.client.Admin;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteLink;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Counters;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldMerger;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A working site in one map, whose writes a test can delay or fail. */
public final class InMemorySite implements LinealClient {
  private final NavigableMap<Key, byte[]> records = new ConcurrentSkipListMap<>();
  private final Queue<CompletableFuture<Boolean>> writeGates = new ConcurrentLinkedQueue<>();
  private final Map<Long, CompletableFuture<Boolean>> orderings = new ConcurrentHashMap<>();
  private volatile long clusterId = 42;
  private final AtomicInteger readCount = new AtomicInteger();
  private volatile boolean stallsReads;
  private volatile @Nullable Key unreachableKey;
  private volatile CompletableFuture<Boolean> readGate = completedFuture(true);
  private volatile ReadOptions lastReadOptions = ReadOptions.MONOTONIC;

  /** Makes the next write without a predecessor wait for the returned future, and fail with it. */
  public CompletableFuture<Boolean> holdNextWrite() {
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    writeGates.add(gate);
    return gate;
  }

  public void failNextWrite(LinealException failure) {
    holdNextWrite().completeExceptionally(failure);
  }

  /** Makes the results of all later reads of the client wait for the returned future. */
  public CompletableFuture<Boolean> holdReads() {
    readGate = new CompletableFuture<>();
    return readGate;
  }

  /** Makes every later read of the client fail at its timeout, as without a queue quorum. */
  public void stallReads() {
    stallsReads = true;
  }

  /** Refuses every later read of {@code key} by the client, as if its master were cut off. */
  public void cutMasterOf(String key) {
    unreachableKey = Key.of(key);
  }

  /** Returns the number of reads through the client, which include all at {@code LATEST}. */
  public int getReadCount() {
    return readCount.get();
  }

  public ReadOptions getLastReadOptions() {
    return lastReadOptions;
  }

  /** Returns the current record, as a replica does. */
  byte[] readEncoding(Key key, ReadOptions options) {
    lastReadOptions = options;
    return records.getOrDefault(key, RecordFormat.createHeader(0, 0));
  }

  @Override
  public CompletableFuture<VersionedRecord> getAsync(
      Key key, ReadOptions options, @Nullable Session session) {
    readCount.incrementAndGet();
    if (key.equals(unreachableKey)) {
      return failedFuture(new RefusedException(Status.UNREACHABLE));
    }
    if (stallsReads) {
      Duration timeout = Objects.requireNonNullElse(options.timeout(), Limits.DEFAULT_TIMEOUT);
      return CompletableFuture.supplyAsync(
          () -> {
            throw new RefusedException(Status.DEADLINE_EXCEEDED);
          },
          CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS));
    }
    ReadOptions constrained =
        session == null ? options : session.getToken().constrainRead(key, options);
    VersionedRecord record = new VersionedRecord(key, readEncoding(key, constrained));
    if (record.getVersion() < constrained.minVersion()) {
      return failedFuture(new RefusedException(Status.VERSION_NOT_FOUND));
    }
    observeVersion(session, key, record.getVersion());
    List<byte[]> names = options.fieldNames();
    return readGate.thenApply(_ -> names == null ? record : record.selectFields(names));
  }

  @Override
  public CompletableFuture<WriteResult> writeAsync(
      Key key, Write write, @Nullable Session session) {
    WriteLink link = requireNonNullElseGet(write.getLink(), WriteLink::createFirst);
    WriteRequest request = write.toRequest(0, key, 0, link.writeId());
    CompletableFuture<?> predecessor =
        link.hasPredecessor()
            ? requireNonNullElse(orderings.get(link.predecessorId()), completedFuture(false))
                .exceptionally(_ -> false)
                .thenAccept(InMemorySite::checkOrdered)
            : completedFuture(true);
    CompletableFuture<Boolean> gate =
        link.hasPredecessor() ? completedFuture(true) : pollWriteGate();
    CompletableFuture<WriteResult> result =
        predecessor
            .thenCompose(_ -> gate)
            .thenApplyAsync(
                _ -> {
                  WriteResult applied =
                      link.hasPredecessor() ? applyLinked(request) : applyWrite(request);
                  observeVersion(session, key, applied.version());
                  return applied;
                });
    if (write.getLink() != null) {
      orderings.put(link.writeId(), result.thenApply(WriteResult::changed));
    }
    return result;
  }

  private CompletableFuture<Boolean> pollWriteGate() {
    return requireNonNullElse(writeGates.poll(), completedFuture(true));
  }

  /** T6: a write with a predecessor takes a version, or is refused. */
  private WriteResult applyLinked(WriteRequest write) {
    try {
      WriteResult result = applyWrite(write);
      checkOrdered(result.changed());
      return result;
    } catch (LinealException _) {
      throw new RefusedException(Status.NOT_ORDERED);
    }
  }

  private static void checkOrdered(boolean isOrdered) {
    if (!isOrdered) {
      throw new RefusedException(Status.NOT_ORDERED);
    }
  }

  private static void observeVersion(@Nullable Session session, Key key, long version) {
    if (session != null) {
      session.observeVersion(key, version, session.getToken());
    }
  }

  private synchronized WriteResult applyWrite(WriteRequest write) {
    byte[] encoding = records.getOrDefault(write.key(), RecordFormat.createHeader(0, 0));
    VersionedRecord current = new VersionedRecord(write.key(), encoding);
    if (!write.isConditionMet(current.getVersion(), current.isPresent())) {
      throw new ConditionFailedException(
          current.getVersion(), current.getMasterSite(), current.isPresent());
    }
    return switch (write.operation()) {
      case UPDATE -> commitChanges(write, encoding, write.fields());
      case UPDATE_OR_DELETE -> {
        FieldMerger merger = new FieldMerger(encoding, write.fields(), 0);
        yield merger.hasEffect() && merger.getFieldCount() == 0
            ? commitWrite(write, current, new byte[HEADER_BYTES], merger.getAffectedCount())
            : commitChanges(write, encoding, write.fields());
      }
      case SET_IF_ABSENT ->
          current.getBytes(FieldCursor.atOnlyField(write.fields(), 0).copyName()) == null
              ? commitChanges(write, encoding, write.fields())
              : commitWrite(write, current, null, 0);
      case INCREMENT -> {
        byte[] name = FieldCursor.atOnlyField(write.fields(), 0).copyName();
        long sum = addToCounter(current.getBytes(name), Counters.decodeField(write.fields(), 0));
        WriteResult result = commitChanges(write, encoding, Counters.encodeField(name, sum));
        yield new WriteResult(result.version(), result.masterSite(), true, 0, sum);
      }
      case REPLACE ->
          commitWrite(
              write,
              current,
              new FieldMerger(new byte[HEADER_BYTES], write.fields(), 0).createRecord(),
              0);
      case DELETE ->
          commitWrite(write, current, current.isPresent() ? new byte[HEADER_BYTES] : null, 0);
      case MOVE -> commitWrite(write, current, encoding.clone(), 0);
    };
  }

  private static long addToCounter(byte @Nullable [] value, long amount) {
    if (value == null) {
      return amount;
    }
    try {
      return Math.addExact(
          amount,
          Counters.parseValue(value, 0, value.length)
              .orElseThrow(() -> new RefusedException(Status.NOT_AN_INTEGER)));
    } catch (ArithmeticException _) {
      throw new RefusedException(Status.OVERFLOW);
    }
  }

  private WriteResult commitChanges(WriteRequest write, byte[] encoding, byte[] changes) {
    FieldMerger merger = new FieldMerger(encoding, changes, 0);
    return commitWrite(
        write,
        new VersionedRecord(write.key(), encoding),
        merger.hasEffect() ? merger.createRecord() : null,
        merger.getAffectedCount());
  }

  private WriteResult commitWrite(
      WriteRequest write, VersionedRecord current, byte @Nullable [] next, int affectedCount) {
    if (next == null) {
      return new WriteResult(current.getVersion(), current.getMasterSite(), false, 0);
    }
    int master = write.masterSite() < 0 ? current.getMasterSite() : write.masterSite();
    RecordFormat.setState(next, current.getVersion() + 1, master, next.length > HEADER_BYTES);
    boolean expires = write.expiry().kind() == ExpiryChange.Kind.AT;
    records.put(
        write.key(), expires ? RecordFormat.withExpiry(next, write.expiry().millis()) : next);
    return new WriteResult(current.getVersion() + 1, master, true, affectedCount);
  }

  @Override
  public CompletableFuture<RecordPage> scanAsync(ScanPosition position, int limit) {
    List<VersionedRecord> page =
        records.entrySet().stream()
            .filter(entry -> isAfter(entry.getKey(), position))
            .map(entry -> new VersionedRecord(entry.getKey(), entry.getValue()))
            .filter(VersionedRecord::isPresent)
            .limit(limit)
            .toList();
    return completedFuture(
        new RecordPage(
            page, page.size() < limit ? null : ScanPosition.after(page.getLast().getKey()), false));
  }

  private static boolean isAfter(Key key, ScanPosition position) {
    return key.getSlot() == position.slot()
        ? Arrays.compareUnsigned(key.getBytes(), position.afterKey()) > 0
        : key.getSlot() > position.slot();
  }

  @Override
  public long awaitClusterId() {
    return getClusterId();
  }

  @Override
  public long getClusterId() {
    return clusterId;
  }

  public void setClusterId(long value) {
    clusterId = value;
  }

  @Override
  public int getSite() {
    return 0;
  }

  @Override
  public List<String> getSiteNames() {
    return List.of("eu", "us");
  }

  @Override
  public Admin getAdmin() {
    throw new UnsupportedOperationException("an in-memory site has no nodes");
  }

  @Override
  public ScheduledExecutorService getIoExecutor() {
    return ForkJoinPool.commonPool();
  }

  @Override
  public void close() {
    records.clear();
  }
}
