package io.lineal.server.client;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.format.LoadBatch;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.LoadFrame;
import io.lineal.protocol.wire.PullFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import io.lineal.security.AccessException;
import io.lineal.security.RateMeter;
import io.lineal.server.replica.ReplicaRunner;
import java.util.function.Consumer;

/**
 * Checks one connection's scans, pulls and bulk loads, and passes them to replicas.
 *
 * @param sender may be called on any thread
 */
record PageRequests(ClientService service, RequestAuthorizer authorizer, Consumer<Frame> sender) {
  void handleScan(ScanFrame scan) {
    ScanFrame masked;
    Consumer<Frame> onAnswer;
    try {
      RequestValidator.validateScan(scan);
      RateMeter meter = authorizer.principal().getPolicy().getReadMeter();
      onAnswer =
          authorizer
              .authorizeScan(scan, scan.digestsOnly() ? this::sendDigests : sender)
              .andThen(answer -> chargePage(meter, answer));
      if (!meter.tryAdmitRequest(DeadlineClock.SYSTEM.getNanos())) {
        sender.accept(Refusals.createForRateLimit(scan.requestId(), meter));
        return;
      }
      masked =
          new ScanFrame(
              scan.requestId(),
              authorizer.maskPosition(scan.from()),
              scan.maxBytes(),
              scan.digestsOnly());
    } catch (IllegalArgumentException | AccessException e) {
      sender.accept(Refusals.createForException(scan.requestId(), e));
      return;
    }
    submitToReplica(
        scan.requestId(), scan.from().slot(), replica -> replica.submitScan(masked, onAnswer));
  }

  void handlePull(PullFrame pull) {
    int partitionCount = service.getTopology().getPartitionCount();
    FeedCursor position;
    Consumer<Frame> onAnswer;
    try {
      FeedCursor requested = RequestValidator.validatePull(pull.request(), partitionCount);
      position = requested == null ? null : requested.mapScanPosition(authorizer::maskPosition);
      onAnswer = authorizer.authorizePull(pull.request(), partitionCount, sender);
    } catch (IllegalArgumentException | AccessException e) {
      sender.accept(Refusals.createForException(pull.requestId(), e));
      return;
    }
    submitToReplica(
        pull.requestId(),
        Slots.getFirstSlot(pull.request().partition(), partitionCount),
        replica -> replica.submitPull(pull, position, onAnswer));
  }

  void handleLoad(LoadFrame load) {
    int partitionCount = service.getTopology().getPartitionCount();
    LoadBatch batch;
    try {
      authorizer.principal().getPolicy().checkRestore();
      Limits.checkRange("partition", load.partition(), 0, partitionCount - 1);
      batch = LoadBatch.parse(load.body());
    } catch (IllegalArgumentException | AccessException e) {
      sender.accept(Refusals.createForException(load.requestId(), e));
      return;
    }
    submitToReplica(
        load.requestId(),
        Slots.getFirstSlot(load.partition(), partitionCount),
        replica -> replica.submitLoad(load, batch, sender));
  }

  private void submitToReplica(long requestId, int slot, Consumer<ReplicaRunner> submission) {
    ReplicaRunner replica = service.findReplica(slot);
    if (replica == null) {
      sender.accept(ReplyFrame.createRefusal(requestId, Status.NOT_LEADER));
    } else {
      submission.accept(replica);
    }
  }

  private void sendDigests(Frame answer) {
    sender.accept(
        answer instanceof ScanPageFrame reply
            ? new ScanPageFrame(reply.requestId(), reply.page().toDigests(), reply.restricted())
            : answer);
  }

  private static void chargePage(RateMeter meter, Frame answer) {
    if (answer instanceof ScanPageFrame reply) {
      meter.chargeRequests(reply.page().entries().size(), DeadlineClock.SYSTEM.getNanos());
    }
  }
}
