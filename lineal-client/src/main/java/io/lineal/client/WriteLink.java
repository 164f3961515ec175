package io.lineal.client;

import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.WriteRequest;
import org.jspecify.annotations.Nullable;

/**
 * T6: the position of a write in a chain of writes to one key, which can all be sent at once. It is
 * only for a node's front ends, at the current format level. Each link is for one write.
 *
 * @param stamp T7: null unless {@code writeId} is derived from an idempotency key
 */
public record WriteLink(long writeId, long predecessorId, @Nullable IdempotencyStamp stamp) {
  private static final WriteIdGenerator WRITE_IDS = new WriteIdGenerator();

  public WriteLink(long writeId, long predecessorId) {
    this(writeId, predecessorId, /* stamp= */ null);
  }

  public static WriteLink createFirst() {
    return new WriteLink(generateId(), WriteRequest.NO_PREDECESSOR);
  }

  public WriteLink createNext() {
    return new WriteLink(generateId(), writeId);
  }

  public boolean hasPredecessor() {
    return predecessorId != WriteRequest.NO_PREDECESSOR;
  }

  /** An odd ID is never {@code NO_PREDECESSOR}. */
  private static long generateId() {
    return WRITE_IDS.generateId() | 1;
  }
}
