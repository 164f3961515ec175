package io.lineal.protocol;

/** One attempt of an operation on one key, as a storage node receives it. */
public sealed interface Request permits ReadRequest, WriteRequest {
  /** Identifies the attempt on its connection. */
  long requestId();

  Key key();

  /** T2: the deadline on the receiver's {@link DeadlineClock}, rounded early by the sender. */
  long deadlineNanos();
}
