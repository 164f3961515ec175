package io.lineal.server.client;

import io.lineal.core.spi.Responder;
import io.lineal.core.spi.StoredRecord;
import io.lineal.frontend.diagnosis.IdentifiedClient;
import io.lineal.net.FairScheduler;
import io.lineal.net.WorkCosts;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.AdminFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.LoadFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.protocol.wire.PullFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import io.lineal.protocol.wire.StatusRequestFrame;
import io.lineal.protocol.wire.TopologyRequestFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.lineal.security.AccessPolicy;
import io.lineal.security.AuthenticationException;
import io.lineal.security.Principal;
import io.lineal.server.alias.AliasService;
import io.lineal.server.net.AcceptedConnection;
import io.lineal.server.net.NodeIdentity;
import io.lineal.server.net.Shard;
import io.lineal.server.replica.GuardedResponder;
import io.lineal.server.replica.PendingRequests;
import io.lineal.server.replica.ReplicaRunner;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One client's connection: decodes requests, passes them to replicas and encodes the replies. */
final class ClientConnection extends AcceptedConnection implements Responder, IdentifiedClient {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(60);
  private static final long MAX_UNSENT_BYTES = 32 << 20;
  private static final int LARGE_REPLY_BYTES = 16 << 10;
  private static final long MAX_HAND_OFF_BYTES = 16 << 20;

  private final ClientService service;
  private final HelloFrame hello;
  private final Principal principal;
  private final ClientConnections connections;
  private final RecordRequests recordRequests;
  private final PageRequests pageRequests;
  private final ControlRequests controlRequests;
  private final RequestLookahead lookahead;

  /** A write may have committed, so unlike a read's its reply is never replaced by a refusal. */
  private final Responder writeResponder =
      new Responder() {
        @Override
        public void respond(
            long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
          sendReply(requestId, status, affectedCount, record, recordLength);
        }

        @Override
        public Object getClient() {
          return ClientConnection.this;
        }
      };

  /** By the affected count of an {@code OK} reply, which can state the read's level. */
  private final GuardedResponder[] readResponders =
      new GuardedResponder[ReadLevel.values().length + 1];

  private long bytesToSkip;
  private long handOffBytes;
  private boolean subscribedToTopology;
  private boolean clusterAccepted;

  ClientConnection(
      Shard shard,
      NodeIdentity identity,
      ClientService service,
      HelloFrame hello,
      Principal principal,
      ClientConnections connections) {
    super(shard, SILENCE_TIMEOUT, identity);
    this.service = service;
    this.hello = hello;
    this.principal = principal;
    this.connections = connections;
    this.lookahead = new RequestLookahead(connections.requestPool, this::prefetchRecords);
    this.recordRequests = new RecordRequests(service, principal, this::submitRequest);
    this.pageRequests =
        new PageRequests(
            service,
            new RequestAuthorizer(principal),
            frame -> shard.dispatch(() -> sendPage(frame)));
    this.controlRequests = new ControlRequests(shard, service, principal, this::sendFrame);
    Arrays.setAll(
        readResponders,
        levelCode ->
            new GuardedResponder(
                new ReadResponder(levelCode), service.getRequestDiagnostics()::countIfFailure));
  }

  /** Copies a read's record from the cache straight into the output. */
  private final class ReadResponder implements Responder {
    private final int levelCode;

    ReadResponder(int levelCode) {
      this.levelCode = levelCode;
    }

    @Override
    public void respond(
        long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
      ClientConnection.this.respond(
          requestId, status, status == Status.OK ? levelCode : affectedCount, record, recordLength);
    }

    @Override
    public Object getClient() {
      return ClientConnection.this;
    }

    @Override
    public void respondWithRecord(long requestId, StoredRecord record) {
      int length = record.getLength();
      if (isClosed() || !hasReplyCapacity(length)) {
        Responder.super.respondWithRecord(requestId, record);
        return;
      }
      // The header is written last, so that a failure of the copy leaves no partial frame.
      ByteBuf out = output.reserve(ReplyFrame.OVERHEAD_BYTES + length);
      record.copyTo(out.internalNioBuffer(out.writerIndex() + ReplyFrame.OVERHEAD_BYTES, length));
      chargeWork(WorkCosts.computeTransferNanos(length));
      ReplyFrame.writeHeader(out, requestId, Status.OK, levelCode, length);
      out.writerIndex(out.writerIndex() + length);
    }
  }

