package io.lineal.client;

import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.ReplyFrame;
import java.util.function.Consumer;

/** The storage node in whose process a client runs. It is only for that node's front ends. */
public interface LocalNode {
  int getNodeId();

  /**
   * Serves a read or write frame as a connection would. {@code onReply} runs at most once, on any
   * thread. Thread-safe.
   */
  void submitRequest(Frame request, Consumer<ReplyFrame> onReply);
}
