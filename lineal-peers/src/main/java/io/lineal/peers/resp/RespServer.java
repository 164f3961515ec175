package io.lineal.peers.resp;

import java.util.List;

/** What differs between the servers that speak RESP. The reasons are in docs/peers.md. */
public interface RespServer {
  enum Role {
    PRIMARY,
    /** The replica at the primary's site, whose fsync precedes each acknowledgement. */
    STANDBY,
    REMOTE_REPLICA
  }

  /** Returns the program and its arguments, except the address. */
  List<String> createCommand(Role role);

  /**
   * Returns the command that waits for one replica's fsync, except its last argument: a timeout.
   */
  List<String> getWaitCommand();

  /** Returns how many connections each client thread reads through. */
  int getReadConnectionCount();

  /** Returns true if SETRANGE stores and replicates only the range. */
  boolean hasPartialWrites();
}
