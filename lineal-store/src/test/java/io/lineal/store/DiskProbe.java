package io.lineal.store;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Samples a store's size, and the fsync latency that a queue node on the same disk would see. */
final class DiskProbe implements AutoCloseable {
  private static final int APPEND_BYTES = 16 << 10;

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final List<Long> fsyncNanos = new ArrayList<>();
  private final File storeDirectory;
  private final FileChannel journal;
  private final ScheduledFuture<?> sampling;
  private long peakBytes;

  DiskProbe(Path dataDirectory) throws IOException {
    storeDirectory = dataDirectory.resolve("partition-0").toFile();
    journal =
        FileChannel.open(
            Files.createFile(dataDirectory.resolve("probe")), StandardOpenOption.WRITE);
    sampling = thread.scheduleWithFixedDelay(this::takeSample, 0, 4, TimeUnit.MILLISECONDS);
  }

  String describeSamples() {
    sampling.cancel(false);
    thread.close();
    fsyncNanos.sort(null);
    return String.format(
        Locale.ROOT,
        "peak disk %d MB; fsync p50 %.1f, p99 %.1f, max %.1f ms",
        peakBytes / 1_000_000,
        getMillis(0.5),
        getMillis(0.99),
        getMillis(1));
  }

  @Override
  public void close() throws IOException {
    thread.close();
    journal.close();
  }

  private void takeSample() {
    long startNanos = System.nanoTime();
    try {
      journal.write(ByteBuffer.allocate(APPEND_BYTES), 0);
      journal.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    fsyncNanos.add(System.nanoTime() - startNanos);
    File[] files = Objects.requireNonNull(storeDirectory.listFiles());
    peakBytes = Math.max(peakBytes, Arrays.stream(files).mapToLong(File::length).sum());
  }

  private double getMillis(double quantile) {
    return fsyncNanos.get((int) (quantile * (fsyncNanos.size() - 1))) / 1e6;
  }
}