  @Override
  protected FairScheduler.Flow openFlow(BooleanSupplier turn) {
    AccessPolicy policy = findPolicy();
    FairScheduler scheduler = shard.getClientScheduler();
    return policy != null && policy.isServiceIdentity()
        ? scheduler.openFlow(policy.getName(), policy.getPriority().getWeight(), turn)
        : scheduler.openAnonymousFlow("native", getChannel().remoteAddress(), turn);
  }

  @Override
  protected void handleAdopted() {
    super.handleAdopted();
    connections.addConnection(this);
  }

  @Override
  protected void handleClosed(String cause) {
    connections.removeConnection(this);
  }

  @Override
  protected void handleBufferGrowth(int bytes) {
    connections.recordGrowth(this, bytes);
  }

  @Override
  protected boolean consumeFrame(ByteBuf in) {
    if (bytesToSkip > 0) {
      int length = (int) Math.min(bytesToSkip, in.readableBytes());
      in.skipBytes(length);
      bytesToSkip -= length;
      return true;
    }
    if (in.readableBytes() < Frames.HEADER_BYTES) {
      return false;
    }
    if (WriteFrame.isOversized(in)) {
      return refuseOversizedWrite(in);
    }
    DecodedRequest request = lookahead.readRequest(in);
    if (request == null) {
      return false;
    }
    if (request.frame == null) {
      handleRead(request);
    } else {
      handleFrame(request.frame);
    }
    connections.requestPool.releaseRequest(request);
    return true;
  }

  /**
   * Prefetches at the replica of the first key. That usually has all of them: clients send a shard
   * only its own keys, and most shards lead one partition.
   */
  private void prefetchRecords(int slot, long[] keyHashes, int count) {
    ReplicaRunner replica = service.findReplica(slot);
    if (replica != null && replica.getShard() == shard) {
      replica.prefetchRecords(keyHashes, count);
    }
  }

  /** Allocates only if the reply must be filtered, refused or fetched from another shard. */
  private void handleRead(DecodedRequest request) {
    MutableRead read = request.read;
    ReadLevel namedLevel = read.getLevel();
    ReplicaRunner replica = service.findReplica(read.computeSlot());
    if (replica != null
        && replica.getShard() == shard
        && request.fieldNames == null
        && isClusterAccepted()
        && recordRequests.tryAdmitRead(read, request.mode, shard.getInputNanos())) {
      boolean statesLevel = RecordRequests.statesLevel(request.mode, namedLevel, read.getLevel());
      replica.handleRead(
          read, readResponders[statesLevel ? ReplyFrame.encodeLevel(read.getLevel()) : 0]);
    } else {
      ReadFrame frame = new ReadFrame(read.createRequest(), request.fieldNames, request.mode);
      recordRequests.handleRead(frame, shard.getInputNanos(), this);
    }
  }

  private boolean refuseOversizedWrite(ByteBuf in) {
    if (in.readableBytes() < Frames.HEADER_BYTES + Long.BYTES) {
      return false;
    }
    bytesToSkip = Integer.BYTES + in.getUnsignedIntLE(in.readerIndex());
    sendFrame(
        ReplyFrame.createRefusal(
            in.getLongLE(in.readerIndex() + Frames.HEADER_BYTES), Status.TOO_LARGE));
    return true;
  }

  private void handleFrame(Frame frame) {
    if (!clusterAccepted && service.getTopology().clusterId() != 0 && !isClusterAccepted()) {
      throw new MalformedFrameException("the node is of another cluster of the same name");
    }
    switch (frame) {
      case WriteFrame write -> {
        chargeWork(WorkCosts.computeWriteNanos(write.request().fields().length));
        recordRequests.handleWrite(write.request(), shard.getInputNanos(), writeResponder);
      }
      case ScanFrame scan -> pageRequests.handleScan(scan);
      case PullFrame pull -> pageRequests.handlePull(pull);
      case LoadFrame load -> {
        chargeWork(WorkCosts.computeTransferNanos(load.body().length));
        pageRequests.handleLoad(load);
      }
      case PingFrame ping -> sendPong(ping.token());
      case StatusRequestFrame request -> controlRequests.handleStatusRequest(request.requestId());
      case AdminFrame command -> controlRequests.handleAdminCommand(command);
      case TopologyRequestFrame _ -> {
        subscribedToTopology = true;
        pushTopology();
      }
      default -> throw new MalformedFrameException("a client may not send " + frame.getType());
    }
  }

