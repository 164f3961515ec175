package io.lineal.queue;

import com.google.common.collect.Maps;
import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Q5: the ID of this node's disk, and the latest that it knows of each other node. A disk with a
 * higher ID supersedes one with a lower. A disk that has never registered has ID 0. Thread-safe.
 */
final class DiskRegistry {
  static final int VERSION = 1;

  private static final Logger LOG = LoggerFactory.getLogger(DiskRegistry.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  static final class SupersededException extends IOException {
    private static final long serialVersionUID = 1;

    SupersededException(String queueNodeId) {
      super(
          "another process has registered its disk as queue node "
              + queueNodeId
              + "; run only one of them");
    }
  }

  private final Path file;
  private final String ownQueueNodeId;
  private final boolean damaged;
  private volatile boolean unreadable;
  private Consumer<Map<String, Long>> listener = _ -> {};
  private volatile Map<String, Long> diskIds = Map.of();

  DiskRegistry(Path directory, String ownQueueNodeId) throws IOException {
    this.ownQueueNodeId = ownQueueNodeId;
    file = directory.resolve("disks");
    damaged = Files.exists(file) && !tryLoad();
  }

  private boolean tryLoad() throws IOException {
    byte[] contents = RecoverableFiles.tryRead(file);
    if (contents == null) {
      unreadable = true;
      return false;
    }
    byte[] body = MetadataEncoding.removeChecksum(contents);
    if (body == null) {
      LOG.warn("{} is damaged; it will be copied from other queue nodes", file);
      return false;
    }
    diskIds = Map.copyOf(MetadataEncoding.decode(VERSION, body, MetadataEncoding::readNumbers));
    return true;
  }

  /** Returns true if the node has forgotten registrations, because its file was damaged. */
  boolean isDamaged() {
    return damaged && !unreadable;
  }

  /** Returns true from a read error until {@link #allowOverwrite}. Registrations fail meanwhile. */
  boolean isUnreadable() {
    return unreadable;
  }

  void allowOverwrite() {
    unreadable = false;
  }

  /** Returns the IDs by queue node ID. The result is the same instance until an ID changes. */
  Map<String, Long> getDiskIds() {
    return diskIds;
  }

  long getOwnId() {
    return getDiskId(ownQueueNodeId);
  }

  long getDiskId(String queueNodeId) {
    return diskIds.getOrDefault(queueNodeId, 0L);
  }

  /** {@code listener} gets each change before {@link #getDiskIds} returns it. */
  synchronized void setListener(Consumer<Map<String, Long>> listener) {
    this.listener = listener;
  }

  /**
   * Gives this node's disk an ID above {@code highestKnownId} and its current one. The random low
   * 32 bits order two disks that replace the same one at the same time.
   */
  synchronized void renewOwnId(long highestKnownId) throws IOException {
    long diskNumber = (Math.max(highestKnownId, getOwnId()) >> Integer.SIZE) + 1;
    long ownId = (diskNumber << Integer.SIZE) | Integer.toUnsignedLong(RANDOM.nextInt());
    saveLaterIds(Map.of(ownQueueNodeId, ownId));
  }

  /** Durably records the disks of other nodes, unless later ones are known. */
  synchronized void registerDisks(Map<String, Long> reportedIds) throws IOException {
    saveLaterIds(Maps.filterKeys(reportedIds, queueNodeId -> !ownQueueNodeId.equals(queueNodeId)));
  }

  private void saveLaterIds(Map<String, Long> reportedIds) throws IOException {
    if (unreadable) {
      throw new IOException(file + " is unreadable");
    }
    Map<String, Long> merged = new HashMap<>(diskIds);
    reportedIds.forEach((queueNodeId, diskId) -> merged.merge(queueNodeId, diskId, Math::max));
    if (!merged.equals(diskIds)) {
      DurableFiles.write(
          file,
          MetadataEncoding.appendChecksum(
              MetadataEncoding.encode(VERSION, merged, MetadataEncoding::writeNumbers)));
      listener.accept(merged);
      diskIds = Map.copyOf(merged);
    }
  }
}
