package io.lineal.server.replica;

import io.lineal.core.spi.Responder;
import io.lineal.core.spi.StoredRecord;
import io.lineal.protocol.Status;
import java.util.function.ObjIntConsumer;

/**
 * Does for many reads what {@link PendingRequests} does for each request: it counts refusals, and
 * keeps a failure of {@code target} from stopping the replica.
 *
 * @param onOtherStatus gets the status and affected count of each reply that is not {@code OK}
 */
public record GuardedResponder(Responder target, ObjIntConsumer<Status> onOtherStatus)
    implements Responder {
  @Override
  public void respond(
      long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
    if (status != Status.OK) {
      onOtherStatus.accept(status, affectedCount);
    }
    Replies.deliverReply(target, requestId, status, affectedCount, record, recordLength);
  }

  @Override
  public void respondWithRecord(long requestId, StoredRecord record) {
    Replies.deliverRecord(target, requestId, record);
  }

  @Override
  public Object getClient() {
    return target.getClient();
  }
}
