package io.lineal.server.replica;

import io.lineal.core.request.IntrusiveList;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;

/** The requests that one replica has not answered yet, which are answered for it if it stops. */
public final class PendingRequests {

  private static final int REQUEST_OVERHEAD_BYTES = 512;

  private final IntrusiveList<Entry> entries = new IntrusiveList<>();

  private final ObjIntConsumer<Status> onOtherStatus;

  /** {@code onOtherStatus} gets the status and affected count of each reply other than OK. */
  PendingRequests(ObjIntConsumer<Status> onOtherStatus) {
    this.onOtherStatus = onOtherStatus;
  }

  /** Returns the approximate memory that {@code request} holds while it waits. */
  public static int estimateBytes(Request request) {
    return REQUEST_OVERHEAD_BYTES
        + request.key().getBytes().length
        + (request instanceof WriteRequest write ? write.fields().length : 0);
  }

  void submit(BiConsumer<Request, Responder> handler, Request request, Responder responder) {
    Entry entry = new Entry(request, responder);
    try {
      handler.accept(request, entry);
    } finally {
      // Most reads are answered inside the call and never touch the list.
      if (!entry.answered) {
        entries.add(entry);
      }
    }
  }

  /** Answers every request on behalf of a replica that has stopped. */
  void abortAll() {
    for (Entry entry : entries.toList()) {
      Status status = entry.request instanceof WriteRequest ? Status.UNKNOWN : Status.NOT_LEADER;
      entry.respond(entry.request.requestId(), status, 0, Bytes.EMPTY, 0);
    }
  }

  private final class Entry extends IntrusiveList.Node<Entry> implements Responder {
    private final Request request;
    private final Responder responder;

    private boolean answered;

    Entry(Request request, Responder responder) {
      this.request = request;
      this.responder = responder;
    }

    @Override
    public Object getClient() {
      return responder.getClient();
    }

    @Override
    public void respond(
        long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
      answered = true;
      if (status != Status.OK) {
        onOtherStatus.accept(status, affectedCount);
      }
      entries.remove(this);
      Replies.deliverReply(responder, requestId, status, affectedCount, record, recordLength);
    }
  }
}
