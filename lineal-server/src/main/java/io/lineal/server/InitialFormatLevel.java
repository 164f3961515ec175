package io.lineal.server;

import io.lineal.protocol.FormatLevel;
import io.lineal.queue.QueueClient;
import io.lineal.queue.SharedValue;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * U2: decides the level at which the first site starts a new cluster. A cluster that the previous
 * release has begun to create may have data in some partitions while others have no ID yet, so only
 * a queue that no such node has joined counts as new.
 */
final class InitialFormatLevel {
  private static final String PATH = "/created-at-current-level";
  private static final SharedValue.Format<Boolean> FORMAT =
      new SharedValue.Format<>(1, DataOutput::writeBoolean, DataInput::readBoolean);

  private InitialFormatLevel() {}

  /**
   * Must precede the creation of the site's placement.
   *
   * @param hasPlacement true if the queue had a placement before this call
   * @throws IOException if the queue is unreachable; the caller retries
   */
  static FormatLevel determineLevel(QueueClient queue, boolean hasPlacement) throws IOException {
    SharedValue<Boolean> stored = queue.createSharedValue(PATH, FORMAT, false);
    boolean isCurrent = hasPlacement ? stored.isStored() : stored.createIfAbsent(true);
    return isCurrent ? FormatLevel.CURRENT : FormatLevel.PREVIOUS;
  }
}
