package io.lineal.client;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.admin.ReplicaCommand;
import io.lineal.protocol.wire.AdminFrame;
import io.lineal.protocol.wire.StatusRequestFrame;
import io.lineal.protocol.wire.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** The client of the native protocol: turns each operation into a {@link ClientCall}. */
final class NativeClient implements LinealClient, Admin {
  private final SiteTransport transport;
  private final long defaultTimeoutNanos;
  private final int partitionCount;

  private NativeClient(SiteTransport transport, ClientSettings settings) {
    this.transport = transport;
    this.defaultTimeoutNanos = settings.timeout().toNanos();
    this.partitionCount = transport.selector.getTopology().getPartitionCount();
  }

  static CompletableFuture<LinealClient> connect(ClientSettings settings) {
    SiteTransport transport = new SiteTransport(settings);
    return transport.start().thenApply(topology -> new NativeClient(transport, settings));
  }

  @Override
  public Session createSession() {
    return new Session(this, transport.getEmptyToken());
  }

  @Override
  public CompletableFuture<VersionedRecord> getAsync(
      Key key, ReadOptions options, @Nullable Session session) {
    RuntimeException refusal = session == null ? null : session.findRefusal();
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    return transport.dispatcher.submit(prepareRead(new ReadCall(), key, options, session, null));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to the callback.
  public void getBorrowed(
      Key key, ReadOptions options, @Nullable Session session, ReadCallback callback) {
    RuntimeException refusal = session == null ? null : session.findRefusal();
    if (refusal != null) {
      callback.handleRead(0, null, refusal);
      return;
    }
    ReadCall call = transport.dispatcher.allocateRead().withCallback(callback, 0);
    transport.dispatcher.submit(prepareRead(call, key, options, session, null));
  }

  @Override
  public void getAllBorrowed(List<Key> keys, ReadOptions options, ReadCallback callback) {
    ReadGroup group = new ReadGroup(keys.size());
    List<ReadCall> calls = new ArrayList<>(keys.size());
    for (Key key : keys) {
      ReadCall call = transport.dispatcher.allocateRead().withCallback(callback, calls.size());
      calls.add(prepareRead(call, key, options, null, group));
    }
    transport.dispatcher.submitAll(calls);
  }

  private ReadCall prepareRead(
      ReadCall call,
      Key key,
      ReadOptions options,
      @Nullable Session session,
      @Nullable ReadGroup group) {
    long timeoutNanos = getTimeoutNanos(options.timeout());
    return call.prepare(
        getPartition(key), ClientCall.ROUTED, timeoutNanos, key, options, session, group);
  }

  @Override
  public CompletableFuture<List<ReadResult>> getAllAsync(
      List<Key> keys, ReadOptions options, @Nullable Session session) {
    RuntimeException refusal = session == null ? null : session.findRefusal();
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    ReadGroup group = new ReadGroup(keys.size());
    MultiRead multiRead = new MultiRead(keys.size(), options);
    List<ReadCall> calls = new ArrayList<>(keys.size());
    for (Key key : keys) {
      ReadCall call = prepareRead(new ReadCall(), key, options, session, group);
      multiRead.addRead(key, call);
      calls.add(call);
    }
    transport.dispatcher.submitAll(calls);
    return multiRead;
  }

  @Override
  public CompletableFuture<WriteResult> writeAsync(
      Key key, Write write, @Nullable Session session) {
    RuntimeException refusal = session == null ? null : session.findRefusal();
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    write.checkNotReserved(key);
    long timeoutNanos = getTimeoutNanos(write.getTimeout());
    IdempotencyKey idempotencyKey = write.getIdempotencyKey();
    Write linked =
        idempotencyKey == null
            ? write
            : write.withLink(idempotencyKey.createLink(write.toRequest(0, key, 0, 0)));
    CompletableFuture<WriteResult> result =
        transport.dispatcher.submit(
            new WriteCall(getPartition(key), timeoutNanos, key, linked, session));
    return idempotencyKey == null ? result : reportRefusalAsUnknown(result);
  }

  /** A dependent stage would wrap the failure, unlike the futures of other writes. */
  private static CompletableFuture<WriteResult> reportRefusalAsUnknown(
      CompletableFuture<WriteResult> attempts) {
    CompletableFuture<WriteResult> result = new GuardedFuture<>();
    CompletableFuture<?> unused =
        attempts.handle(
            (written, failure) ->
                failure == null
                    ? result.complete(written)
                    : result.completeExceptionally(UnknownOutcomeException.forKeyedWrite(failure)));
    return result;
  }

  @Override
  public CompletableFuture<WriteResult> relayWriteAsync(WriteRequest write, Duration timeout) {
    // T4: its own session keeps it from waiting for the steps of other writes.
    return transport.dispatcher.submit(
        new WriteCall(
            getPartition(write.key()),
            timeout.toNanos(),
            write.key(),
            Write.fromRequest(write),
            createSession()));
  }

  @Override
  public CompletableFuture<RecordPage> scanAsync(ScanPosition position, int limit) {
    return submitScan(ClientCall.ROUTED, position, limit);
  }

  @Override
  public long getClusterId() {
    return transport.getEmptyToken().getClusterId();
  }

  @Override
  public long awaitClusterId() {
    long clusterId = IoThread.awaitResult(transport::getClusterIdAsync);
    if (clusterId == 0) {
      throw new RefusedException(
          Status.DEADLINE_EXCEEDED,
          "the timeout expired before any replica of the site had started");
    }
    return clusterId;
  }

  @Override
  public int getSite() {
    return getTopology().site();
  }

  @Override
  public List<String> getSiteNames() {
    return List.copyOf(getTopology().siteNames());
  }

  @Override
  public Admin getAdmin() {
    return this;
  }

  @Override
  public ScheduledExecutorService getIoExecutor() {
    return transport.eventLoop;
  }

  @Override
  public void close() {
    transport.close();
    if (!transport.eventLoop.inEventLoop()) {
      transport.awaitTermination();
    }
  }

  @Override
  public Topology getTopology() {
    return transport.selector.getTopology();
  }

  @Override
  public int getPartitionCount() {
    return partitionCount;
  }

  @Override
  public List<Integer> getNodeIds() {
    return getTopology().nodes().stream().map(Topology.Node::id).toList();
  }

  @Override
  public String getNodeName(int nodeId) {
    return findNode(nodeId).name();
  }

  @Override
  public int getLeader(int partition) {
    return transport.selector.getLeader(partition);
  }

  @Override
  public List<Integer> getReplicas(int partition) {
    return getTopology().partitions().get(partition).replicas().stream()
        .map(Topology.Replica::node)
        .toList();
  }

  @Override
  public CompletableFuture<String> getNodeStatusAsync(int nodeId) {
    return transport.dispatcher.submit(
        new StatusCall(findNode(nodeId).id(), defaultTimeoutNanos, StatusRequestFrame::new));
  }

  @Override
  public CompletableFuture<String> runCommandAsync(int nodeId, List<String> words) {
    List<String> copy = List.copyOf(words);
    return transport.dispatcher.submit(
        new StatusCall(
            findNode(nodeId).id(),
            defaultTimeoutNanos,
            requestId -> new AdminFrame(requestId, copy)));
  }

  @Override
  public CompletableFuture<VersionedRecord> getFromNodeAsync(int nodeId, Key key) {
    return transport.dispatcher.submit(
        new ReadCall()
            .prepare(
                getPartition(key),
                findNode(nodeId).id(),
                defaultTimeoutNanos,
                key,
                ReadOptions.ANY,
                null,
                null));
  }

  @Override
  public CompletableFuture<RecordPage> scanNodeAsync(int nodeId, ScanPosition position, int limit) {
    return submitScan(findNode(nodeId).id(), position, limit);
  }

  @Override
  public CompletableFuture<ChangePage> pullChangesAsync(PullRequest request) {
    Limits.checkRange("partition", request.partition(), 0, partitionCount - 1);
    return transport.dispatcher.submit(new PullCall(request));
  }

  @Override
  public CompletableFuture<byte[]> loadRowsAsync(int partition, byte[] batch) {
    Limits.checkRange("partition", partition, 0, partitionCount - 1);
    return transport.dispatcher.submit(new LoadCall(partition, batch));
  }

  @Override
  public CompletableFuture<ScanPage> scanDigestsAsync(int nodeId, ScanPosition position) {
    checkPosition(position);
    int partition = Slots.getPartition(position.slot(), partitionCount);
    return transport.dispatcher.submit(
        new DigestScanCall(partition, findNode(nodeId).id(), defaultTimeoutNanos, position));
  }

  @Override
  public CompletableFuture<?> rebuildReplicaAsync(int nodeId, int partition) {
    Limits.checkRange("partition", partition, 0, partitionCount - 1);
    List<String> words = new ReplicaCommand.RebuildReplica(partition).toWords();
    // The command includes a handover, which may outlast the default timeout.
    return transport.dispatcher.submit(
        new StatusCall(
            findNode(nodeId).id(),
            Limits.MAX_TIMEOUT.toNanos(),
            requestId -> new AdminFrame(requestId, words)));
  }

  private static void checkPosition(ScanPosition position) {
    Limits.checkRange("slot", position.slot(), 0, Slots.COUNT - 1);
    Limits.checkRange("afterKey length", position.afterKey().length, 0, Limits.MAX_KEY_BYTES);
  }

  private CompletableFuture<RecordPage> submitScan(int node, ScanPosition position, int limit) {
    checkPosition(position);
    Limits.checkRange("limit", limit, 1, Long.MAX_VALUE);
    return transport.dispatcher.submit(
        new ScanCall(partitionCount, node, defaultTimeoutNanos, position, limit));
  }

  private Topology.Node findNode(int nodeId) {
    return getTopology().nodes().stream()
        .filter(node -> node.id() == nodeId)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "nodeId is " + nodeId + "; expected one of " + getNodeIds()));
  }

  private int getPartition(Key key) {
    return Slots.getPartition(key.getSlot(), partitionCount);
  }

  private long getTimeoutNanos(@Nullable Duration timeout) {
    return timeout == null ? defaultTimeoutNanos : timeout.toNanos();
  }
}
