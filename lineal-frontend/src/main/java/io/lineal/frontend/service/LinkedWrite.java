package io.lineal.frontend.service;

import io.lineal.client.Write;
import io.lineal.client.WriteLink;

/**
 * T6: the link of a request in a chain of requests on one key. Only its first write takes the link,
 * because each write needs an ID of its own. Its steps must run one at a time.
 */
public final class LinkedWrite {
  private final WriteLink link;
  private volatile boolean isTaken;

  public LinkedWrite(WriteLink link) {
    this.link = link;
  }

  /** Returns true if the request has started before its predecessor has ended. */
  public boolean overlapsPredecessor() {
    return link.hasPredecessor();
  }

  Write applyLink(Write write) {
    if (isTaken) {
      return write;
    }
    isTaken = true;
    // A write with its caller's ID keeps that, which ends the chain behind it.
    WriteLink own = write.getLink();
    return write.withLink(
        own == null ? link : new WriteLink(own.writeId(), link.predecessorId(), own.stamp()));
  }
}
