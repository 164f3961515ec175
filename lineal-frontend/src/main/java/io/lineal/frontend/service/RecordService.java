package io.lineal.frontend.service;

import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.Session;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.frontend.NodeContext;
import io.lineal.frontend.monitor.RequestTimers;
import io.lineal.frontend.monitor.RequestTimers.Operation;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The record operations of one front end, with their metrics. Thread-safe. */
public final class RecordService {
  private final NodeContext node;
  private final RequestTimers timers;

  public RecordService(NodeContext node, RequestTimers timers) {
    this.node = node;
    this.timers = timers;
  }

  /** Reads a record. The result may complete on a replica's thread, so callbacks must be short. */
  public CompletableFuture<VersionedRecord> read(
      Key key, ReadOptions options, @Nullable Session session) {
    long now = System.nanoTime();
    return timers.measure(Operation.READ, now, LocalRead.start(node, key, options, session, now));
  }

  /**
   * Writes through {@code session}. Without one, all users of this node would share the client's
   * per-key queue (T4), so a new session is used; a connection orders its own writes.
   */
  public CompletableFuture<WriteResult> write(Key key, Write write, @Nullable Session session) {
    Session writer = session == null ? node.client().createSession() : session;
    return timers.measure(Operation.WRITE, System.nanoTime(), writer.writeAsync(key, write));
  }

  public CompletableFuture<RecordPage> scan(ScanPosition position, int limit) {
    return timers.measure(
        Operation.SCAN, System.nanoTime(), node.client().scanAsync(position, limit));
  }
}
