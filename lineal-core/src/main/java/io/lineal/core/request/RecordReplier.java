package io.lineal.core.request;

import io.lineal.core.log.SendPacer;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.OverloadCause;

/**
 * Answers waiting reads. One commit can release thousands of them, so large records are sent in
 * short turns: the thread keeps sending heartbeats, and the connections can drain in between.
 */
final class RecordReplier {
  static final int MAX_UNPACED_BYTES = 16 << 10;

  private final ReplicaView replica;
  private final PendingCalls calls;
  private final SendPacer pacer;
  private final CallQueue queue;

  RecordReplier(ReplicaView replica, PendingCalls calls) {
    this.replica = replica;
    this.calls = calls;
    this.pacer = new SendPacer(replica.runtime().scheduler(), this::resumeCalls);
    this.queue =
        calls.createQueue(WaitCause.QUEUEING, OverloadCause.LARGE_REPLY_QUEUE, pacer::isOpen);
  }

  /** Replies with the record at {@code handle}, or has {@code call} routed again later. */
  void replyWithRecord(Call call, long handle) {
    int length = replica.records().getLength(handle);
    if (length <= MAX_UNPACED_BYTES) {
      calls.replyWithRecord(call, handle);
    } else if (queue.admitOrEnqueue(call)) {
      calls.replyWithRecord(call, handle);
      pacer.add(length);
    }
  }

  private void resumeCalls() {
    queue.resumeCalls();
  }
}
