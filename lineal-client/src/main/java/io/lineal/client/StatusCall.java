package io.lineal.client;

import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.StatusFrame;
import java.util.function.LongFunction;

/**
 * A request that one node answers with a JSON document. Any thread of the node answers, so the
 * partition is arbitrary.
 */
final class StatusCall extends ClientCall<String> {
  private final LongFunction<Frame> createRequest;

  /** {@code createRequest} takes the request ID. */
  StatusCall(int node, long timeoutNanos, LongFunction<Frame> createRequest) {
    super(0, node, timeoutNanos, 0);
    this.createRequest = createRequest;
  }

  @Override
  Frame startAttempt(long serverDeadlineNanos) {
    return createRequest.apply(requestId);
  }

  @Override
  String createResult(Frame frame) {
    if (frame instanceof StatusFrame status) {
      return status.json();
    }
    throw createRefusal(frame);
  }
}
