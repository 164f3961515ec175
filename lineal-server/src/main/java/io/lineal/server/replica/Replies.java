package io.lineal.server.replica;

import io.lineal.core.spi.Responder;
import io.lineal.core.spi.StoredRecord;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.Frame;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a replica's replies to the code of clients and front ends. That code runs on the replica's
 * stack, where any throwable would stop the replica, so its failure loses only the one reply.
 */
final class Replies {
  private static final Logger LOG = LoggerFactory.getLogger(Replies.class);

  private Replies() {}

  static void deliverReply(
      Responder responder,
      long requestId,
      Status status,
      int affectedCount,
      byte[] record,
      int recordLength) {
    try {
      responder.respond(requestId, status, affectedCount, record, recordLength);
    } catch (Throwable failure) {
      LOG.error("The receiver of a reply with status {} failed", status, failure);
    }
  }

  static void deliverRecord(Responder responder, long requestId, StoredRecord record) {
    try {
      responder.respondWithRecord(requestId, record);
    } catch (Throwable failure) {
      LOG.error("The receiver of a record failed", failure);
    }
  }

  static void deliverRefusal(Responder responder, Request request, Status status) {
    deliverReply(responder, request.requestId(), status, 0, Bytes.EMPTY, 0);
  }

  static void deliverFrame(Consumer<Frame> receiver, Frame frame) {
    try {
      receiver.accept(frame);
    } catch (Throwable failure) {
      LOG.error("The receiver of a {} frame failed", frame.getType(), failure);
    }
  }
}
