package io.lineal.core.log;

import io.lineal.core.format.LogEntry;
import io.lineal.core.spi.PartitionLog;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Binary search over a log. Entry headers only grow, so the log is its own index. */
public record LogSearch(
    PartitionLog.Writer writer,
    BiPredicate<Long, LogEntry> matches,
    LongConsumer onFound,
    Consumer<Exception> onFailure) {

  /** Finds the first matching position below {@code endPosition}, or else {@code endPosition}. */
  public void findFirst(long fromPosition, long endPosition) {
    if (fromPosition >= endPosition) {
      onFound.accept(endPosition);
      return;
    }
    long middle = (fromPosition + endPosition) >>> 1;
    writer.read(
        middle,
        middle,
        1,
        entries -> {
          if (matches.test(middle, LogEntry.parse(entries.getFirst()))) {
            findFirst(fromPosition, middle);
          } else {
            findFirst(middle + 1, endPosition);
          }
        },
        onFailure);
  }
}
