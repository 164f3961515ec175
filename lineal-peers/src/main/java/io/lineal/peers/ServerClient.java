package io.lineal.peers;

import io.lineal.client.VersionedRecord;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.WriteRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client of one server. Requests start on its event loop, and none blocks. */
public interface ServerClient extends AutoCloseable {
  CompletableFuture<VersionedRecord> readRecord(Key key);

  /** Returns the records in the order of {@code keys}. */
  CompletableFuture<List<VersionedRecord>> readRecords(List<Key> keys);

  /** Fails with {@link io.lineal.client.ConditionFailedException} if the condition is not met. */
  CompletableFuture<WriteResult> writeRecord(WriteRequest request);

  @Override
  void close();
}
