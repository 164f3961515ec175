package io.lineal.core.request;

import io.lineal.core.partition.Records;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.Replication;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;

/** M2, M3, M8: finds the master of a call's record, and takes the call there. */
final class MasterRouter {
  private final ReplicaView replica;
  private final Replication replication;
  private final PendingCalls calls;
  private final Forwarder forwarder;
  private final ReplicaRuntime runtime;
  private final Records records;

  MasterRouter(
      ReplicaView replica, Replication replication, PendingCalls calls, Forwarder forwarder) {
    this.replica = replica;
    this.replication = replication;
    this.calls = calls;
    this.forwarder = forwarder;
    this.runtime = replica.runtime();
    this.records = replica.records();
  }

  /** M2, M3: returns true if this site is the master; otherwise forwards, redirects or waits. */
  boolean routeToMaster(Call call, long handle) {
    byte[] header = records.peekHeader(handle);
    boolean isBehindRoute = Records.getRouteVersion(header) < call.routeVersion;
    if (forwarder.tryReleaseHeldReply(call, header)) {
      return false;
    }
    boolean isLocal = !isBehindRoute && resolveMaster(header) == runtime.getSite();
    if (forwarder.isAwaitingReply(call) || (isLocal && forwarder.isAwaitingRefusal(call))) {
      calls.awaitReply(call);
      return false;
    }
    if (isLocal) {
      // isMaster is false while a new insert site lacks the inserts of the earlier ones (B6).
      return replica.state().isMaster(call.getKey(), header);
    }
    if (call.deletesExpired) {
      // The delete is not forwarded: the new master decides on expiry by its own clock.
      calls.fail(call, Status.NOT_LEADER);
    } else if (call.request instanceof WriteRequest write
        && write.hasPredecessor()
        && replica.state().getFormatLevel() == FormatLevel.PREVIOUS) {
      calls.fail(call, Status.NOT_ORDERED); // T6: the master may not know predecessors.
    } else if (call.request instanceof WriteRequest write
        && write.stamp() != null
        && replica.state().getFormatLevel() == FormatLevel.PREVIOUS) {
      calls.fail(call, Status.NOT_FINALIZED);
    } else if (!isForwarded(call) || (!isBehindRoute && shouldRelay(call, header))) {
      forwarder.forward(call, header);
    } else if (isBehindRoute) {
      calls.watchKey(call);
    } else {
      calls.replyWithHeader(call, Status.NOT_LEADER, header);
    }
    return false;
  }

  /**
   * Returns true if {@code call}, already redirected once, should be relayed to the next master
   * (M8). Redirects could repeat without end, because each takes a round trip in which the record
   * can move again. A relayed request follows the record, and gains on it at each site.
   */
  private boolean shouldRelay(Call call, byte[] header) {
    int masterSite = resolveMaster(header);
    return call.redirected
        && masterSite != call.clientSite
        && replication.getSite(masterSite).isReachable();
  }

  boolean isForwarded(Call call) {
    return call.clientSite != runtime.getSite();
  }

  private int resolveMaster(byte[] header) {
    return replica.state().resolveMaster(RecordFormat.getMasterSite(header, 0));
  }

  boolean isInherited(byte[] header) {
    return resolveMaster(header) != RecordFormat.getMasterSite(header, 0);
  }
}
