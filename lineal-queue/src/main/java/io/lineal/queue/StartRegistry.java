package io.lineal.queue;

import io.lineal.files.DurableFiles;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Q5: the latest starts of this node's disk, and the last {@link StartClaim} that it has accepted
 * from each peer. Unlike a new disk ID, a start restarts no ZooKeeper peer. Thread-safe.
 */
final class StartRegistry {
  static final int VERSION = 1;

  private static final Logger LOG = LoggerFactory.getLogger(StartRegistry.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int MAX_OWN_START_COUNT = 64;

  private record Start(String queueNodeId, long diskId, long startId) {
    static void write(DataOutput output, Start start) throws IOException {
      output.writeUTF(start.queueNodeId);
      output.writeLong(start.diskId);
      output.writeLong(start.startId);
    }

    static Start read(DataInput input) throws IOException {
      return new Start(input.readUTF(), input.readLong(), input.readLong());
    }
  }

  private record Contents(List<Long> ownStartIds, List<Start> peerStarts) {
    static void write(DataOutput output, Contents contents) throws IOException {
      MetadataEncoding.writeList(output, contents.ownStartIds, DataOutput::writeLong);
      MetadataEncoding.writeList(output, contents.peerStarts, Start::write);
    }

    static Contents read(DataInput input) throws IOException {
      return new Contents(
          MetadataEncoding.readList(input, DataInput::readLong),
          MetadataEncoding.readList(input, Start::read));
    }
  }

  private final Path file;
  private final String ownQueueNodeId;
  private final DiskRegistry disks;
  private final Map<String, Start> peerStarts = new ConcurrentHashMap<>();
  private volatile List<Long> ownStartIds = List.of();
  private boolean hasAddedOwnStart;
  private boolean damaged;
  private boolean unreadable;

  StartRegistry(Path directory, String ownQueueNodeId, DiskRegistry disks) throws IOException {
    this.ownQueueNodeId = ownQueueNodeId;
    this.disks = disks;
    file = directory.resolve("starts");
    if (Files.exists(file)) {
      loadFile();
    }
  }

  private void loadFile() throws IOException {
    byte[] bytes = RecoverableFiles.tryRead(file);
    byte[] body = bytes == null ? null : MetadataEncoding.removeChecksum(bytes);
    unreadable = bytes == null;
    damaged = !unreadable && body == null;
    if (body != null) {
      Contents contents = MetadataEncoding.decode(VERSION, body, Contents::read);
      ownStartIds = contents.ownStartIds();
      contents.peerStarts().forEach(start -> peerStarts.put(start.queueNodeId(), start));
    }
  }

  /** Returns true if the node has forgotten its starts, because the file was damaged. */
  synchronized boolean isDamaged() {
    return damaged;
  }

  /** Returns true from a read error until {@link #replaceIfLost}. No write happens meanwhile. */
  synchronized boolean isUnreadable() {
    return unreadable;
  }

  /** Writes a damaged or unreadable file again. The disk must have a new ID before it serves. */
  synchronized void replaceIfLost() throws IOException {
    if (damaged || unreadable) {
      saveFile();
      damaged = false;
      unreadable = false;
    }
  }

  /** Returns the claim of this process, whose start the first call records durably. */
  synchronized StartClaim createOwnClaim() throws IOException {
    if (!hasAddedOwnStart) {
      List<Long> startIds = new ArrayList<>(ownStartIds);
      long count = startIds.isEmpty() ? 1 : (startIds.getLast() >> Integer.SIZE) + 1;
      startIds.add((count << Integer.SIZE) | Integer.toUnsignedLong(RANDOM.nextInt()));
      if (startIds.size() > MAX_OWN_START_COUNT) {
        startIds.removeFirst();
      }
      ownStartIds = List.copyOf(startIds);
      saveFile();
      hasAddedOwnStart = true;
    }
    return getOwnClaim();
  }

  private StartClaim getOwnClaim() {
    return new StartClaim(ownQueueNodeId, disks.getOwnId(), ownStartIds);
  }

  /** Returns true if {@code peer} has accepted the start of a clone of this node's disk. */
  boolean isCloneKnownTo(PeerStatus peer) {
    Long startId = peer.startIds().get(ownQueueNodeId);
    return startId != null
        && peer.getDiskId(ownQueueNodeId) == disks.getOwnId()
        && getOwnClaim().divergesFrom(startId);
  }

  /** Records {@code claim}, unless it diverges from the last one of the same disk. */
  synchronized boolean tryAcceptClaim(StartClaim claim) {
    Start known = peerStarts.get(claim.queueNodeId());
    if (known != null
        && (known.diskId() > claim.diskId()
            || (known.diskId() == claim.diskId() && claim.divergesFrom(known.startId())))) {
      return false;
    }
    Start start = new Start(claim.queueNodeId(), claim.diskId(), claim.startIds().getLast());
    if (!start.equals(peerStarts.put(claim.queueNodeId(), start)) && !unreadable) {
      try {
        saveFile();
      } catch (IOException e) {
        // A full disk here must not keep the claimant from serving.
        LOG.warn("Cannot store the start of queue node {}: {}", claim.queueNodeId(), e.toString());
      }
    }
    return true;
  }

  /** Returns the last accepted start of each peer's current disk, by queue node ID. */
  Map<String, Long> getPeerStartIds() {
    Map<String, Long> startIds = new HashMap<>();
    for (Start start : peerStarts.values()) {
      if (start.diskId() == disks.getDiskId(start.queueNodeId())) {
        startIds.put(start.queueNodeId(), start.startId());
      }
    }
    return startIds;
  }

  private void saveFile() throws IOException {
    Contents contents = new Contents(ownStartIds, List.copyOf(peerStarts.values()));
    DurableFiles.write(
        file,
        MetadataEncoding.appendChecksum(
            MetadataEncoding.encode(VERSION, contents, Contents::write)));
  }
}
