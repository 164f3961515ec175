package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MICROSECOND;
import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.core.format.LogEntry;
import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import io.lineal.core.spi.QueueSpace;
import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One site's partition log. It outlives the processes that connect to it. */
final class SimulatedLog {
  private static final int MAX_UNCOMMITTED_COUNT = 8;
  private static final String CONTRACT = "log contract";
  private static final long SILENCE_DETECTION_DELAY = 600 * MILLISECOND;
  private static final long OPERATION_TIMEOUT = 2 * SECOND;
  private static final long RETRANSMISSION_DELAY = 100 * MILLISECOND;

  final EntryConverter converter = new EntryConverter();
  final QueueFaults faults;

  private final Environment environment;
  private final FaultRates rates;
  private final Consumer<byte[]> onCommit;
  private final Consumer<byte[]> onTrim;
  private final List<byte[]> entries = new ArrayList<>();
  private @Nullable SimulatedWriter currentWriter;
  private long epoch;
  private long firstPosition = 1;
  private long trimPosition = 1;
  private boolean trimmingSuspended;
  private QueueSpace space = QueueSpace.AVAILABLE;
  private long capacityBytes = Long.MAX_VALUE;
  private long unreadablePosition;
  private @Nullable List<Runnable> heldFenceReplies;
  private boolean disksStalled;
  private long fenceCheckCount;
  private long minReadLatencyNanos;

  private long maxLatencyNanos = 3 * MILLISECOND;

  /**
   * {@code onCommit} sees each entry at the moment from which it can no longer be lost, and {@code
   * onTrim} the last entry of each trimmed range.
   */
  SimulatedLog(
      Environment environment,
      FaultRates rates,
      Consumer<byte[]> onCommit,
      Consumer<byte[]> onTrim) {
    this.onTrim = onTrim;
    this.environment = environment;
    this.rates = rates;
    this.faults = new QueueFaults(environment);
    this.onCommit = onCommit;
  }

  void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void setSpace(QueueSpace space) {
    this.space = space;
  }

  PartitionLog connect(SimulatedProcess process) {
    return new PartitionLog() {
      @Override
      public void open(
          long firstNeededPosition, Consumer<Writer> onOpened, Consumer<Exception> onFailure) {
        environment.loop.schedule(
            drawLatency(), () -> openWriter(process, firstNeededPosition, onOpened, onFailure));
      }

      @Override
      public boolean isMajorityReachable() {
        return !faults.hasOutage(process) && !faults.isSilent(process, SILENCE_DETECTION_DELAY);
      }

      @Override
      public void probeTail(LongConsumer onTail) {
        if (!faults.hasOutage(process) && !faults.isSilent(process, 0)) {
          long tail = entries.size();
          process.deliver(drawLatency(), () -> onTail.accept(tail));
        }
      }
    };
  }

  void setMaxLatency(long nanos) {
    maxLatencyNanos = nanos;
  }

  void setMinReadLatency(long nanos) {
    minReadLatencyNanos = nanos;
  }

  /** Answers fence checks, but delays the replies until the returned action runs. */
  Runnable holdFenceReplies() {
    List<Runnable> replies = new ArrayList<>();
    heldFenceReplies = replies;
    return () -> {
      heldFenceReplies = null;
      replies.forEach(Runnable::run);
    };
  }

  /** Commits no entry until the returned action runs. Fence checks need no disk. */
  Runnable stallDisks() {
    disksStalled = true;
    return () -> disksStalled = false;
  }

  long getFenceCheckCount() {
    return fenceCheckCount;
  }

  /** Returns a log on a copy of this one's disks, which no checker observes. */
  SimulatedLog createCopy() {
    SimulatedLog copy = new SimulatedLog(environment, rates, _ -> {}, _ -> {});
    copy.entries.addAll(entries);
    converter.copyImportModeTo(copy.converter);
    copy.epoch = epoch;
    copy.firstPosition = firstPosition;
    copy.trimPosition = trimPosition;
    return copy;
  }