  private void submitRequest(Request request, Responder responder) {
    ReplicaRunner replica = service.findReplica(request.key().getSlot());
    if (replica == null || !isClusterAccepted()) {
      refuseRequest(request, Status.NOT_LEADER, responder);
    } else if (AliasService.changesAliases(request)) {
      service.getAliasService().submitWrite((WriteRequest) request, shard, responder);
    } else if (replica.getShard() == shard) {
      replica.handleRequest(request, responder);
    } else if (handOffBytes > MAX_HAND_OFF_BYTES
        || !connections.tryReserveRelayedBytes(PendingRequests.estimateBytes(request))) {
      refuseOverloaded(request.requestId(), OverloadCause.RELAY_MEMORY, responder);
    } else {
      handOffRequest(replica, request, responder);
    }
  }

  /** F9: a node admits a client before it knows its cluster's ID, which may then be another. */
  private boolean isClusterAccepted() {
    clusterAccepted = clusterAccepted || hello.acceptsCluster(service.getTopology().clusterId());
    return clusterAccepted;
  }

  private void handOffRequest(ReplicaRunner replica, Request request, Responder responder) {
    int requestBytes = PendingRequests.estimateBytes(request);
    handOffBytes += requestBytes;
    Responder relay =
        (requestId, status, affectedCount, record, recordLength) -> {
          // A read can be refused at any point.
          int fieldBytes =
              status == Status.OK && request instanceof ReadRequest
                  ? Math.max(recordLength - RecordFormat.HEADER_BYTES, 0)
                  : 0;
          boolean admitted = fieldBytes == 0 || connections.tryReserveRelayedBytes(fieldBytes);
          byte[] copy = Arrays.copyOf(record, admitted ? recordLength : 0);
          shard.execute(
              () -> {
                handOffBytes -= requestBytes;
                if (admitted) {
                  connections.releaseRelayedBytes(fieldBytes);
                  responder.respond(requestId, status, affectedCount, copy, recordLength);
                } else {
                  refuseOverloaded(request.requestId(), OverloadCause.RELAY_MEMORY, responder);
                }
              });
        };
    replica
        .getShard()
        .execute(
            () -> {
              connections.releaseRelayedBytes(requestBytes);
              replica.handleRequest(request, relay);
            });
  }

  void pushTopology() {
    if (subscribedToTopology && findPolicy() != null) {
      sendFrame(service.getTopology());
    }
  }

  @Override
  public @Nullable AccessPolicy findPolicy() {
    try {
      return principal.getPolicy();
    } catch (AuthenticationException _) {
      return null;
    }
  }

  @Override
  public Object getClient() {
    return this;
  }

  /** Sends the reply to a read. */
  @Override
  public void respond(
      long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
    // Pausing the input does not stop the reads that were waiting.
    if (!isClosed()
        && recordLength > RecordFormat.HEADER_BYTES
        && status == Status.OK
        && !hasReplyCapacity(recordLength)) {
      refuseOverloaded(requestId, OverloadCause.REPLY_MEMORY, this);
    } else {
      sendReply(requestId, status, affectedCount, record, recordLength);
    }
  }

  private void sendReply(
      long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
    if (isClosed()) {
      return;
    }
    chargeWork(WorkCosts.computeTransferNanos(recordLength));
    ReplyFrame.write(
        output.reserve(ReplyFrame.OVERHEAD_BYTES + recordLength),
        requestId,
        status,
        affectedCount,
        record,
        recordLength);
  }

  /** A connection with no backlog gets any reply, so that slow readers cannot block the others. */
  private boolean hasReplyCapacity(int byteCount) {
    long unsentBytes = output.getUnsentBytes();
    return unsentBytes <= getPauseThresholdBytes()
        || (unsentBytes <= MAX_UNSENT_BYTES
            && (byteCount < LARGE_REPLY_BYTES || !connections.isHalfFull()));
  }

  private void sendPage(Frame answer) {
    if (answer instanceof ScanPageFrame page && !hasReplyCapacity(LARGE_REPLY_BYTES)) {
      refuseOverloaded(page.requestId(), OverloadCause.REPLY_MEMORY, this);
    } else {
      long unsentBytes = output.getUnsentBytes();
      sendFrame(answer);
      chargeWork(
          WorkCosts.computeTransferNanos(Math.max(output.getUnsentBytes() - unsentBytes, 0)));
    }
  }

  private static void refuseRequest(Request request, Status status, Responder responder) {
    responder.respond(request.requestId(), status, 0, Bytes.EMPTY, 0);
  }

  private void refuseOverloaded(long requestId, OverloadCause cause, Responder responder) {
    service.getRequestDiagnostics().countOverload(cause);
    responder.respond(requestId, Status.OVERLOADED, cause.encode(), Bytes.EMPTY, 0);
  }

  private void sendFrame(Frame frame) {
    if (!isClosed()) {
      output.write(frame);
    }
  }
}
