package io.lineal.server.net;

/** Decides whether a {@link Shard} works in cycles. Only for that shard's thread. */
interface PacingPolicy {
  /** Returns true if the pass that starts at {@code wallMillis} is to be paced. */
  boolean startPass(long wallMillis);

  /** Counts a frame that the shard sends. */
  default void countFrame() {}
}
