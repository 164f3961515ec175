package io.lineal.server.replica;

import static java.util.Objects.requireNonNull;

import io.lineal.core.request.IntrusiveList;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The requests that one replica has not answered yet. Their memory is limited, separately for
 * writes and for each read level, so that requests which wait for the queue or the WAN never block
 * local reads.
 */
public final class PendingRequests {
  private static final long MAX_BYTES_PER_KIND = 32 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  private final IntrusiveList<Entry> entries = new IntrusiveList<>();
  private final Map<ReadLevel, Budget> readBudgets = new EnumMap<>(ReadLevel.class);
  private final Budget writeBudget = new Budget();
  private final Consumer<Status> onOtherStatus;

  /** {@code onOtherStatus} gets the status of each reply that is not {@code OK}. */
  PendingRequests(Consumer<Status> onOtherStatus) {
    this.onOtherStatus = onOtherStatus;
    for (ReadLevel level : ReadLevel.values()) {
      readBudgets.put(level, new Budget());
    }
  }

  /** Returns the approximate memory that {@code request} holds while it waits. */
  public static int estimateBytes(Request request) {
    return REQUEST_OVERHEAD_BYTES
        + request.key().getBytes().length
        + (request instanceof WriteRequest write ? write.fields().length : 0);
  }

  /** Passes {@code request} to {@code handler}, or refuses it with {@code OVERLOADED}. */
  void submit(BiConsumer<Request, Responder> handler, Request request, Responder responder) {
    Budget budget =
        request instanceof ReadRequest read
            ? requireNonNull(readBudgets.get(read.level()))
            : writeBudget;
    if (budget.usedBytes >= MAX_BYTES_PER_KIND) {
      onOtherStatus.accept(Status.OVERLOADED);
      Replies.deliverRefusal(responder, request, Status.OVERLOADED);
      return;
    }
    Entry entry = new Entry(request, responder, budget);
    try {
      handler.accept(request, entry);
    } finally {
      // Most reads are answered inside the call and never touch the list.
      if (!entry.answered) {
        entry.startWaiting();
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

  private static final class Budget {
    long usedBytes;
  }

  private final class Entry extends IntrusiveList.Node<Entry> implements Responder {
    private final Request request;
    private final Responder responder;
    private final Budget budget;
    private boolean waiting;
    private boolean answered;

    Entry(Request request, Responder responder, Budget budget) {
      this.request = request;
      this.responder = responder;
      this.budget = budget;
    }

    void startWaiting() {
      waiting = true;
      entries.add(this);
      budget.usedBytes += estimateBytes(request);
    }

    @Override
    public void respond(
        long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
      answered = true;
      if (status != Status.OK) {
        onOtherStatus.accept(status);
      }
      if (waiting) {
        waiting = false;
        entries.remove(this);
        budget.usedBytes -= estimateBytes(request);
      }
      Replies.deliverReply(responder, requestId, status, affectedCount, record, recordLength);
    }
  }
}
