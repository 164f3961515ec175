package io.lineal.bench.driver;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadCallback;
import io.lineal.client.ReadOptions;
import io.lineal.client.ReadResult;
import io.lineal.client.Session;
import io.lineal.client.SessionToken;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** Sends the benchmark's requests through the shipped Java client. */
final class LinealConnection implements Connection {
  private static final ReadOptions BORROWED_ANY = ReadOptions.ANY.withBorrowedRecord();
  private static final ReadOptions BORROWED_MONOTONIC = ReadOptions.MONOTONIC.withBorrowedRecord();
  private static final ReadOptions BORROWED_LATEST = ReadOptions.LATEST.withBorrowedRecord();

  private final LinealClient client;
  private final SessionToken emptyToken;

  LinealConnection(LinealClient client) {
    this.client = client;
    emptyToken = SessionToken.createEmpty(client.awaitClusterId());
  }

  @Override
  public ScheduledExecutorService getExecutor() {
    return client.getIoExecutor();
  }

  @Override
  public CompletableFuture<VersionedRecord> readRecord(Key key, ReadLevel level) {
    return client.getAsync(key, getOptions(level));
  }

  @Override
  public void readRecord(Key key, ReadLevel level, ReadCallback callback) {
    client.getBorrowed(key, getOptions(level), null, callback);
  }

  private static ReadOptions getOptions(ReadLevel level) {
    return switch (level) {
      case ANY -> BORROWED_ANY;
      case MONOTONIC -> BORROWED_MONOTONIC;
      case LATEST -> BORROWED_LATEST;
    };
  }

  /** The token supplies the minimum version, and any replica that has that version may answer. */
  @Override
  public CompletableFuture<VersionedRecord> readInSession(Key key, long seenVersion) {
    return restoreSession(key, seenVersion).getAsync(key, BORROWED_ANY);
  }

  @Override
  public void readInSession(Key key, long seenVersion, ReadCallback callback) {
    client.getBorrowed(key, BORROWED_ANY, restoreSession(key, seenVersion), callback);
  }

  private Session restoreSession(Key key, long seenVersion) {
    return client.restoreSession(emptyToken.withVersion(key, seenVersion));
  }

  @Override
  public CompletableFuture<List<ReadResult>> readRecords(List<Key> keys) {
    return client.getAllAsync(keys, ReadOptions.MONOTONIC);
  }

  @Override
  public void readRecords(List<Key> keys, ReadCallback callback) {
    client.getAllBorrowed(keys, ReadOptions.MONOTONIC, callback);
  }

  /**
   * Each write gets a new session, because the client sends a session's writes to one key one at a
   * time.
   */
  @Override
  public CompletableFuture<WriteResult> writeRecord(Key key, Write write) {
    return client.restoreSession(emptyToken).writeAsync(key, write);
  }

  @Override
  public void close() {
    client.close();
  }
}
