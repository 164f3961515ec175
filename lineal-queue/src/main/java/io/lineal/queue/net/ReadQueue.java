package io.lineal.queue.net;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs the reads of one connection on a shared pool: one at a time, and only while the connection
 * is writable. A client that does not take its replies then holds little memory and no thread.
 */
final class ReadQueue implements Executor {
  private static final int MAX_WAITING_COUNT = 1 << 16;

  private final Channel channel;
  private final Executor pool;
  private final Queue<Runnable> waitingReads = new ArrayDeque<>();
  private boolean running;

  ReadQueue(Channel channel, Executor pool) {
    this.channel = channel;
    this.pool = pool;
  }

  @Override
  public synchronized void execute(Runnable read) {
    if (waitingReads.size() == MAX_WAITING_COUNT) {
      var _ = channel.close();
      return;
    }
    waitingReads.add(read);
    startNextRead();
  }

  synchronized void startNextRead() {
    if (running || waitingReads.isEmpty() || !channel.isWritable()) {
      return;
    }
    running = true;
    Runnable read = waitingReads.remove();
    pool.execute(
        () -> {
          try {
            read.run();
          } finally {
            finishRead();
          }
        });
  }

  private synchronized void finishRead() {
    running = false;
    startNextRead();
  }
}
