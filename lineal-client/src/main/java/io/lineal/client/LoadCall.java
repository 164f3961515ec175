package io.lineal.client;

import io.lineal.protocol.Limits;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.LoadFrame;

/** One batch of a bulk load. Repeating it is safe. */
final class LoadCall extends ClientCall<byte[]> {
  private final byte[] batch;

  LoadCall(int partition, byte[] batch) {
    super(partition, ROUTED, Limits.MAX_TIMEOUT.toNanos(), batch.length);
    this.batch = batch;
  }

  @Override
  Frame startAttempt(long serverDeadlineNanos) {
    return new LoadFrame(requestId, partition, batch);
  }

  @Override
  byte[] createResult(Frame frame) {
    if (frame instanceof LoadFrame reply) {
      return reply.body();
    }
    throw createRefusal(frame);
  }
}
