package io.lineal.server.diagnosis;

import io.lineal.files.DurableFiles;
import io.lineal.status.MonitoringStatus.Failover;
import io.lineal.status.MonitoringStatus.Verification;
import io.lineal.status.StatusJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failovers and verification results that the status page reports. They are kept in a file,
 * because frequent failovers usually come with restarts. The file names no key, and a node that
 * cannot read or write it carries on. Thread-safe.
 */
public final class MonitoringEvents implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MonitoringEvents.class);
  private static final int FORMAT_VERSION = 1;

  /** The range of the alert {@code LinealFrequentFailovers}. */
  private static final long FAILOVER_RETENTION_MILLIS = Duration.ofMinutes(10).toMillis();

  private static final int MAX_FAILOVER_COUNT = 4096;

  private record Document(int format, List<Failover> failovers, List<Verification> verifications) {}

  private final Path file;
  private final Object fileLock = new Object();
  private final Deque<Failover> failovers = new ArrayDeque<>();
  private final Map<Integer, Verification> verifications = new TreeMap<>();
  private final AtomicBoolean saveScheduled = new AtomicBoolean();
  private boolean closed;

  private MonitoringEvents(Path file) {
    this.file = file;
  }

  public static MonitoringEvents load(Path file) {
    MonitoringEvents events = new MonitoringEvents(file);
    try {
      Document document =
          Files.exists(file) ? StatusJson.parse(Files.readString(file), Document.class) : null;
      if (document != null && document.format() == FORMAT_VERSION) {
        events.failovers.addAll(document.failovers());
        document
            .verifications()
            .forEach(result -> events.verifications.put(result.partition(), result));
      }
    } catch (IOException e) {
      LOG.warn("Ignored {}, which cannot be read: {}", file, e.toString());
    }
    return events;
  }

  /** Does not block, so a shard may call it. */
  public void addFailover(int partition) {
    synchronized (this) {
      failovers.add(new Failover(partition, System.currentTimeMillis()));
      if (failovers.size() > MAX_FAILOVER_COUNT) {
        failovers.removeFirst();
      }
    }
    if (saveScheduled.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::saveFile);
    }
  }

  /** Blocks while the file is written. */
  public void setVerification(Verification result) {
    synchronized (this) {
      verifications.put(result.partition(), result);
    }
    saveFile();
  }

  public synchronized List<Failover> listRecentFailovers() {
    long nowMillis = System.currentTimeMillis();
    // The absolute value also drops the entries of a clock that has been set back.
    failovers.removeIf(
        failover -> Math.abs(nowMillis - failover.timeMillis()) > FAILOVER_RETENTION_MILLIS);
    return List.copyOf(failovers);
  }

  public synchronized List<Verification> listVerifications() {
    return List.copyOf(verifications.values());
  }

  /**
   * Waits for a write in progress and prevents later ones, since the directory is unlocked next.
   */
  @Override
  public void close() {
    synchronized (fileLock) {
      if (saveScheduled.get()) {
        saveFile();
      }
      closed = true;
    }
  }

  private void saveFile() {
    synchronized (fileLock) {
      if (closed) {
        return;
      }
      saveScheduled.set(false);
      try {
        DurableFiles.writeString(
            file,
            StatusJson.format(
                new Document(FORMAT_VERSION, listRecentFailovers(), listVerifications())));
      } catch (IOException e) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
    }
  }
}
