package io.lineal.core.membership;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.WriteRequest;

/** The leader's request path, as the procedures that move records use it. */
@FunctionalInterface
public interface MoveSubmitter {
  /** Orders {@code move}, or answers with a redirect if another site masters the record. */
  void submitMove(WriteRequest move, Responder responder);
}
