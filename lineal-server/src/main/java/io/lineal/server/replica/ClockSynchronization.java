package io.lineal.server.replica;

import io.lineal.files.DurableFiles;
import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * E4: tells whether the wall clock still awaits its time daemon. The kernel reports a clock as
 * unsynchronized both before a daemon has set it and on a host that has none, so a marker file
 * records that this node has had one (journal/bugs/047-start-with-wrong-clocks.md).
 */
public final class ClockSynchronization {
  private static final Logger LOG = LoggerFactory.getLogger(ClockSynchronization.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final Path markerFile;
  private final BooleanSupplier isKernelClockSynchronized;
  private final Supplier<FormatLevel> formatLevel;
  private boolean hasMarker;
  private volatile boolean isAwaitingSync;

  public ClockSynchronization(
      Path markerFile,
      BooleanSupplier isKernelClockSynchronized,
      Supplier<FormatLevel> formatLevel) {
    this.markerFile = markerFile;
    this.isKernelClockSynchronized = isKernelClockSynchronized;
    this.formatLevel = formatLevel;
    this.hasMarker = Files.exists(markerFile);
    this.isAwaitingSync = hasMarker && !isKernelClockSynchronized.getAsBoolean();
    if (isAwaitingSync) {
      LOG.warn(
          "The wall clock is not synchronized yet, so it has no vote on the expiry of records. If"
              + " this host no longer has a time daemon, delete {} and restart the node",
          markerFile);
    }
  }

  /** Stays false once the clock has been synchronized. May be called on any thread. */
  public boolean isAwaitingSync() {
    return isAwaitingSync;
  }

  /** Polls the kernel until the marker file exists and the clock is synchronized. */
  public void pollUntilSynchronized() {
    try {
      while (!pollKernel()) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      LOG.debug("Stopped polling the synchronization of the wall clock");
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", markerFile, e.toString());
    }
  }

  /** Returns true if no later poll can change anything. */
  boolean pollKernel() throws IOException {
    if (!isKernelClockSynchronized.getAsBoolean()) {
      return false;
    }
    isAwaitingSync = false;
    // The previous release would take a pong without a wall clock for one from 1970.
    if (!hasMarker && formatLevel.get() == FormatLevel.CURRENT) {
      DurableFiles.writeString(markerFile, "");
      hasMarker = true;
    }
    return hasMarker;
  }
}
