package io.lineal.client;

import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one user. A session never reads a version older than one that it wrote or read,
 * and its {@link #getToken token} carries that guarantee to any other process or site. Its writes
 * to one key are applied in call order.
 *
 * <p>{@code ANY} reads are the exception, so that they stay local however many keys they read: they
 * honour the versions that the token lists, but add none.
 *
 * <p>A session is thread-safe, holds no resources, and is cheap enough to create for each request.
 */
public final class Session implements RecordOperations {
  private final LinealClient client;

  /** The session that records the versions, if this is a result of {@link #pinToken}. */
  private final @Nullable Session parent;

  private volatile SessionToken token;

  Session(LinealClient client, SessionToken token) {
    this.client = client;
    this.parent = null;
    this.token = token;
    if (findRefusal() instanceof InvalidTokenException refusal) {
      throw refusal;
    }
  }

  private Session(Session parent) {
    this.client = parent.client;
    this.parent = parent;
    this.token = parent.token;
  }

  /**
   * Returns why no operation may use the token, or null. A session can start before its client
   * knows the cluster's ID, so a {@link LinealClient} asks again before each operation.
   */
  public @Nullable RuntimeException findRefusal() {
    long issuerId = token.getClusterId();
    long clusterId = client.getClusterId();
    if (issuerId == 0 || issuerId == clusterId) {
      return null;
    }
    return clusterId == 0
        ? new RefusedException(
            Status.UNREACHABLE, "the session token cannot be checked until a replica has started")
        : new InvalidTokenException("it was issued by another cluster");
  }

  /** Returns a token that covers every operation that has completed. */
  public SessionToken getToken() {
    return token;
  }

  @Override
  public CompletableFuture<VersionedRecord> getAsync(Key key, ReadOptions options) {
    return client.getAsync(key, options, this);
  }

  @Override
  public CompletableFuture<List<ReadResult>> getAllAsync(List<Key> keys, ReadOptions options) {
    return client.getAllAsync(keys, options, pinToken());
  }

  @Override
  public CompletableFuture<Optional<VersionedRecord>> getByAliasAsync(
      String alias, ReadOptions options) {
    AliasReader reader = client::getBorrowed;
    return reader.findRecord(alias, options, this);
  }

  /**
   * Returns a view for reads that are concurrent. Each starts from the current token, so none is
   * raised because another has overflowed it. This session records their versions.
   */
  public Session pinToken() {
    return new Session(this);
  }

  @Override
  public CompletableFuture<WriteResult> writeAsync(Key key, Write write) {
    return client.writeAsync(key, write, this);
  }

  /**
   * Records the version that an operation returned. A {@link LinealClient} calls this before it
   * completes the operation.
   *
   * @param initialToken the result of {@link #getToken} when the operation started
   */
  public synchronized void observeVersion(Key key, long version, SessionToken initialToken) {
    if (parent != null) {
      parent.observeVersion(key, version, initialToken);
      return;
    }
    if (token.getClusterId() != client.getClusterId()) {
      // The session began before the client knew its cluster, in which it has seen nothing yet.
      token = SessionToken.createEmpty(client.getClusterId());
    }
    SessionToken current = token;
    // A concurrent operation may have listed a higher version, which was then evicted. Leaving the
    // key unlisted is safe, because an overflowed token reads it at LATEST. That counts as an
    // eviction too, or an operation that is still running could list a lower version.
    token =
        current.hasEvictedSince(initialToken) && current.getVersion(key) == 0
            ? current.withEviction()
            : current.withVersion(key, version);
  }
}
