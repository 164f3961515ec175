package io.lineal.core.spi;

import io.lineal.protocol.OverloadCause;
import io.lineal.protocol.Status;

/** Receives exactly one reply to each request, possibly inside the call that submitted it. */
@FunctionalInterface
public interface Responder {
  /**
   * Sends a reply. It must not call back into the replica.
   *
   * @param affectedCount for an {@code OK} update, the fields added plus the fields removed; for
   *     {@code UNREACHABLE}, a bit for the ID of each site that is the cause; for {@code
   *     OVERLOADED}, the code of an {@link OverloadCause}
   * @param record valid only during this call: a record, a record header or nothing, as {@link
   *     Status} describes
   */
  void respond(long requestId, Status status, int affectedCount, byte[] record, int recordLength);

  /** Answers a read with {@code OK}. An implementation can copy straight into its output. */
  default void respondWithRecord(long requestId, StoredRecord record) {
    respond(requestId, Status.OK, 0, record.peekBytes(), record.getLength());
  }

  /** O2: identifies the connection that has sent the request, for its share of a queue. */
  default Object getClient() {
    return Responder.class;
  }
}
