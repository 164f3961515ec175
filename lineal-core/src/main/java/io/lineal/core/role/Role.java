package io.lineal.core.role;

import io.lineal.core.message.Impairment;
import io.lineal.core.message.Message;

/** The behaviour and the state of a replica while it has one role. */
public sealed interface Role permits Standby, Recovery, TrimmedLogRecovery, Leader {
  void start();

  void tick();

  void handleMessage(int node, Message message);

  /** Returns an impairment that only this role can observe. */
  default Impairment getImpairment() {
    return Impairment.NONE;
  }

  /** Ends the role. Its pending callbacks then do nothing. */
  void close();
}
