package io.lineal.server;

import io.lineal.protocol.FormatLevel;
import io.lineal.queue.QueueClient;
import io.lineal.queue.SharedValue;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether an earlier process has run this node. A mark in the site's queue tells a node that has
 * got an empty disk. Thread-safe.
 */
final class StartHistory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StartHistory.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final SharedValue.Format<Boolean> FORMAT =
      new SharedValue.Format<>(1, DataOutput::writeBoolean, DataInput::readBoolean);

  private final SharedValue<Boolean> mark;
  private final Thread marker;
  private volatile boolean hasRestarted;

  StartHistory(
      QueueClient queue, int nodeId, boolean hasUsedDirectory, Supplier<FormatLevel> level) {
    this.mark = queue.createSharedValue("/started-node-" + nodeId, FORMAT, false);
    this.marker = Thread.ofVirtual().name("start-mark").unstarted(() -> storeMark(level));
    this.hasRestarted = hasUsedDirectory;
  }

  boolean hasRestarted() {
    return hasRestarted;
  }

  /**
   * Reads the mark, and sets it in the background once the format level allows that.
   *
   * @throws IOException if the queue is unreachable; the caller retries
   */
  void recordStart() throws IOException {
    if (marker.getState() != Thread.State.NEW) {
      return;
    }
    if (mark.isStored()) {
      hasRestarted = true;
    } else {
      marker.start();
    }
  }

  private void storeMark(Supplier<FormatLevel> level) {
    try {
      while (level.get() != FormatLevel.CURRENT || !tryStoreMark()) {
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException _) {
      LOG.debug("The node stops before its start was marked");
    }
  }

  private boolean tryStoreMark() {
    try {
      return mark.createIfAbsent(true);
    } catch (IOException e) {
      LOG.debug("Cannot mark the node's start: {}", e.getMessage());
      return false;
    }
  }

  @Override
  public void close() {
    marker.interrupt();
  }
}
