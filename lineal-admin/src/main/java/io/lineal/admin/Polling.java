package io.lineal.admin;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Bounded waits for state that other processes change. */
public final class Polling {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(5);
  private static final Duration MAX_INTERVAL = Duration.ofMillis(500);

  public interface Condition {
    boolean isMet() throws IOException;
  }

  interface ReportSource<R> {
    R fetchReport() throws IOException;
  }

  interface ReportCondition<R> {
    boolean isMet(R report) throws IOException;
  }

  private Polling() {}

  /**
   * Returns the first report that meets {@code condition}.
   *
   * @param onProgress gets the report's summary whenever it changes
   * @param timeoutAdvice what the exception of a timeout says before the last summary
   */
  static <R> R waitForReport(
      Duration timeout,
      ReportSource<R> source,
      Function<R, String> summarizer,
      Consumer<String> onProgress,
      ReportCondition<R> condition,
      Function<R, String> timeoutAdvice)
      throws IOException {
    AtomicReference<@Nullable R> last = new AtomicReference<>();
    Condition isFinished =
        () -> {
          R report = source.fetchReport();
          R previous = last.getAndSet(report);
          if (previous == null || !summarizer.apply(previous).equals(summarizer.apply(report))) {
            onProgress.accept(summarizer.apply(report));
          }
          return condition.isMet(report);
        };
    boolean finished = waitUntil(timeout, isFinished);
    R report = requireNonNull(last.get());
    if (!finished) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "not finished after %d s; %s; %s",
              timeout.toSeconds(),
              timeoutAdvice.apply(report),
              summarizer.apply(report)));
    }
    return report;
  }

  /** Returns false if {@code timeout} passes first. The interval grows with the time waited. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    return waitUntil(timeout, MAX_INTERVAL, condition);
  }

  /** The same, for a caller that must notice the change within {@code maxInterval}. */
  public static boolean waitUntil(Duration timeout, Duration maxInterval, Condition condition)
      throws IOException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(
            Duration.ofNanos(
                Math.clamp(elapsedNanos / 10, MIN_INTERVAL.toNanos(), maxInterval.toNanos())));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the cluster");
      }
    }
    return true;
  }
}
