package io.lineal.queue;

import io.lineal.queue.journal.HintFile;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The last journal progress that this node saw on each peer's disk. It is stored, because a peer's
 * rollback often comes with a restart of the whole site. Thread-safe.
 */
final class ObservedProgress implements Closeable {
  private static final int VERSION = 1;

  private record Observation(String queueNodeId, long diskId, long progress) {
    static void write(DataOutput output, Observation observation) throws IOException {
      output.writeUTF(observation.queueNodeId);
      output.writeLong(observation.diskId);
      output.writeLong(observation.progress);
    }

    static Observation read(DataInput input) throws IOException {
      return new Observation(input.readUTF(), input.readLong(), input.readLong());
    }
  }

  private final HintFile file;
  private final DiskRegistry disks;
  private final Map<String, Observation> observations = new HashMap<>();

  ObservedProgress(Path directory, DiskRegistry disks) throws IOException {
    this.disks = disks;
    file = new HintFile(directory.resolve("peer-progress"));
    byte[] stored = file.readValue();
    if (stored != null) {
      MetadataEncoding.decode(
              VERSION, stored, input -> MetadataEncoding.readList(input, Observation::read))
          .forEach(observation -> observations.put(observation.queueNodeId, observation));
    }
  }

  /** Omits a replaced disk, whose progress says nothing about its successor's. */
  synchronized Map<String, Long> getProgressByQueueNodeId() {
    Map<String, Long> progress = new HashMap<>();
    for (Observation observation : observations.values()) {
      if (observation.diskId == disks.getDiskId(observation.queueNodeId)) {
        progress.put(observation.queueNodeId, observation.progress);
      }
    }
    return progress;
  }

  synchronized void recordStatus(String queueNodeId, PeerStatus status) throws IOException {
    Observation observation =
        new Observation(queueNodeId, status.getDiskId(queueNodeId), status.progress());
    if (!observation.equals(observations.put(queueNodeId, observation))) {
      file.writeValue(
          MetadataEncoding.encode(
              VERSION,
              observations.values(),
              (output, values) -> MetadataEncoding.writeList(output, values, Observation::write)));
    }
  }

  synchronized void retainMembers(QueueMembership membership) {
    observations.keySet().removeIf(queueNodeId -> membership.findMember(queueNodeId).isEmpty());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
