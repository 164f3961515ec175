package io.lineal.queue.ledger;

import io.lineal.net.PacedLoop;
import java.time.Duration;

/**
 * The connections and timers of one {@link LedgerClient} or {@link FenceChecker}. Every event is
 * delivered on the client's thread, and never from inside a call by the client.
 */
public interface Network {
  /** Connects to an address at which {@code nodeId} may listen. Another node may answer there. */
  Connection connect(String nodeId, Listener listener);

  Timer schedule(Duration delay, Runnable task);

  /** Returns a monotonic time. It only paces requests; no decision's safety depends on it. */
  long getNanos();

  /** Returns the cycles of the client's thread. */
  PacedLoop getLoop();

  interface Timer {
    /** Has no effect once the task has started. */
    void cancel();
  }

  interface Connection {
    /** Called only after {@link Listener#handleOpened}. */
    void send(LedgerMessage message);

    /** Reports that the address of this connection has led to the expected node. */
    void markIdentityVerified();

    /** No event follows. */
    void close(String cause);
  }

  /** The events of one connection. An attempt to connect ends with one of the first two. */
  interface Listener {
    void handleOpened();

    void handleClosed();

    /** Bytes have arrived, which may be only a part of a message. */
    void handleInput();

    void handleMessage(LedgerMessage message);
  }
}
