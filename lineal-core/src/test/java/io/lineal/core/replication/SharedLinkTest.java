package io.lineal.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** O4: the partitions of four sites replay to a fifth, over one link with one queue. */
final class SharedLinkTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final long ROUND_TRIP_NANOS = 150 * MILLISECOND;
  private static final long TICK_NANOS = 50 * MILLISECOND;
  private static final long DURATION_NANOS = 30 * SECOND;
  private static final int SOURCE_SITE_COUNT = 4;
  private static final int MUTATION_BYTES = 260;

  private record Event(long nanos, Runnable task) {}

  private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
  private final List<Long> queueMillis = new ArrayList<>();
  private long nowNanos;
  private long bytesPerSecond;
  private long linkFreeNanos;
  private long deliveredBytes;

  @ParameterizedTest
  @CsvSource({"4, 20", "256, 20", "4, 1000", "256, 1000"})
  void replaysFillTheLinkAndKeepItsQueueShort(int partitionCount, int megabits) {
    bytesPerSecond = megabits * 125_000L;
    List<Sender> senders =
        Stream.generate(() -> new Sender(partitionCount))
            .limit((long) SOURCE_SITE_COUNT * partitionCount)
            .toList();
    nowNanos = SECOND;
    Random random = new Random(1);
    for (Sender sender : senders) {
      sender.window.tick();
      sender.window.reset();
      events.add(new Event(nowNanos + random.nextLong(TICK_NANOS), sender::tick));
    }

    while (nowNanos < SECOND + DURATION_NANOS) {
      Event event = events.remove();
      nowNanos = event.nanos();
      event.task().run();
    }

    queueMillis.sort(null);
    assertThat(queueMillis.get(queueMillis.size() * 9 / 10)).isLessThan(400);
    assertThat(deliveredBytes).isGreaterThan(bytesPerSecond * (DURATION_NANOS / SECOND) * 8 / 10);
  }

  private final class Sender {
    private final CongestionWindow window;
    private final BulkFlow flow;
    private long sentBytes;
    private long acknowledgedBytes;

    /** Measures the idle link, as before a cut. */
    private Sender(int partitionCount) {
      window = new CongestionWindow(() -> nowNanos, partitionCount);
      flow = new BulkFlow(() -> nowNanos, window);
      window.addSample(nowNanos, ROUND_TRIP_NANOS);
    }

    /** Sends a status behind the queued batches. Its echo acknowledges them. */
    private void tick() {
      window.tick();
      long sentNanos = nowNanos;
      long precedingBytes = sentBytes;
      long queueNanos = Math.max(linkFreeNanos - nowNanos, 0);
      queueMillis.add(queueNanos / MILLISECOND);
      events.add(
          new Event(
              nowNanos + queueNanos + ROUND_TRIP_NANOS,
              () -> handleEcho(sentNanos, precedingBytes)));
      events.add(new Event(nowNanos + TICK_NANOS, this::tick));
    }

    private void handleEcho(long sentNanos, long precedingBytes) {
      window.addSample(sentNanos, nowNanos - sentNanos);
      deliveredBytes += precedingBytes - acknowledgedBytes;
      acknowledgedBytes = precedingBytes;
      while (flow.requestCapacity(sentBytes - acknowledgedBytes)) {
        int messageBytes = Math.min(flow.getMessageBytes(), OutboundStream.BATCH_BYTES);
        messageBytes = Math.ceilDiv(messageBytes, MUTATION_BYTES) * MUTATION_BYTES;
        flow.recordMessage(messageBytes, sentBytes - acknowledgedBytes);
        sentBytes += messageBytes;
        linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + messageBytes * SECOND / bytesPerSecond;
      }
    }
  }
}
