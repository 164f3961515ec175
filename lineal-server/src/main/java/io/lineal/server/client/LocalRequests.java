package io.lineal.server.client;

import io.lineal.client.LocalNode;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.lineal.security.Principal;
import io.lineal.server.alias.AliasService;
import io.lineal.server.net.Shard;
import io.lineal.server.replica.ReplicaRunner;
import java.util.Arrays;
import java.util.function.Consumer;

/** Serves the client of this node's front ends without a socket, with a node's rights. */
public final class LocalRequests implements LocalNode {
  private final int nodeId;
  private final ClientService service;
  private final RecordRequests requests;

  public LocalRequests(int nodeId, ClientService service) {
    this.nodeId = nodeId;
    this.service = service;
    this.requests = new RecordRequests(service, Principal.UNRESTRICTED, this::submitToReplica);
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public void submitRequest(Frame request, Consumer<ReplyFrame> onReply) {
    Responder responder =
        (requestId, status, affectedCount, record, recordLength) ->
            onReply.accept(
                new ReplyFrame(
                    requestId, status, affectedCount, Arrays.copyOf(record, recordLength)));
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    if (request instanceof ReadFrame read) {
      requests.handleRead(read, nowNanos, responder);
    } else {
      requests.handleWrite(((WriteFrame) request).request(), nowNanos, responder);
    }
  }

  /**
   * Submits {@code request} as a task even on the replica's own thread, because the caller may be
   * running inside a call of that replica.
   */
  private void submitToReplica(Request request, Responder responder) {
    ReplicaRunner replica = service.findReplica(request.key().getSlot());
    if (replica == null) {
      responder.respond(request.requestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
      return;
    }
    Shard shard = replica.getShard();
    if (AliasService.changesAliases(request)) {
      service.getAliasService().submitWrite((WriteRequest) request, shard, responder);
      return;
    }
    Responder target = request instanceof WriteRequest ? deferReply(shard, responder) : responder;
    shard.executeUnlessShutDown(() -> replica.handleRequest(request, target));
  }

  /**
   * A write's callback may read from the replica, so it must not run on the replica's stack. That
   * of a read runs at once, because it charges the record to a memory budget.
   */
  private static Responder deferReply(Shard shard, Responder target) {
    return (requestId, status, affectedCount, record, recordLength) -> {
      byte[] copy = Arrays.copyOf(record, recordLength);
      shard.executeUnlessShutDown(
          () -> target.respond(requestId, status, affectedCount, copy, recordLength));
    };
  }
}
