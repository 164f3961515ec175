package io.lineal.core.request;

import io.lineal.core.catchup.CopySource;
import io.lineal.core.format.Change;
import io.lineal.core.message.Message.Forward;
import io.lineal.core.message.Message.ForwardReply;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.Arrays;

/** Returns the reply to a forwarded request, with a copy of the record if the sender lags. */
record ForwardResponder(
    ReplicaView replica, Replication replication, CopySource copySource, int node, Forward forward)
    implements Responder {

  @Override
  public void respond(long requestId, Status status, int affectedCount, byte[] record, int length) {
    boolean isNewer = length > 0 && RecordFormat.getVersion(record, 0) > forward.localVersion();
    // Copied first, because `record` may be a buffer that reading the store overwrites.
    boolean keepsFields = forward.request() instanceof WriteRequest;
    byte[] result =
        Arrays.copyOf(record, keepsFields ? length : Math.min(length, RecordFormat.HEADER_BYTES));
    byte[] copy =
        isNewer && (forward.needsCopy() || replication.isLagging(forward.site()))
            ? createCopy()
            : Bytes.EMPTY;
    replica
        .runtime()
        .send(
            node,
            new ForwardReply(
                forward.senderEpoch(), requestId, status, affectedCount, result, copy));
  }

  @Override
  public Object getClient() {
    return node;
  }

  /**
   * Returns a copy of the record for the sender, whose stream lags (S6), or an empty array if none
   * can be sent now. The sender then waits for its stream, and asks again.
   */
  private byte[] createCopy() {
    Key key = forward.request().key();
    long handle = replica.store().find(key);
    if (handle < 0
        || !replica.runtime().hasCallCapacity(node, replica.records().getLength(handle))) {
      return Bytes.EMPTY;
    }
    Change copy = copySource.createCopy(key, replica.records().copyRecord(handle));
    return copy == null ? Bytes.EMPTY : copy.bytes();
  }
}
