package io.lineal.core.membership;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.Key;

/** The leader's request path, as the procedures that move records use it. */
@FunctionalInterface
public interface MoveSubmitter {
  /**
   * Moves a record that names {@code namedSite} to {@code targetSite}, or answers with a redirect
   * if this site no longer masters it.
   */
  void submitMove(Key key, int namedSite, int targetSite, Responder responder);
}
