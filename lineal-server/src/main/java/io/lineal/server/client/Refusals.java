package io.lineal.server.client;

import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.security.AccessException;

/** Tells a client why its request is invalid or forbidden. */
final class Refusals {
  private Refusals() {}

  /** {@code cause} is an {@link AccessException} or an {@link IllegalArgumentException}. */
  static ReplyFrame createForException(long requestId, RuntimeException cause) {
    Status status = cause instanceof AccessException ? Status.FORBIDDEN : Status.INVALID;
    return ReplyFrame.createRefusal(requestId, status, String.valueOf(cause.getMessage()));
  }
}