  /** Ends the log, whose processes have all exited. Nothing commits afterwards. */
  void destroy() {
    currentWriter = null;
    var _ = faults.startOutage(_ -> true);
  }

  long getLastPosition() {
    return entries.size();
  }

  /** Fails every later read that starts at an entry which the log has now. */
  void makeEntriesUnreadable() {
    unreadablePosition = entries.size();
  }

  /** Ignores requests to trim until the returned action runs. */
  Runnable suspendTrimming() {
    trimmingSuspended = true;
    return () -> trimmingSuspended = false;
  }

  /** Returns the lowest position that no writer has allowed the log to discard. */
  long getTrimPosition() {
    return trimPosition;
  }

  List<byte[]> getRetainedEntries() {
    return entries.subList((int) trimPosition - 1, entries.size());
  }

  private void openWriter(
      SimulatedProcess process,
      long firstNeededPosition,
      Consumer<PartitionLog.Writer> onOpened,
      Consumer<Exception> onFailure) {
    if (drawFailure(process)) {
      long delayNanos = faults.isSilent(process, 0) ? OPERATION_TIMEOUT : drawLatency();
      process.deliver(delayNanos, () -> onFailure.accept(new IOException("open timed out")));
      return;
    }
    if (firstNeededPosition < firstPosition) {
      environment.count(Coverage.OPEN_OF_TRIMMED_LOG);
      Exception cause = new LogTrimmedException(firstNeededPosition, firstPosition);
      process.deliver(drawLatency(), () -> onFailure.accept(cause));
      return;
    }
    fenceWriter();
    if (drawFailure(process)) {
      epoch += environment.random.nextInt(2);
      process.deliver(
          drawLatency(), () -> onFailure.accept(new IOException("failed after fencing")));
      return;
    }
    SimulatedWriter writer = new SimulatedWriter(process, ++epoch, entries.size());
    currentWriter = writer;
    environment.trace("log opened: epoch %d after position %d", epoch, entries.size());
    process.deliver(drawLatency(), () -> onOpened.accept(writer));
  }

  private void fenceWriter() {
    SimulatedWriter writer = currentWriter;
    if (writer == null) {
      return;
    }
    currentWriter = null;
    int survivorCount = environment.random.nextInt(writer.uncommitted.size() + 1);
    environment.count(Coverage.UNCOMMITTED_ENTRY_SURVIVED, survivorCount);
    environment.count(Coverage.UNCOMMITTED_ENTRY_LOST, writer.uncommitted.size() - survivorCount);
    for (int index = 0; index < survivorCount; index++) {
      commitEntry(writer.uncommitted.remove());
    }
    if (survivorCount > 0 && environment.random.nextBoolean()) {
      writer.reportCommit(entries.size());
    }
  }

  private void commitEntry(byte[] entry) {
    entries.add(entry);
    onCommit.accept(entry);
  }

  private boolean drawFailure(SimulatedProcess process) {
    return faults.hasOutage(process)
        || faults.isSilent(process, 0)
        || environment.drawFault(rates.logFailure());
  }

  private long drawLatency() {
    return environment.drawFault(rates.logDelay())
        ? environment.drawDuration(5 * MILLISECOND, SECOND)
        : environment.random.nextLong(100 * MICROSECOND, maxLatencyNanos);
  }

  private final class SimulatedWriter implements PartitionLog.Writer {
    private final SimulatedProcess process;
    private final long writerEpoch;
    private final long recoveredPosition;
    private final Queue<byte[]> uncommitted = new ArrayDeque<>();
    private final Queue<Runnable> fenceCallbacks = new ArrayDeque<>();
    private PartitionLog.@Nullable Listener listener;
    private long appendedPosition;
    private long reportedPosition;
    private long lastCommitNanos;
    private long lastCheckNanos;
    private long lastEventNanos;
    private boolean failed;
    private boolean closed;

