package io.lineal.core.request;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.core.message.Message.ForwardReply;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Request;
import io.lineal.protocol.WriteRequest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A request that a leader could not answer at once, with what is known about it so far. */
final class Call extends IntrusiveList.Node<Call> {
  static final int NO_SITE = -1;

  /** The objects of a call, its responders and its entries in collections. */
  static final int OVERHEAD_BYTES = 512;

  final Request request;
  final Responder responder;

  /** The site of the client. If it is another site, this call is a forwarded request. */
  final int clientSite;

  /** M7: for a forwarded request, the version that the client's site had when it sent it. */
  long clientVersion;

  /** M8: true once the request has been sent to a site that no longer masters its record. */
  boolean redirected;

  boolean finished;

  /** True while a commit, a cache load or a {@link CallQueue} holds the call, and resumes it. */
  boolean suspended;

  /** Set while {@link CallBudget} counts the call's memory. */
  CallBudget.@Nullable Account account;

  /** O6: true if {@link #account} also counts the call for its key. */
  boolean chargedToKey;

  /** True while the call is listed among the waiters for its key. */
  boolean watchingKey;

  /** R4: true once an entry appended after the request arrived has committed at the master. */
  boolean confirmed;

  /** R4: true once a remote master has confirmed that this site's copy is the latest version. */
  boolean localCopyConfirmed;

  /** T3: the attempts of this write, ordered here or forwarded, that may commit or have. */
  int unresolvedAttempts;

  /** M3: the highest version that another site is known to have, and the master that it names. */
  long routeVersion = Long.MIN_VALUE;

  int routeSite = NO_SITE;

  /** Set while the call has been forwarded, or could be again. */
  @Nullable Forwarding forwarding;

  /**
   * The master's acknowledgement of a forwarded write, held until this site has applied it (R2).
   */
  @Nullable ForwardReply acknowledgement;

  /** T5: set once the write has committed here, while it waits for other sites. */
  @Nullable CommittedWrite awaitedWrite;

  /** The reply to a write. Its {@code record} is a header, and for an increment also its field. */
  record CommittedWrite(byte[] record, int affectedCount) {
    /** Takes the header from the start of {@code record}. */
    static CommittedWrite create(WriteRequest write, byte[] record, long result) {
      if (write.operation() != Operation.INCREMENT) {
        return new CommittedWrite(Arrays.copyOf(record, HEADER_BYTES), (int) result);
      }
      byte[] name = FieldCursor.atOnlyField(write.fields(), 0).copyName();
      byte[] field = Counters.encodeField(name, result);
      byte[] reply = Arrays.copyOf(record, HEADER_BYTES + field.length);
      System.arraycopy(field, 0, reply, HEADER_BYTES, field.length);
      return new CommittedWrite(reply, 0);
    }
  }

  /** The last attempt to forward a call. */
  static final class Forwarding {
    final long requestId;
    int site = NO_SITE;
    long epoch;
    long routeVersion;
    long retryNanos;
    boolean inFlight;
    boolean needsCopy;

    Forwarding(long requestId) {
      this.requestId = requestId;
    }
  }

  Call(Request request, Responder responder, int clientSite) {
    this.request = request;
    this.responder = responder;
    this.clientSite = clientSite;
  }

  Key getKey() {
    return request.key();
  }

  int getMemoryBytes() {
    return OVERHEAD_BYTES
        + getKey().getBytes().length
        + (request instanceof WriteRequest write ? write.fields().length : 0);
  }
}
