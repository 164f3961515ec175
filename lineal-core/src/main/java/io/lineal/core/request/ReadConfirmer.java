package io.lineal.core.request;

import io.lineal.core.log.FenceChecker;
import io.lineal.core.log.MembershipView;
import io.lineal.protocol.Key;
import io.lineal.protocol.MutableRead;

/** Selects what a master's answer from its committed record waits for (R4, C6). */
record ReadConfirmer(FenceChecker fenceChecker, Overlay overlay, MembershipView membership) {
  /**
   * Returns true if a change that can affect {@code key} is ordered and not applied. A fence check
   * would let the answer overtake it, and a client that resolves a write's unknown outcome by a
   * read could then see that write appear afterwards.
   */
  boolean needsBarrier(Key key) {
    return overlay.getWriteCount(key) > 0 || membership.isChangePending();
  }

  /** Like the other {@code needsBarrier}, but allocates only if the key may be in the overlay. */
  boolean needsBarrier(MutableRead read) {
    return membership.isChangePending()
        || (overlay.mayContain(read.getKeyHash()) && needsBarrier(read.createKey()));
  }
}
