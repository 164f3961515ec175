package io.lineal.bench.generator;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The latencies and counts of the requests that were scheduled in one period. Not thread-safe. */
public final class Tally {
  /** Errors are recorded as this latency, and every latency above half of it reads as infinite. */
  private static final long INFINITE_MICROS = Duration.ofMinutes(4).toNanos() / 1000;

  /** A percentile is rounded up by less than 1%. */
  private static final int SIGNIFICANT_DIGITS = 2;

  private final Histogram[] histograms = new Histogram[LatencyClass.values().length];
  private final long[] counts = new long[Counter.values().length];
  private final Map<String, Long> errorCountsByCause = new TreeMap<>();

  /** The stored form. Each histogram is in HdrHistogram's compressed encoding. */
  public record Snapshot(
      Map<LatencyClass, byte[]> histograms,
      Map<Counter, Long> counts,
      Map<String, Long> errorCountsByCause) {}

  public Tally() {
    Arrays.setAll(histograms, index -> new Histogram(INFINITE_MICROS, SIGNIFICANT_DIGITS));
  }

  public void recordLatency(LatencyClass latencyClass, long nanos) {
    getHistogram(latencyClass).recordValue(Math.clamp(nanos / 1000, 0, INFINITE_MICROS));
  }

  public void recordGoodOperation(LatencyClass latencyClass, long nanos) {
    recordLatency(latencyClass, nanos);
    addCount(Counter.GOOD_OPERATIONS, 1);
  }

  public void recordError(LatencyClass latencyClass, String cause) {
    recordLatency(latencyClass, Long.MAX_VALUE);
    addCount(Counter.ERRORS, 1);
    addErrorCount(cause, 1);
  }

  @SuppressWarnings("EnumOrdinal") // An array is the cheapest map on this hot path.
  public void addCount(Counter counter, long delta) {
    counts[counter.ordinal()] += delta;
  }

  public void addTally(Tally other) {
    for (int index = 0; index < histograms.length; index++) {
      histograms[index].add(other.histograms[index]);
    }
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    other.errorCountsByCause.forEach(this::addErrorCount);
  }

  public Snapshot createSnapshot() {
    Map<LatencyClass, byte[]> encodings = new EnumMap<>(LatencyClass.class);
    for (LatencyClass latencyClass : LatencyClass.values()) {
      Histogram histogram = getHistogram(latencyClass);
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encodings.put(latencyClass, Arrays.copyOf(buffer.array(), length));
    }
    Map<Counter, Long> countsByCounter = new EnumMap<>(Counter.class);
    for (Counter counter : Counter.values()) {
      countsByCounter.put(counter, getCount(counter));
    }
    return new Snapshot(encodings, countsByCounter, Map.copyOf(errorCountsByCause));
  }

  public void addSnapshot(Snapshot snapshot) {
    snapshot
        .histograms()
        .forEach((latencyClass, bytes) -> getHistogram(latencyClass).add(decodeHistogram(bytes)));
    snapshot.counts().forEach(this::addCount);
    snapshot.errorCountsByCause().forEach(this::addErrorCount);
  }

  @SuppressWarnings("EnumOrdinal")
  public long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  public long getCount(LatencyClass latencyClass) {
    return getHistogram(latencyClass).getTotalCount();
  }

  public double getPercentileMillis(LatencyClass latencyClass, double percentile) {
    long micros = getHistogram(latencyClass).getValueAtPercentile(percentile);
    return micros > INFINITE_MICROS / 2 ? Double.POSITIVE_INFINITY : micros / 1000.0;
  }

  public Map<String, Long> getErrorCountsByCause() {
    return Collections.unmodifiableMap(errorCountsByCause);
  }

  private void addErrorCount(String cause, long count) {
    errorCountsByCause.merge(cause, count, Long::sum);
  }

  private static Histogram decodeHistogram(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram is corrupt: " + e.getMessage(), e);
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private Histogram getHistogram(LatencyClass latencyClass) {
    return histograms[latencyClass.ordinal()];
  }
}
