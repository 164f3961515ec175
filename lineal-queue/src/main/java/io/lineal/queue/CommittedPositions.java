package io.lineal.queue;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.queue.journal.HintFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest position of each log that this storage node knows to be committed. It reveals a
 * rollback of queue disks that no reachable queue node can see. A thread of its own stores it, so
 * that a hung disk blocks no commit; an old value is still a lower bound. Thread-safe.
 */
final class CommittedPositions implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommittedPositions.class);
  private static final int VERSION = 1;
  private static final long WRITE_INTERVAL_MILLIS = 50;
  private static final int WRITES_PER_SYNC = 20;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private static final SharedValue.Format<LogPositions> FORMAT =
      new SharedValue.Format<>(VERSION, LogPositions::write, LogPositions::read);

  private final AtomicLongArray positions = new AtomicLongArray(LogPositions.MAX_PARTITION_COUNT);

  /** Exceeds every partition that has a position. */
  private final AtomicInteger partitionCount = new AtomicInteger();

  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile @Nullable Thread writerThread;

  /** Loads the positions that {@code path} has for {@code queueId}, and starts to store there. */
  void openFile(Path path, UUID queueId) throws IOException {
    HintFile file = new HintFile(path);
    byte[] value = file.readValue();
    if (value != null) {
      mergePositions(FORMAT.decode(value), queueId);
    }
    writerThread =
        Thread.ofPlatform()
            .name("committed-positions")
            .daemon()
            .start(() -> storeUntilClosed(file, queueId));
  }

  /** Returns 0 if no entry is known. */
  long getPosition(int partition) {
    return partition < partitionCount.get() ? positions.get(partition) : 0;
  }

  void raisePosition(int partition, long position) {
    if (position > getPosition(partition)) {
      positions.accumulateAndGet(partition, position, Math::max);
      if (partition >= partitionCount.get()) {
        partitionCount.accumulateAndGet(partition + 1, Math::max);
      }
    }
  }

  LogPositions copyPositions(UUID queueId) {
    long[] copy = new long[partitionCount.get()];
    Arrays.setAll(copy, positions::get);
    return new LogPositions(queueId.toString(), ImmutableLongArray.copyOf(copy));
  }

  /** Returns false, and changes nothing, unless {@code reported} is of {@code queueId}. */
  boolean mergePositions(LogPositions reported, UUID queueId) {
    boolean isSameQueue = reported.queueId().equals(queueId.toString());
    if (isSameQueue) {
      for (int partition = 0; partition < reported.positions().length(); partition++) {
        raisePosition(partition, reported.positions().get(partition));
      }
    }
    return isSameQueue;
  }

  private void storeUntilClosed(HintFile file, UUID queueId) {
    try (file) {
      LogPositions written = new LogPositions(queueId.toString(), ImmutableLongArray.of());
      LogPositions synced = written;
      boolean isLastRound = false;
      for (long round = 1; !isLastRound; round++) {
        isLastRound = closed.await(WRITE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        LogPositions current = copyPositions(queueId);
        if (!written.equals(current)) {
          written = current;
          file.writeValue(FORMAT.encode(written));
        }

        if ((isLastRound || round % WRITES_PER_SYNC == 0) && !synced.equals(written)) {
          file.syncValue();
          synced = written;
        }
      }
    } catch (IOException | InterruptedException e) {
      LOG.warn("Stopped storing the committed positions", e);
    }
  }

  @Override
  public void close() {
    closed.countDown();
    Thread thread = writerThread;
    if (thread != null) {
      Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
    }
  }
}
