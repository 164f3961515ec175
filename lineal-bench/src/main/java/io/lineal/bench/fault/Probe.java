package io.lineal.bench.fault;

import io.lineal.client.LinealException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Repeats one request in a closed loop, and keeps the times and the outcome of each. */
final class Probe {
  private static final Duration PAUSE = Duration.ofMillis(10);

  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

  record Sample(Interval interval, boolean succeeded) {}

  /** Returns when the thread is interrupted. */
  void repeatRequest(Runnable request) {
    while (!Thread.currentThread().isInterrupted()) {
      long startNanos = System.nanoTime();
      boolean succeeded = sendRequest(request);
      addSample(new Sample(Interval.endNow(startNanos), succeeded));
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  void addSample(Sample sample) {
    samples.add(sample);
  }

  /** Returns the completed requests that started within {@code period}. */
  Stream<Sample> streamSamples(Interval period) {
    return samples.stream().filter(sample -> period.contains(sample.interval().startNanos()));
  }

  /**
   * Returns the longest time without a success that overlaps {@code period}, up to its end. The
   * result includes {@link #PAUSE} and the request's normal latency.
   */
  double computeLongestGapMillis(Interval period) {
    long previousNanos = period.startNanos();
    long longestNanos = 0;
    for (Sample sample : samples) {
      long endNanos = sample.interval().endNanos();
      if (sample.succeeded() && endNanos - period.endNanos() < 0) {
        if (period.contains(endNanos)) {
          longestNanos = Math.max(longestNanos, endNanos - previousNanos);
        }
        previousNanos = endNanos;
      }
    }
    return Math.max(longestNanos, period.endNanos() - previousNanos) / 1e6;
  }

  private static boolean sendRequest(Runnable request) {
    try {
      request.run();
      return true;
    } catch (LinealException failure) {
      return false;
    }
  }
}
