package io.lineal.core.replication;

import io.lineal.core.log.LogReplay;
import io.lineal.core.log.LogReplay.Run;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.spi.PartitionLog;
import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * X8: reads one origin's mutations from the queue ahead of a stream. It outlasts a subscription, so
 * a subscriber that times out on a slow queue does not make the search begin again.
 */
final class ReplayBuffer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayBuffer.class);
  private static final long NO_SEQUENCE = 0;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final int origin;
  private final int readBytes;
  private final LogReplay replay;
  private final ReadPermits permits;
  private final Runnable onRead;
  private final Runnable onReadFailure;

  /** The mutations from {@link #firstSequence} up to but without {@link #endSequence}. */
  private final ArrayDeque<Run> runs = new ArrayDeque<>();

  private long firstSequence;
  private long endSequence;
  private long bufferedBytes;
  private long missingSequence = NO_SEQUENCE;
  private boolean reading;
  private boolean closed;

  /** The buffer holds about {@code maxBytes} at most. */
  ReplayBuffer(
      ReplicaView replica,
      PartitionLog.Writer log,
      int origin,
      long maxBytes,
      Runnable onRead,
      Runnable onReadFailure) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.origin = origin;
    this.readBytes = Math.clamp(maxBytes / 2, OutboundStream.BATCH_BYTES, LogReplay.MAX_READ_BYTES);
    this.replay = new LogReplay(replica, log, origin, readBytes, OutboundStream.BATCH_BYTES);
    this.permits =
        runtime
            .scheduler()
            .getShared(ReadPermits.class, () -> new ReadPermits(runtime.scheduler()::getNanos));
    this.onRead = onRead;
    this.onReadFailure = onReadFailure;
  }

  /** Returns true if the next run starts at {@code sequence}. Otherwise it empties the buffer. */
  boolean seekSequence(long sequence) {
    if (sequence != firstSequence) {
      runs.clear();
      bufferedBytes = 0;
      firstSequence = sequence;
      endSequence = sequence;
    }
    return !runs.isEmpty();
  }

  /** Returns true if a read has shown that the log lacks the mutation of {@code sequence}. */
  boolean isMissing(long sequence) {
    return sequence == missingSequence;
  }

  Run takeRun() {
    Run run = runs.removeFirst();
    bufferedBytes -= run.mutations().length;
    firstSequence = run.endSequence();
    return run;
  }

  /** Starts the next read, unless enough is buffered or the history has what follows. */
  void requestRead() {
    if (needsRead()) {
      permits.acquirePermit(this, () -> runtime.scheduler().execute(this::startRead));
    }
  }

  private boolean needsRead() {
    return !closed
        && !reading
        && bufferedBytes < readBytes
        && !isMissing(endSequence)
        && endSequence <= OutboundStream.getLastSequence(replica, origin)
        && !replica.state().getHistory().hasMutation(origin, endSequence);
  }

  private void startRead() {
    if (needsRead()) {
      reading = true;
      long sequence = endSequence;
      replay.readRuns(sequence, read -> addRuns(sequence, read), this::handleFailure);
    } else if (!reading) {
      permits.releasePermit(this);
    }
  }

  private void addRuns(long sequence, List<Run> read) {
    finishRead();
    if (read.isEmpty()) {
      missingSequence = sequence;
    } else if (sequence == endSequence && read.getLast().endSequence() > sequence) {
      runs.addAll(read);
      read.forEach(run -> bufferedBytes += run.mutations().length);
      endSequence = read.getLast().endSequence();
    }
    onRead.run();
  }

  /** The next status from the subscriber repeats the search, which notices any trimming. */
  private void handleFailure(Exception cause) {
    LOGGER.debug("The replay of origin {} failed at sequence {}", origin, endSequence, cause);
    finishRead();
    onReadFailure.run();
  }

  private void finishRead() {
    reading = false;
    permits.releasePermit(this);
  }

  void close() {
    closed = true;
    permits.releasePermit(this);
  }
}
