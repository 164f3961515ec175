package io.lineal.server.client;

import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.security.AccessException;
import io.lineal.security.RateMeter;

/** Tells a client why its request is invalid, forbidden or beyond its quota. */
final class Refusals {
  private Refusals() {}

  /** {@code cause} is an {@link AccessException} or an {@link IllegalArgumentException}. */
  static ReplyFrame createForException(long requestId, RuntimeException cause) {
    Status status = cause instanceof AccessException ? Status.FORBIDDEN : Status.INVALID;
    return ReplyFrame.createRefusal(requestId, status, String.valueOf(cause.getMessage()));
  }

  static ReplyFrame createForRateLimit(long requestId, RateMeter meter) {
    return ReplyFrame.createRefusal(requestId, Status.OVERLOADED, meter.getRefusalCause());
  }
}
