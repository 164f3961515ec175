package io.lineal.queue;

import io.lineal.core.spi.PartitionLog;
import io.lineal.queue.net.Channels;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Open-loop appends to queue processes. Latency counts from each entry's scheduled time. Arguments:
 * directory, site count, seconds, entries retained per log. See docs/queue.md.
 */
final class QueueBenchmark {
  private static final int LOGS_PER_SITE = 4;
  private static final int APPENDS_PER_SECOND = 250;
  private static final int WINDOW = 8;
  private static final int REPORT_SECONDS = 10;
  private static final byte[] ENTRY = new NumberedEntries(15_000).create(1);
  private static final Recorder LATENCY_MICROS = new Recorder(3);

  private QueueBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    List<ProcessSite> sites = new ArrayList<>();
    EventLoop owner = Channels.createLoop("shard");
    try {
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        sites.add(new ProcessSite(Path.of(arguments[0], "site-" + index), 3));
        sites.getLast().startAll();
      }
      for (ProcessSite site : sites) {
        QueueClient client = site.joinClient();
        for (int partition = 0; partition < LOGS_PER_SITE; partition++) {
          client
              .getLog(partition, owner, owner)
              .open(
                  Long.MAX_VALUE,
                  writer -> new Load(writer, Long.parseLong(arguments[3])).start(owner),
                  cause -> System.out.println("open failed: " + cause));
        }
      }
      for (int second = 0; second < Integer.parseInt(arguments[2]); second += REPORT_SECONDS) {
        printInterval(sites);
      }
    } finally {
      Channels.stopLoop(owner);
      sites.forEach(ProcessSite::close);
    }
  }

  private static void printInterval(List<ProcessSite> sites) throws InterruptedException {
    double initialCpuSeconds = getCpuSeconds(sites);
    double initialClientSeconds = getCpuSeconds(ProcessHandle.current());
    Thread.sleep(Duration.ofSeconds(REPORT_SECONDS));
    Histogram latency = LATENCY_MICROS.getIntervalHistogram();
    System.out.printf(
        "%d appends/s, ms: p50 %.1f p99 %.1f p99.9 %.1f max %.1f, node cores %.2f, client cores %.2f%n",
        latency.getTotalCount() / REPORT_SECONDS,
        latency.getValueAtPercentile(50) / 1e3,
        latency.getValueAtPercentile(99) / 1e3,
        latency.getValueAtPercentile(99.9) / 1e3,
        latency.getMaxValue() / 1e3,
        (getCpuSeconds(sites) - initialCpuSeconds) / REPORT_SECONDS,
        (getCpuSeconds(ProcessHandle.current()) - initialClientSeconds) / REPORT_SECONDS);
  }

  private static double getCpuSeconds(List<ProcessSite> sites) {
    double seconds = 0;
    for (ProcessSite site : sites) {
      for (int index = 0; index < site.getAddresses().size(); index++) {
        seconds += getCpuSeconds(site.getProcess(index));
      }
    }
    return seconds;
  }

  private static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private static final class Load implements PartitionLog.Listener {
    private static final long INTERVAL_NANOS = 1_000_000_000 / APPENDS_PER_SECOND;

    private final PartitionLog.Writer writer;
    private final long retainedCount;
    private final long startNanos =
        System.nanoTime() + ThreadLocalRandom.current().nextLong(INTERVAL_NANOS);
    private long sentCount;
    private long committedCount;

    Load(PartitionLog.Writer writer, long retainedCount) {
      this.writer = writer;
      this.retainedCount = retainedCount;
    }

    void start(ScheduledExecutorService owner) {
      writer.setListener(this);
      long delayNanos = Math.max(0, startNanos - System.nanoTime());
      var _ =
          owner.scheduleAtFixedRate(
              this::sendDue, delayNanos, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }

    private long getDelayNanos(long entryIndex) {
      return System.nanoTime() - (startNanos + entryIndex * INTERVAL_NANOS);
    }

    private void sendDue() {
      for (; sentCount - committedCount < WINDOW && getDelayNanos(sentCount) >= 0; sentCount++) {
        writer.append(ENTRY);
      }
    }

    @Override
    public void onCommitted(long position) {
      while (committedCount < position - writer.getRecoveredPosition()) {
        LATENCY_MICROS.recordValue(getDelayNanos(committedCount++) / 1000);
        if (committedCount % APPENDS_PER_SECOND == 0) {
          writer.trim(position - retainedCount);
        }
      }
      sendDue();
    }

    @Override
    public void onFailed(Exception cause) {
      System.out.println("append failed: " + cause);
    }
  }
}
