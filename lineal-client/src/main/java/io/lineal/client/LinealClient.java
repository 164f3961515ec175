package io.lineal.client;

import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.alias.Aliases;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one site of a cluster. It owns one I/O thread; share it within a process.
 *
 * <pre>{@code
 * try (LinealClient client = LinealClient.connect("localhost:7000")) {
 *   Session session = client.createSession();
 *   session.update("user:42", Map.of("email", "ada@example.com"));
 *   String cookie = session.getToken().encode();
 * }
 * }</pre>
 */
public interface LinealClient extends RecordOperations, AutoCloseable {
  /**
   * Connects with default settings.
   *
   * @param seeds the {@code host:port} native addresses of one or more storage nodes of one site
   * @throws RefusedException if no seed answers
   */
  static LinealClient connect(String... seeds) {
    return builder().seeds(List.of(seeds)).connect();
  }

  static ClientBuilder builder() {
    return new ClientBuilder();
  }

  default Session createSession() {
    return restoreSession(SessionToken.createEmpty(getClusterId()));
  }

  /**
   * Continues a session from the text form of its token.
   *
   * @throws InvalidTokenException if {@code token} is corrupt or was issued by another cluster
   */
  default Session restoreSession(String token) {
    return restoreSession(SessionToken.parse(token));
  }

  default Session restoreSession(SessionToken token) {
    return new Session(this, token);
  }

  /** Reads with the token of {@code session}, if there is one, and updates that token. */
  CompletableFuture<VersionedRecord> getAsync(
      Key key, ReadOptions options, @Nullable Session session);

  /** Reads each of {@code keys} as {@link #getAsync(Key, ReadOptions, Session)} does. */
  default CompletableFuture<List<ReadResult>> getAllAsync(
      List<Key> keys, ReadOptions options, @Nullable Session session) {
    return MultiRead.start(session == null ? this : session, keys, options);
  }

  /**
   * Reads as {@link #getAsync(Key, ReadOptions, Session)} does, but lends the record to {@code
   * callback}. Started on the {@linkplain #getIoExecutor I/O thread}, it allocates neither a future
   * nor the record's bytes.
   */
  default void getBorrowed(
      Key key, ReadOptions options, @Nullable Session session, ReadCallback callback) {
    callback.subscribeTo(0, getAsync(key, options, session));
  }

  /** Reads up to 1,000 keys independently, and lends each record to {@code callback} on arrival. */
  default void getAllBorrowed(List<Key> keys, ReadOptions options, ReadCallback callback) {
    int keyCount = Arguments.checkKeyCount(keys.size());
    for (int index = 0; index < keyCount; index++) {
      callback.subscribeTo(index, getAsync(keys.get(index), options));
    }
  }

  /**
   * Writes, and updates the token of {@code session} if there is one. Writes to one key through one
   * session, or through this client without a session, are sent one at a time in call order (T4).
   */
  CompletableFuture<WriteResult> writeAsync(Key key, Write write, @Nullable Session session);

  @Override
  default CompletableFuture<VersionedRecord> getAsync(Key key, ReadOptions options) {
    return getAsync(key, options, null);
  }

  @Override
  default CompletableFuture<List<ReadResult>> getAllAsync(List<Key> keys, ReadOptions options) {
    return getAllAsync(keys, options, null);
  }

  @Override
  default CompletableFuture<Optional<VersionedRecord>> getByAliasAsync(
      String alias, ReadOptions options) {
    AliasReader reader = this::getBorrowed;
    return reader.findRecord(alias, options, null);
  }

  @Override
  default CompletableFuture<WriteResult> writeAsync(Key key, Write write) {
    return writeAsync(key, write, null);
  }

  /**
   * Returns up to {@code limit} present records from this site, starting at {@code position}. A
   * scan is not a snapshot. It starts at {@code ScanPosition.atSlot(0)} and can resume in any
   * client.
   */
  CompletableFuture<RecordPage> scanAsync(ScanPosition position, int limit);

  default RecordPage scan(ScanPosition position, int limit) {
    return IoThread.awaitResult(() -> scanAsync(position, limit));
  }

  /**
   * Returns a random number that is equal at all sites, and new if the cluster is created again. It
   * is 0 until a replica of this site has started, which precedes the result of any operation.
   */
  long getClusterId();

  /**
   * Like {@link #getClusterId}, but waits until the ID is known.
   *
   * @throws RefusedException if the client's timeout expires first
   */
  long awaitClusterId();

  /** Returns false if this site knows of no write with aliases, at any time. */
  default boolean hasUsedAliases() {
    return get(Aliases.MARKER_KEY, ReadOptions.ANY).isPresent();
  }

  /** Returns the number of the site that this client is connected to. */
  int getSite();

  /** Returns the current names of the sites, indexed by site number. A removed site's is empty. */
  List<String> getSiteNames();

  /** Returns the name of {@code site}, or a text such as {@code #5} for a removed one. */
  default String getSiteName(int site) {
    return SiteNames.getName(getSiteNames(), site);
  }

  Admin getAdmin();

  /**
   * Returns the I/O thread as an executor. Operations started from its tasks, or from callbacks,
   * need no hand-off between threads. Tasks must not block.
   */
  ScheduledExecutorService getIoExecutor();

  /** Refuses new operations, lets the started ones end, and releases the connections. */
  @Override
  void close();
}
