package io.lineal.core.role;

import io.lineal.core.message.Impairment;
import io.lineal.core.message.Message;

/** The behaviour and the state of a replica while it has one role. */
public sealed interface Role permits Standby, Recovery, TrimmedLogRecovery, Leader {
  void start();

  void tick();

  /** H6: runs first in each period, and counts the peers' shard heartbeats as their messages. */
  default void startPeriod() {}

  /** H6: returns true if nothing of this role is in progress. Runs after each tick. */
  default boolean isSteady() {
    return false;
  }

  /** H6: returns true if this steady role has observed something that only a tick handles. */
  default boolean needsTick() {
    return true;
  }

  /** H6: runs in each period in which the replica does not tick. */
  default void poll() {}

  void handleMessage(int node, Message message);

  /** Returns an impairment that only this role can observe. */
  default Impairment getImpairment() {
    return Impairment.NONE;
  }

  /** Ends the role. Its pending callbacks then do nothing. */
  void close();
}
