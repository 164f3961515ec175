package io.lineal.core.role;

import io.lineal.core.message.Message;

/** The behaviour and the state of a replica while it has one role. */
public sealed interface Role permits Standby, Recovery, LogSalvage, Leader {
  void start();

  void tick();

  void handleMessage(int node, Message message);

  /** Ends the role. Its pending callbacks then do nothing. */
  void close();
}
