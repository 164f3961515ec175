package io.lineal.client;

import io.lineal.protocol.ChangePage;
import io.lineal.protocol.Limits;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ChangePageFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.PullFrame;
import io.lineal.protocol.wire.ReplyFrame;

/** A request for one page of a feed. The leader may have to wait for another site's log. */
final class PullCall extends ClientCall<ChangePage> {
  private final PullRequest request;

  PullCall(PullRequest request) {
    super(request.partition(), ROUTED, Limits.MAX_TIMEOUT.toNanos(), request.position().length);
    this.request = request;
  }

  @Override
  Frame startAttempt(long serverDeadlineNanos) {
    return new PullFrame(requestId, request);
  }

  @Override
  ChangePage createResult(Frame frame) {
    if (frame instanceof ChangePageFrame reply) {
      return reply.page();
    }
    if (frame instanceof ReplyFrame reply && reply.status() == Status.VERSION_NOT_FOUND) {
      throw new RefusedException(
          reply.status(),
          "the feed position is older than storage.tombstone_retention, or covers writes that were lost with a site; discard the records from this feed, and start again with a snapshot");
    }
    throw createRefusal(frame);
  }
}
