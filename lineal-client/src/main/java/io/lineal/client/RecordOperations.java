package io.lineal.client;

import static io.lineal.client.IoThread.awaitResult;

import io.lineal.protocol.Key;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and writes, through a {@link LinealClient} or a {@link Session}.
 *
 * <p>A read fails with {@link RefusedException}; an absent record is a result, not a failure. A
 * write fails with {@link ConditionFailedException}, {@link RefusedException} or {@link
 * UnknownOutcomeException}. Futures complete on the client's I/O thread, so callbacks must not
 * block; a blocking method throws {@link IllegalStateException} there.
 */
public interface RecordOperations {
  CompletableFuture<VersionedRecord> getAsync(Key key, ReadOptions options);

  /** Starts {@code write}: any kind of {@link Write}, with its condition and options. */
  CompletableFuture<WriteResult> writeAsync(Key key, Write write);

  /**
   * Reads up to 1,000 keys independently, not as a snapshot. Results are in the order of {@code
   * keys}.
   */
  default CompletableFuture<List<ReadResult>> getAllAsync(List<Key> keys, ReadOptions options) {
    return MultiRead.start(this, keys, options);
  }

  /**
   * Returns the record that has {@code alias}, if any. It takes two reads, each with the level and
   * the timeout of {@code options}.
   */
  CompletableFuture<Optional<VersionedRecord>> getByAliasAsync(String alias, ReadOptions options);

  default Optional<VersionedRecord> getByAlias(String alias) {
    return getByAlias(alias, ReadOptions.DEFAULT);
  }

  default Optional<VersionedRecord> getByAlias(String alias, ReadOptions options) {
    return awaitResult(() -> getByAliasAsync(alias, options));
  }

  /** Reads all fields with {@link ReadOptions#DEFAULT}. */
  default VersionedRecord get(String key) {
    return get(key, ReadOptions.DEFAULT);
  }

  default VersionedRecord get(String key, ReadOptions options) {
    return get(Key.of(key), options);
  }

  default VersionedRecord get(Key key, ReadOptions options) {
    return awaitResult(() -> getAsync(key, options));
  }

  default List<ReadResult> getAll(List<Key> keys, ReadOptions options) {
    return awaitResult(() -> getAllAsync(keys, options));
  }

  default WriteResult write(String key, Write write) {
    return write(Key.of(key), write);
  }

  default WriteResult write(Key key, Write write) {
    return awaitResult(() -> writeAsync(key, write));
  }

  default WriteResult update(String key, Map<String, String> fields) {
    return write(key, Write.update(fields));
  }

  default WriteResult replace(String key, Map<String, String> fields) {
    return write(key, Write.replace(fields));
  }

  /** Applies {@link Write#increment}, and returns the field's new value. */
  default long increment(String key, String name, long amount) {
    return write(key, Write.increment(name, amount)).value();
  }

  /** Applies {@link Write#setIfAbsent}, and returns true if it has set the field. */
  default boolean setIfAbsent(String key, String name, String value) {
    return write(key, Write.setIfAbsent(name, value)).changed();
  }

  default WriteResult delete(String key) {
    return write(key, Write.delete());
  }

  default WriteResult move(String key, int site) {
    return write(key, Write.move(site));
  }
}
