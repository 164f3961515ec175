package io.lineal.client;

import io.lineal.protocol.Key;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** T4: queues the unfinished writes of each (session, key), of which only the first may be sent. */
final class WriteOrder {
  private record QueueId(@Nullable Session session, Key key) {}

  private final Map<QueueId, WriteCall> tails = new HashMap<>();

  void add(WriteCall call) {
    if (!call.isOrdered()) {
      return;
    }
    WriteCall tail = tails.put(new QueueId(call.session, call.key), call);
    if (tail != null) {
      tail.next = call;
      call.previous = tail;
    }
  }

  /** Removes {@code call} from any position, and returns the write that this unblocks, if any. */
  @Nullable WriteCall remove(WriteCall call) {
    if (!call.isOrdered()) {
      return null;
    }
    WriteCall previous = call.previous;
    WriteCall next = call.next;
    call.previous = null;
    call.next = null;
    if (previous != null) {
      previous.next = next;
    }
    if (next != null) {
      next.previous = previous;
    } else if (previous != null) {
      tails.put(new QueueId(call.session, call.key), previous);
    } else {
      tails.remove(new QueueId(call.session, call.key));
    }
    return previous == null ? next : null;
  }
}
