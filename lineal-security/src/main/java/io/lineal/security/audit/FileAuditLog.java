package io.lineal.security.audit;

import static java.util.Objects.requireNonNull;

import io.lineal.encryption.Keyring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's audit log. Callers only add to memory, and one thread writes the files, so a stalled or
 * full disk delays no request. journal/audit-log.md has the design. Thread-safe.
 */
public final class FileAuditLog implements AuditLog, AutoCloseable {
  /** In a node's data directory. */
  public static final String DIRECTORY_NAME = "audit";

  private static final Logger LOG = LoggerFactory.getLogger(FileAuditLog.class);
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SYNC_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Map<AuditStream, EventBuffer> buffers = new EnumMap<>(AuditStream.class);
  private final Set<AuditStream> failingStreams = EnumSet.noneOf(AuditStream.class);
  private volatile boolean isFailing;
  private volatile boolean isClosed;
  private volatile @Nullable Thread thread;

  /** Creates a log that keeps its events in memory until {@link #startWriting}. */
  public FileAuditLog() {
    for (AuditStream stream : AuditStream.values()) {
      buffers.put(stream, new EventBuffer(AuditClock.SYSTEM));
    }
  }

  /**
   * Starts the thread. The process must have locked the parent of {@code directory}.
   *
   * @param maxStreamBytes the disk space of each stream
   * @param keyring while it has an active key, the lines contain digests instead of keys
   */
  public void startWriting(Path directory, String nodeName, long maxStreamBytes, Keyring keyring) {
    LineEncoder encoder = new LineEncoder(nodeName, keyring);
    Map<AuditStream, StreamWriter> writers = new EnumMap<>(AuditStream.class);
    buffers.forEach(
        (stream, buffer) ->
            writers.put(
                stream,
                new StreamWriter(
                    buffer,
                    encoder,
                    new RotatingFile(
                        directory, stream.getFilePrefix(), maxStreamBytes, this::logDeletion))));
    addEvent(AuditEvent.forChange("start", null));
    thread = Thread.ofPlatform().name("audit-log").daemon().start(() -> runWriters(writers));
  }

  @Override
  public void addEvent(AuditEvent event) {
    requireNonNull(buffers.get(event.stream())).addEvent(event);
  }

  @Override
  public void addRecordCount(AuditEvent event, int recordCount) {
    requireNonNull(buffers.get(event.stream())).addRecordCount(event, recordCount);
  }

  /** Returns true while the files of some stream cannot be written. */
  public boolean isFailing() {
    return isFailing;
  }

  /** Writes all events and counts. A {@code start} without a preceding {@code stop} is a crash. */
  @Override
  public synchronized void close() {
    Thread writer = thread;
    if (writer == null || isClosed) {
      return;
    }
    addEvent(AuditEvent.forChange("stop", null));
    isClosed = true;
    LockSupport.unpark(writer);
    try {
      if (!writer.join(CLOSE_TIMEOUT)) {
        LOG.error("The audit log was not written within {}", CLOSE_TIMEOUT);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWriters(Map<AuditStream, StreamWriter> writers) {
    long syncDueNanos = System.nanoTime();
    boolean isLastPass = false;
    while (true) {
      boolean isSyncDue = isLastPass || System.nanoTime() - syncDueNanos >= 0;
      boolean wasClosed = isClosed;
      boolean hasBacklog = false;
      for (Map.Entry<AuditStream, StreamWriter> entry : writers.entrySet()) {
        hasBacklog |= runWriter(entry.getKey(), entry.getValue(), isSyncDue, isLastPass);
      }
      if (isLastPass) {
        return;
      }
      syncDueNanos = isSyncDue ? System.nanoTime() + SYNC_INTERVAL_NANOS : syncDueNanos;
      isLastPass = wasClosed && !hasBacklog;
      if (!hasBacklog && !isClosed) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
  }

  /** Returns true if more events may be waiting. */
  private boolean runWriter(
      AuditStream stream, StreamWriter writer, boolean isSyncDue, boolean isLastPass) {
    try {
      boolean hasBacklog = writer.writeEvents();
      if (isSyncDue) {
        writer.writeSummaries(isLastPass);
        writer.syncFile();
      }
      if (isLastPass) {
        writer.close();
      }
      if (failingStreams.remove(stream)) {
        LOG.info("The audit stream {} is written again", stream.getFilePrefix());
      }
      return hasBacklog;
    } catch (IOException | RuntimeException e) {
      if (failingStreams.add(stream)) {
        LOG.error("Cannot write the audit stream {}: {}", stream.getFilePrefix(), e.toString());
      }
      return false;
    } finally {
      isFailing = !failingStreams.isEmpty();
    }
  }

  /** Repeated deletions are counted, so a flood of one stream cannot fill another through them. */
  private void logDeletion(Path file) {
    String name = String.valueOf(file.getFileName());
    String action = "delete_" + name.substring(0, name.indexOf('-')) + "_file";
    addEvent(new AuditEvent(AuditStream.BULK, action, null, Origin.NONE, null, null, name));
  }
}
