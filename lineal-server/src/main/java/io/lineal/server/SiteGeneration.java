package io.lineal.server;

import io.lineal.config.Settings;
import io.lineal.queue.QueueClient;
import io.lineal.queue.SharedValue;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Locale;

/**
 * C5: the {@code restore.generation} of a site's logs, which its first storage node stores in the
 * queue. An empty data directory cannot tell a node that its setting is wrong.
 */
final class SiteGeneration {
  private static final String PATH = "/generation";
  private static final SharedValue.Format<Integer> FORMAT =
      new SharedValue.Format<>(1, DataOutput::writeInt, DataInput::readInt);

  private SiteGeneration() {}

  /**
   * Stores {@code generation}, or compares it with the stored one.
   *
   * @throws IOException if the queue is unreachable; the caller retries
   * @throws IllegalStateException if the queue has another generation
   */
  static void checkGeneration(QueueClient queue, int generation) throws IOException {
    int stored = queue.createSharedValue(PATH, FORMAT, generation).createIfAbsent(generation);
    if (stored != generation) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "the queue was created with %s = %d, but this node has %s = %d; correct the setting, and empty this node's data directory",
              Settings.GENERATION,
              stored,
              Settings.GENERATION,
              generation));
    }
  }
}