    SimulatedWriter(SimulatedProcess process, long writerEpoch, long recoveredPosition) {
      this.process = process;
      this.writerEpoch = writerEpoch;
      this.recoveredPosition = recoveredPosition;
      this.appendedPosition = recoveredPosition;
      this.reportedPosition = recoveredPosition;
    }

    @Override
    public long getEpoch() {
      return writerEpoch;
    }

    @Override
    public long getRecoveredPosition() {
      return recoveredPosition;
    }

    @Override
    public long getFirstPosition() {
      return firstPosition;
    }

    @Override
    public QueueSpace getSpace() {
      return space;
    }

    @Override
    public long getCapacityBytes() {
      return capacityBytes;
    }

    @Override
    public boolean needsNewEpoch() {
      return environment.drawFault(rates.logFailure());
    }

    @Override
    public void setListener(PartitionLog.Listener newListener) {
      Violation.require(listener == null, CONTRACT, "setListener was called twice");
      listener = newListener;
    }

    @Override
    public void append(byte[] entry) {
      Violation.require(listener != null && !closed, CONTRACT, "append without an open listener");
      Violation.require(
          ++appendedPosition - reportedPosition <= MAX_UNCOMMITTED_COUNT
              && entry.length <= PartitionLog.MAX_ENTRY_BYTES,
          CONTRACT,
          "append exceeds the limit on uncommitted entries or on entry bytes");
      uncommitted.add(converter.convertEntry(entry));
      long nanos = environment.loop.getNanos();
      lastCommitNanos = Math.max(lastCommitNanos, nanos + drawLatency());
      environment.loop.schedule(lastCommitNanos - nanos, this::completeAppend);
    }

    @Override
    public void appendPacked(byte[] entry, byte[] packedEntry) {
      Violation.require(
          Arrays.equals(LogEntry.unpack(packedEntry), entry)
              && LogEntry.parse(entry).membership().formatLevel() == FormatLevel.CURRENT,
          CONTRACT,
          "a packed entry differs from its entry, or precedes the format level");
      append(entry);
    }

    @Override
    public void confirmEpoch(Runnable onConfirmed) {
      Violation.require(
          reportedPosition > recoveredPosition && !closed,
          CONTRACT,
          "confirmEpoch without a committed entry of an open writer");
      environment.loop.schedule(drawLatency(), () -> completeConfirmation(onConfirmed));
    }

    private void completeConfirmation(Runnable onConfirmed) {
      if (canComplete(() -> completeConfirmation(onConfirmed))) {
        sendEvent(_ -> onConfirmed.run());
      }
    }

    /** The request and its reply have a connection of their own, so they can overtake a commit. */
    @Override
    public void checkFence(Runnable onNotFenced) {
      Violation.require(
          reportedPosition > recoveredPosition && !closed,
          CONTRACT,
          "checkFence without a committed entry of an open writer");
      fenceCheckCount++;
      fenceCallbacks.add(onNotFenced);
      long nanos = environment.loop.getNanos();
      lastCheckNanos = Math.max(lastCheckNanos, nanos + drawLatency());
      environment.loop.schedule(lastCheckNanos - nanos, this::answerFenceCheck);
    }

    /** Each answer confirms the oldest unanswered call, which is no later than its own. */
    private void answerFenceCheck() {
      if (!canComplete(this::answerFenceCheck)) {
        return;
      }
      if (heldFenceReplies == null) {
        sendFenceReply();
      } else {
        heldFenceReplies.add(this::sendFenceReply);
      }
    }

    private void sendFenceReply() {
      // The queue can delay a reply beyond a failover more often than it delays a commit.
      long delayNanos =
          environment.drawFault(rates.logDelay() / 4)
              ? environment.drawDuration(200 * MILLISECOND, OPERATION_TIMEOUT)
              : drawLatency();
      process.deliver(
          delayNanos,
          () -> {
            if (!closed) {
              environment.count(
                  Coverage.FENCE_CHECK_REPORTED_AFTER_FENCE, currentWriter == this ? 0 : 1);
              fenceCallbacks.remove().run();
            }
          });
    }

