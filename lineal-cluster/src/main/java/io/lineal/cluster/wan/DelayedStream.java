package io.lineal.cluster.wan;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;

/**
 * One direction of a proxied connection. It delivers a prefix of its input and never skips a byte.
 * While its link is cut it neither reads nor writes, so TCP pushes back on the sender.
 */
final class DelayedStream {
  /** Bounds the bookkeeping for a sender of tiny segments whose receiver has stalled. */
  private static final int MAX_CHUNK_COUNT = 16_384;

  private static final int END_OF_STREAM = -1;

  private record Chunk(int byteCount, long dueNanos) {}

  private final SocketChannel source;
  private final SocketChannel target;
  private final Link link;
  private final StreamBuffer buffer;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private long transmittedAtNanos = System.nanoTime();
  private int dueBytes;
  private boolean inputEnded;
  private boolean endDue;
  private boolean finished;

  DelayedStream(SocketChannel source, SocketChannel target, Link link, BlockPool pool) {
    this.source = source;
    this.target = target;
    this.link = link;
    this.buffer = new StreamBuffer(pool);
  }

  boolean isFinished() {
    return finished;
  }

  void readInput(long nowNanos) {
    if (inputEnded
        || finished
        || link.isCut()
        || chunks.size() == MAX_CHUNK_COUNT
        || transmittedAtNanos - nowNanos > Link.TURN_NANOS) {
      return;
    }
    int byteCount = buffer.readFrom(source, link.getTurnBytes());
    if (byteCount != 0) {
      inputEnded = byteCount == END_OF_STREAM;
      // The clock is read after the bytes, so that delivery is never early.
      transmittedAtNanos = link.reserveBandwidth(Math.max(byteCount, 0), System.nanoTime());
      chunks.addLast(new Chunk(byteCount, transmittedAtNanos + link.getDelayNanos()));
    }
  }

  void writeDueOutput(long nowNanos) {
    if (finished || link.isCut()) {
      return;
    }
    while (!chunks.isEmpty() && nowNanos - chunks.getFirst().dueNanos() >= 0) {
      int byteCount = chunks.removeFirst().byteCount();
      endDue = byteCount == END_OF_STREAM;
      dueBytes += Math.max(byteCount, 0);
    }
    try {
      if (dueBytes > 0) {
        int writtenBytes = buffer.writeTo(target, dueBytes);
        dueBytes -= writtenBytes;
        link.addForwardedBytes(writtenBytes);
      }
      if (endDue && dueBytes == 0) {
        target.shutdownOutput();
        finishStream();
      }
    } catch (IOException targetClosed) {
      // The opposite stream reports the close to the sender, subject to its own delay and cut.
      finishStream();
    }
  }

  private void finishStream() {
    finished = true;
    buffer.clear();
  }
}
