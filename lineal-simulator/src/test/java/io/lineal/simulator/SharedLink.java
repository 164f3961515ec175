package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;

/** A link whose connections share one unbounded queue, as behind a router with a large buffer. */
final class SharedLink {
  private final EventLoop loop;
  private final long bytesPerSecond;
  private long idleNanos;
  private long maxQueueNanos;

  SharedLink(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns the time until the message's last byte is sent. */
  long enqueueMessage(int byteCount) {
    idleNanos = Math.max(idleNanos, loop.getNanos()) + byteCount * SECOND / bytesPerSecond;
    long queueNanos = idleNanos - loop.getNanos();
    maxQueueNanos = Math.max(maxQueueNanos, queueNanos);
    return queueNanos;
  }

  long getMaxQueueNanos() {
    return maxQueueNanos;
  }
}