    private void completeAppend() {
      if (disksStalled) {
        environment.loop.schedule(RETRANSMISSION_DELAY, this::completeAppend);
      } else if (canComplete(this::completeAppend)) {
        commitEntry(uncommitted.remove());
        reportCommit(entries.size());
      }
    }

    /** Returns false if the writer fails, or {@code retry} has been scheduled. */
    private boolean canComplete(Runnable retry) {
      if (failed) {
        return false;
      }
      if (faults.isSilent(process, 0) && !faults.isSilent(process, OPERATION_TIMEOUT)) {
        environment.loop.schedule(RETRANSMISSION_DELAY, retry);
        return false;
      }
      if (currentWriter != this || drawFailure(process)) {
        // The entries stay in `uncommitted`, where the next open decides their outcome.
        failed = true;
        environment.count(currentWriter == this ? Coverage.FAILED_APPEND : Coverage.FENCED_APPEND);
        sendEvent(target -> target.onFailed(new IOException("the writer is fenced or timed out")));
        return false;
      }
      return true;
    }

    private void reportCommit(long position) {
      if (!failed) {
        sendEvent(
            target -> {
              environment.count(
                  Coverage.COMMIT_REPORTED_AFTER_FENCE, currentWriter == this ? 0 : 1);
              reportedPosition = position;
              target.onCommitted(position);
            });
      }
    }

    private void sendEvent(Consumer<PartitionLog.Listener> event) {
      long nanos = environment.loop.getNanos();
      lastEventNanos = Math.max(lastEventNanos, nanos + drawLatency());
      process.deliver(
          lastEventNanos - nanos,
          () -> {
            if (!closed && listener != null) {
              event.accept(listener);
            }
          });
    }

    @Override
    public void read(
        long fromPosition,
        long toPosition,
        int maxBytes,
        Consumer<List<byte[]>> onEntries,
        Consumer<Exception> onFailure) {
      Violation.require(
          1 <= fromPosition && fromPosition <= toPosition && toPosition <= reportedPosition,
          CONTRACT,
          "read of positions %d to %d; the committed end is %d",
          fromPosition,
          toPosition,
          reportedPosition);
      process.deliver(
          minReadLatencyNanos + drawLatency(),
          () -> {
            if (closed) {
              return;
            }
            if (fromPosition < firstPosition) {
              onFailure.accept(new LogTrimmedException(fromPosition, firstPosition));
            } else if (fromPosition <= unreadablePosition || drawFailure(process)) {
              onFailure.accept(new IOException("read timed out"));
            } else {
              environment.count(Coverage.LOG_READ);
              onEntries.accept(readPage(fromPosition, toPosition, maxBytes));
            }
          });
    }

    private List<byte[]> readPage(long fromPosition, long toPosition, int maxBytes) {
      long lastPosition = Math.min(toPosition, fromPosition + environment.random.nextInt(50));
      List<byte[]> page = new ArrayList<>();
      long pageBytes = 0;
      for (long position = fromPosition; position <= lastPosition; position++) {
        byte[] entry = entries.get((int) position - 1);
        page.add(entry);
        pageBytes += entry.length;
        if (pageBytes >= maxBytes) {
          break;
        }
      }
      return page;
    }

    @Override
    public void trim(long position) {
      if (currentWriter != this || position <= trimPosition || trimmingSuspended) {
        return;
      }
      Violation.require(
          position <= reportedPosition + 1, CONTRACT, "trim of uncommitted position %d", position);
      environment.trace("log trimmed: epoch %d below position %d", writerEpoch, position);
      environment.count(Coverage.TRIM);
      onTrim.accept(entries.get((int) position - 2));
      trimPosition = position;
      firstPosition =
          environment.drawFault(0.2)
              ? environment.random.nextLong(firstPosition, position)
              : position;
    }

    @Override
    public void close() {
      closed = true;
      failed |= environment.random.nextBoolean();
    }
  }
}
