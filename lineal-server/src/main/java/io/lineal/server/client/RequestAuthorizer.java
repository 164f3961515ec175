package io.lineal.server.client;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.wire.ChangePageFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import io.lineal.security.AccessPolicy;
import io.lineal.security.KeyScope;
import io.lineal.security.Principal;
import java.util.function.Consumer;

/**
 * Applies the policy of a connection's identity to its requests and replies. Methods throw {@link
 * io.lineal.security.AccessException}.
 */
record RequestAuthorizer(Principal principal) {
  /** Returns what passes a reply to {@code target} without the fields that {@code policy} hides. */
  static Responder filterReply(AccessPolicy policy, Responder target) {
    if (!policy.isRestricted()) {
      return target;
    }
    return (requestId, status, affectedCount, record, recordLength) -> {
      if (!policy.mayHideParts(record, recordLength)) {
        target.respond(requestId, status, affectedCount, record, recordLength);
        return;
      }
      byte[] visible = policy.removeHiddenFields(record, recordLength);
      target.respond(requestId, status, affectedCount, visible, visible.length);
    };
  }

  /** Checks a scan, and returns what filters its reply as {@link #filterReply} does. */
  Consumer<Frame> authorizeScan(ScanFrame scan, Consumer<Frame> target) {
    AccessPolicy policy = principal.getPolicy();
    if (scan.digestsOnly()) {
      policy.checkDigests();
      return frame -> {
        if (frame instanceof ScanPageFrame reply) {
          policy.logDigests(reply.page());
        }
        target.accept(frame);
      };
    }
    policy.checkScan();
    return frame ->
        target.accept(
            frame instanceof ScanPageFrame reply
                ? new ScanPageFrame(
                    reply.requestId(), policy.filterScan(reply.page()), policy.isRestricted())
                : frame);
  }

  /** Like {@link #authorizeScan}, for a pull. */
  Consumer<Frame> authorizePull(PullRequest pull, int partitionCount, Consumer<Frame> target) {
    AccessPolicy policy = principal.getPolicy();
    if (pull.forBackup()) {
      policy.checkBackup();
      return frame -> {
        if (frame instanceof ChangePageFrame reply) {
          policy.logBackup(reply.page());
        }
        target.accept(frame);
      };
    }
    policy.checkFeed();
    return frame ->
        target.accept(
            frame instanceof ChangePageFrame reply
                ? new ChangePageFrame(
                    reply.requestId(),
                    policy.filterChanges(reply.page(), pull.partition(), partitionCount))
                : frame);
  }

  /** See {@link KeyScope#maskPosition}. */
  ScanPosition maskPosition(ScanPosition position) {
    return principal.getPolicy().getKeyScope().maskPosition(position);
  }
}
