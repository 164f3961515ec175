package io.lineal.server.client;

import io.lineal.core.feed.FeedCursor;
import io.lineal.core.spi.Responder;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.wire.ChangePageFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import io.lineal.security.AccessPolicy;
import io.lineal.security.KeyScope;
import io.lineal.security.Principal;
import io.lineal.security.Right;
import java.util.List;
import java.util.function.Consumer;

/**
 * Applies the policy of a connection's identity to its requests and replies. Methods throw {@link
 * io.lineal.security.AccessException}.
 */
record RequestAuthorizer(Principal principal) {
  /**
   * Returns what passes a reply to {@code target} without the fields that {@code policy} excludes.
   */
  static Responder filterReply(AccessPolicy policy, Responder target) {
    if (!policy.hasExcludedFields()) {
      return target;
    }
    return (requestId, status, affectedCount, record, recordLength) -> {
      byte[] visible = policy.removeExcludedFields(record, recordLength);
      target.respond(requestId, status, affectedCount, visible, visible.length);
    };
  }

  /** Checks a scan, and returns what filters its reply as {@link #filterReply} does. */
  Consumer<Frame> authorizeScan(ScanFrame scan, Consumer<Frame> target) {
    AccessPolicy policy = getReadPolicy();
    if (scan.digestsOnly()) {
      policy.checkDigests();
    }
    if (!policy.isRestricted()) {
      return target;
    }
    return frame ->
        target.accept(
            frame instanceof ScanPageFrame reply
                ? new ScanPageFrame(reply.requestId(), filterPage(reply.page(), policy), true)
                : frame);
  }

  /** Like {@link #authorizeScan}, for a pull. */
  Consumer<Frame> authorizePull(PullRequest pull, int partitionCount, Consumer<Frame> target) {
    if (pull.forBackup()) {
      principal.getPolicy().checkBackup();
    }
    AccessPolicy policy = getReadPolicy();
    if (!policy.isRestricted()) {
      return target;
    }
    return frame ->
        target.accept(
            frame instanceof ChangePageFrame reply
                ? new ChangePageFrame(
                    reply.requestId(),
                    filterPage(reply.page(), pull.partition(), partitionCount, policy))
                : frame);
  }

  /** See {@link KeyScope#maskPosition}. */
  ScanPosition maskPosition(ScanPosition position) {
    return principal.getPolicy().getKeyScope().maskPosition(position);
  }

  private AccessPolicy getReadPolicy() {
    AccessPolicy policy = principal.getPolicy();
    policy.checkRight(Right.READ);
    return policy;
  }

  private static ChangePage filterPage(
      ChangePage page, int partition, int partitionCount, AccessPolicy policy) {
    KeyScope scope = policy.getKeyScope();
    FeedCursor position = FeedCursor.parse(page.position(), partition, partitionCount);
    return page.withPosition(position.mapScanPosition(scope::maskPosition).encode())
        .withEntries(
            page.entries().stream()
                .filter(entry -> scope.contains(entry.key()))
                .map(
                    entry ->
                        new ChangePage.Entry(
                            entry.kind(),
                            entry.key(),
                            entry.timeMillis(),
                            policy.removeExcludedFields(entry.record(), entry.record().length)))
                .toList());
  }

  private static ScanPage filterPage(ScanPage page, AccessPolicy policy) {
    KeyScope scope = policy.getKeyScope();
    List<ScanPage.Entry> entries =
        page.entries().stream()
            .filter(entry -> scope.contains(entry.key()))
            .map(
                entry ->
                    new ScanPage.Entry(
                        entry.key(),
                        policy.removeExcludedFields(entry.record(), entry.record().length)))
            .toList();
    return new ScanPage(entries, page.next() == null ? null : scope.maskPosition(page.next()));
  }
}
