package io.lineal.client;

import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.StatusFrame;
import io.lineal.protocol.wire.StatusRequestFrame;

/**
 * A request for one node's status. Any thread of the node answers, so the partition is arbitrary.
 */
final class StatusCall extends Call<String> {
  StatusCall(int node, long timeoutNanos) {
    super(0, node, timeoutNanos, 0);
  }

  @Override
  Frame startAttempt(long serverDeadlineNanos) {
    return new StatusRequestFrame(requestId);
  }

  @Override
  String createResult(Frame frame) {
    if (frame instanceof StatusFrame status) {
      return status.json();
    }
    throw createRefusal(frame);
  }
}
