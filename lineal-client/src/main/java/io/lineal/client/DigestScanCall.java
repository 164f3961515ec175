package io.lineal.client;

import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.ScanPageFrame;

/** A request for one page of the digests of one node's replica. */
final class DigestScanCall extends ClientCall<ScanPage> {
  /** The records that the replica's thread reads for one page, while other requests wait. */
  private static final int PAGE_RECORD_BYTES = 512 << 10;

  private final ScanPosition position;

  DigestScanCall(int partition, int node, long timeoutNanos, ScanPosition position) {
    super(partition, node, timeoutNanos, position.afterKey().length);
    this.position = position;
  }

  @Override
  Frame startAttempt(long serverDeadlineNanos) {
    return new ScanFrame(requestId, position, PAGE_RECORD_BYTES, /* digestsOnly= */ true);
  }

  @Override
  ScanPage createResult(Frame frame) {
    if (frame instanceof ScanPageFrame reply) {
      return reply.page();
    }
    throw createRefusal(frame);
  }
}
