package io.lineal.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lineal.client.Admin;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.RefusedException;
import io.lineal.client.Session;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** A site in memory that supports replace, delete, get and scan, and can refuse requests. */
final class InMemoryClient implements LinealClient {
  private static final int MAX_PAGE_SIZE = 4;

  private final NavigableMap<Key, VersionedRecord> records = new TreeMap<>();
  private int writesToRefuse;
  private int refusalsPerAcceptedWrite;
  private int repliesToLose;
  private boolean restricted;
  private long scansToServe = Long.MAX_VALUE;

  synchronized void refuseNextWrites(int count) {
    writesToRefuse = count;
  }

  /** Refuses {@code count} writes before each one that it accepts. */
  synchronized void refuseBeforeEachWrite(int count) {
    writesToRefuse = count;
    refusalsPerAcceptedWrite = count;
  }

  /** Handles the next {@code count} writes, but reports their outcome as unknown. */
  synchronized void loseNextReplies(int count) {
    repliesToLose = count;
  }

  synchronized void setRestricted(boolean value) {
    restricted = value;
  }

  synchronized void refuseScansAfter(long count) {
    scansToServe = count;
  }

  @Override
  public synchronized CompletableFuture<VersionedRecord> getAsync(
      Key key, ReadOptions options, @Nullable Session session) {
    return completedFuture(
        records.getOrDefault(key, new VersionedRecord(key, RecordFormat.createHeader(0, 0))));
  }

  @Override
  public synchronized CompletableFuture<WriteResult> writeAsync(
      Key key, Write write, @Nullable Session session) {
    CompletableFuture<WriteResult> reply = applyWrite(key, write);
    if (repliesToLose == 0) {
      return reply;
    }
    repliesToLose--;
    return failedFuture(new UnknownOutcomeException());
  }

  private CompletableFuture<WriteResult> applyWrite(Key key, Write write) {
    if (writesToRefuse > 0) {
      writesToRefuse--;
      return failedFuture(new RefusedException(Status.OVERLOADED));
    }
    writesToRefuse = refusalsPerAcceptedWrite;
    WriteRequest request = write.toRequest(0, key, 0, 0);
    VersionedRecord current = get(key, ReadOptions.LATEST);
    if (!request.isConditionMet(current.getVersion(), current.isPresent())) {
      return failedFuture(
          new ConditionFailedException(
              current.getVersion(), current.getMasterSite(), current.isPresent()));
    }
    int masterSite = Math.max(request.masterSite(), 0);
    byte[] encoding = new byte[RecordFormat.HEADER_BYTES + request.fields().length];
    ByteBuffer.wrap(encoding).put(RecordFormat.HEADER_BYTES, request.fields());
    RecordFormat.setState(
        encoding, current.getVersion() + 1, masterSite, request.operation() != Operation.DELETE);
    records.put(key, new VersionedRecord(key, encoding));
    return completedFuture(new WriteResult(current.getVersion() + 1, masterSite, true, 0));
  }

  @Override
  public synchronized CompletableFuture<RecordPage> scanAsync(ScanPosition position, int limit) {
    if (scansToServe-- <= 0) {
      return failedFuture(new RefusedException(Status.DEADLINE_EXCEEDED));
    }
    byte[] afterKey = position.afterKey();
    List<VersionedRecord> page =
        (afterKey.length == 0 ? records : records.tailMap(Key.wrap(afterKey), false))
            .values().stream()
                .filter(VersionedRecord::isPresent)
                .limit(Math.min(limit, MAX_PAGE_SIZE))
                .toList();
    return completedFuture(
        new RecordPage(
            page, page.isEmpty() ? null : ScanPosition.after(page.getLast().getKey()), restricted));
  }

  @Override
  public long awaitClusterId() {
    return getClusterId();
  }

  @Override
  public long getClusterId() {
    return 1;
  }

  @Override
  public int getSite() {
    return 0;
  }

  @Override
  public List<String> getSiteNames() {
    return List.of("west", "east");
  }

  @Override
  public Admin getAdmin() {
    throw new UnsupportedOperationException("there are no nodes");
  }

  @Override
  public ScheduledExecutorService getIoExecutor() {
    throw new UnsupportedOperationException("there is no I/O thread");
  }

  @Override
  public void close() {}
}
