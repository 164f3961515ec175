package io.lineal.queue;

import io.lineal.security.NodeTls;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * Versioned values in the site's ZooKeeper. Methods block. There is a session with every peer, and
 * a request that is not answered promptly is repeated at the next one, so a frozen follower costs
 * one hedge interval instead of a session timeout.
 */
final class MetadataStore implements AutoCloseable {
  /** The version of a value that does not exist. */
  static final int ABSENT = -1;

  private static final long HEDGE_INTERVAL_MILLIS = 40;

  record Value(byte[] data, int version) {}

  /** Q4: a majority of the peers are not the expected nodes. */
  static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(SiteIdentity site) {
      super(
          "a majority of the queue nodes are not those of "
              + site
              + ": the queue has lost its data, or other nodes have their addresses");
    }
  }

  private interface Request<T> {
    void send(ZooKeeper handle, Reply<T> reply);
  }

  private interface Reply<T> {
    void accept(Code code, T result);
  }

  private record Answer<T>(Code code, T result) {}

  private final @Nullable NodeTls tls;
  private final Map<QueueNodeAddress, ZooKeeperSession> sessionsByNode = new HashMap<>();
  private volatile List<ZooKeeperSession> sessions = List.of();
  private volatile SiteIdentity site;
  private volatile int preferredIndex;
  private List<QueueNodeAddress> nodes = List.of();
  private boolean closed;

  MetadataStore(List<QueueNodeAddress> nodes, SiteIdentity site, @Nullable NodeTls tls) {
    this.site = site;
    this.tls = tls;
    setNodes(nodes);
  }

  SiteIdentity getSite() {
    return site;
  }

  /** Replaces every session, unless they already expect {@code expected}. */
  synchronized void setSite(SiteIdentity expected) {
    if (!expected.equals(site)) {
      site = expected;
      sessionsByNode.clear();
      setNodes(nodes);
    }
  }

  /** Replaces the peers, and keeps the sessions with those that remain. */
  synchronized void setNodes(List<QueueNodeAddress> nodes) {
    if (closed) {
      return;
    }
    this.nodes = nodes;
    List<ZooKeeperSession> previous = sessions;
    sessionsByNode.keySet().retainAll(nodes);
    sessions =
        nodes.stream()
            .map(
                node ->
                    sessionsByNode.computeIfAbsent(
                        node, _ -> new ZooKeeperSession(node, site, tls)))
            .toList();
    previous.stream()
        .filter(session -> !sessions.contains(session))
        .forEach(ZooKeeperSession::close);
  }

  /** Returns a value's version, or {@link #ABSENT}, at a peer that may lag behind its leader. */
  int readVersion(String path, Deadline deadline) throws IOException {
    Request<Integer> request =
        (handle, reply) ->
            handle.exists(
                path,
                false,
                (code, _, _, stat) ->
                    reply.accept(Code.get(code), stat == null ? ABSENT : stat.getVersion()),
                null);
    return executeRequest(request, deadline).result();
  }

  /** Reads a value from a peer that has first caught up with its leader. */
  Optional<Value> read(String path, Deadline deadline) throws IOException {
    Request<Optional<Value>> request =
        (handle, reply) -> {
          // Requests of one session run in order, and a failed sync fails the read with it.
          handle.sync(path, (_, _, _) -> {}, null);
          handle.getData(
              path,
              false,
              (code, _, _, data, stat) ->
                  reply.accept(
                      Code.get(code),
                      Optional.ofNullable(stat).map(_ -> new Value(data, stat.getVersion()))),
              null);
        };
    Answer<Optional<Value>> answer = executeRequest(request, deadline);
    if (answer.code() != Code.OK && answer.code() != Code.NONODE) {
      throw new IOException(KeeperException.create(answer.code(), path));
    }
    return answer.result();
  }

  /**
   * Reads the {@link SiteRecord} from a peer with {@code queueId}. Only if a majority refuse that,
   * a peer with any queue ID may answer, so that one stale address is not taken for a lost queue.
   */
  Optional<Value> readSiteRecord(@Nullable UUID queueId, Deadline deadline) throws IOException {
    setSite(site.withQueueId(queueId));
    try {
      return read(SiteRecord.PATH, deadline);
    } catch (RefusedException e) {
      setSite(site.withQueueId(null));
      return read(SiteRecord.PATH, deadline);
    }
  }

  /**
   * Stores {@code data} if the value has {@code expectedVersion}. False may also mean that an
   * earlier attempt of this call succeeded, so the caller reads the value to learn the outcome.
   *
   * @throws QueueMismatchException if the path's parent is gone, which only a loss of the queue
   *     causes
   */
  boolean compareAndSet(String path, int expectedVersion, byte[] data, Deadline deadline)
      throws IOException, QueueMismatchException {
    Request<String> request =
        (handle, reply) -> {
          if (expectedVersion == ABSENT) {
            handle.create(
                path,
                data,
                ZooDefs.Ids.OPEN_ACL_UNSAFE,
                CreateMode.PERSISTENT,
                (code, _, _, _) -> reply.accept(Code.get(code), path),
                null);
          } else {
            handle.setData(
                path,
                data,
                expectedVersion,
                (code, _, _, _) -> reply.accept(Code.get(code), path),
                null);
          }
        };
    Code code = executeRequest(request, deadline).code();
    return switch (code) {
      case OK -> true;
      case BADVERSION, NODEEXISTS -> false;
      case NONODE -> throw QueueMismatchException.forLostQueue(path + " no longer exists");
      default -> throw new IOException(KeeperException.create(code, path));
    };
  }

  private <T> Answer<T> executeRequest(Request<T> request, Deadline deadline) throws IOException {
    CompletableFuture<Answer<T>> answer = new CompletableFuture<>();
    List<ZooKeeperSession> peers = sessions;
    Set<ZooKeeperSession> refusals = ConcurrentHashMap.newKeySet();
    for (int index = preferredIndex % peers.size();
        !answer.isDone();
        index = (index + 1) % peers.size()) {
      if (refusals.size() >= Quorums.getMajority(peers.size())) {
        throw new RefusedException(site);
      }
      if (sendRequest(peers.get(index), index, request, answer, refusals) || index == 0) {
        deadline.await(
            answer
                .thenApply(_ -> true)
                .completeOnTimeout(false, HEDGE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
      }
    }
    return answer.resultNow();
  }

  /** Returns false if the peer is known to be down. */
  private <T> boolean sendRequest(
      ZooKeeperSession session,
      int index,
      Request<T> request,
      CompletableFuture<Answer<T>> answer,
      Set<ZooKeeperSession> refusals)
      throws IOException {

    ZooKeeper handle = session.getHandle();
    if (handle == null) {
      return false;
    }
    request.send(
        handle,
        (code, result) -> {
          if (code == Code.AUTHFAILED) {
            refusals.add(session);
            session.markFailed(handle);
          } else if (code == Code.CONNECTIONLOSS || code == Code.SESSIONEXPIRED) {
            session.markFailed(handle);
          } else if (answer.complete(new Answer<>(code, result))) {
            preferredIndex = index;
            session.markAddressVerified();
          }
        });
    return true;
  }

  @Override
  public synchronized void close() {
    closed = true;
    sessions.forEach(ZooKeeperSession::close);
  }
}
