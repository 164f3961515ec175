package io.lineal.frontend.redis;

import java.util.concurrent.Semaphore;

/**
 * Bounds the keys of the large commands that all Redis ports of a node run or queue. Each key is a
 * request of the node's client, whose limit all connections share. Thread-safe.
 */
public final class LargeCommandLimit {
  /** A command with fewer keys takes no more requests than a connection's window has. */
  static final int MIN_KEY_COUNT = 1025;

  /** Three quarters of the client's limit, and more than one connection can have. */
  static final int MAX_KEY_COUNT = 49_152;

  static final String CAUSE =
      "the node's large commands exceed the limit of " + MAX_KEY_COUNT + " keys";

  private final Semaphore keyPermits = new Semaphore(MAX_KEY_COUNT);

  boolean tryAcquire(int keyCount) {
    return keyPermits.tryAcquire(keyCount);
  }

  void release(int keyCount) {
    keyPermits.release(keyCount);
  }
}
