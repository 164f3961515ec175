package io.lineal.store.log;

import io.lineal.core.format.SlotRange;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.protocol.Key;
import io.lineal.store.disk.StoreDirectory;
import io.lineal.store.disk.StoreFile;
import io.lineal.store.disk.StoreTasks;
import io.lineal.store.disk.WriteQueue;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link RecordLog}: it opens, seals and releases segments, and writes manifests.
 *
 * <p>Only a {@link #commit} changes the durable state: it seals the open segment, syncs it, and
 * then writes a manifest that adds it and drops the retired segments. Whatever replaced the entries
 * of those is by then in a synced segment, so a crash returns the store to its last commit.
 */
public final class LogFiles {
  private static final long MAX_SUBMITTED_BYTES = 2 << 20;

  private final StoreDirectory directory;
  private final SlotRange slots;
  private final StoreTasks tasks;
  private final WriteQueue writes;
  private final ManifestFiles manifestFiles;
  private final ManifestWriter manifestWriter;
  private final Keyring keyring;
  private final SegmentFiles segmentFiles;
  private final LogContents contents;
  private final SegmentTable segments;
  private final SegmentWriter writer;
  private final int segmentBytes;
  private byte @Nullable [] metadata;
  private long revision;
  private long nextOrdinal;
  private long commitNanos;

  LogFiles(
      StoreDirectory directory,
      SlotRange slots,
      int segmentBytes,
      LogContents contents,
      StoreTasks tasks,
      Executor writeThreads,
      Keyring keyring) {
    this.directory = directory;
    this.slots = slots;
    this.segmentBytes = segmentBytes;
    this.contents = contents;
    this.tasks = tasks;
    this.keyring = keyring;
    writes = new WriteQueue(tasks, writeThreads);
    manifestFiles = new ManifestFiles(directory);
    manifestWriter = new ManifestWriter(manifestFiles, writes, keyring);
    segmentFiles = new SegmentFiles(directory, writes);
    writer = new SegmentWriter(writes, new EntryCodec(), segmentBytes);
    segments = contents.segments;
  }

  /** Fills {@code contents} from the files, and returns the keys whose delta is damaged. */
  List<Key> recoverContents() throws IOException {
    LogRecovery recovery = new LogRecovery(directory);
    Manifest manifest = recovery.readManifest(manifestFiles, slots, keyring);
    for (Segment segment : manifest.segments()) {
      segmentFiles.openExisting(segment);
      segments.addSegment(segment);
      segments.markSealed(segment);
      segment.durable = true;
      recovery.readEntries(segment, contents);
      nextOrdinal = segment.ordinal + 1;
    }
    manifest.fieldNames().forEach(contents.fieldNames::addName);
    List<Key> damagedDeltaKeys = recovery.restoreDeltas(contents);
    metadata = manifest.metadata();
    revision = manifest.revision();
    commitNanos = tasks.getNanos();
    // A copy of the manifest may be torn or old. Both are current before any file changes.
    writes.submitSync(manifestFiles::syncLatest);
    writeManifest(() -> {});
    for (String name : recovery.getUnlistedFiles()) {
      writes.submit(() -> directory.deleteFile(name), () -> {});
    }
    return damagedDeltaKeys;
  }

  void startWrites() {
    writer.shareBuffers(tasks.getShared(WriteBuffers.class, WriteBuffers::new));
    writes.start();
  }

  /** Closes the files in the background, after the pending writes. */
  CompletableFuture<?> close() {
    writer.shareBuffers(new WriteBuffers());
    return writes.close(this::closeFiles);
  }

  SegmentWriter getWriter() {
    return writer;
  }

  long getNextOrdinal() {
    return nextOrdinal;
  }

  public byte @Nullable [] getMetadata() {
    return metadata;
  }

  /** Returns false while appends should wait for the disk. */
  public boolean hasRoom() {
    return writer.getSubmittedBytes() < MAX_SUBMITTED_BYTES && !writer.isAboveSharedLimit();
  }

  /** Returns true if appends that could not wait have outrun the disk. */
  public boolean isOverfull() {
    return writer.getSubmittedBytes() > 2 * MAX_SUBMITTED_BYTES + EntryCodec.MAX_BYTES;
  }

  public boolean isStalled() {
    return writes.isStalled() || tasks.isReadStalled();
  }

  /** Makes every earlier append durable. */
  public void commit(Runnable onDurable) {
    Segment open = writer.getSegment();
    if (open != null) {
      writer.seal();
      segments.markSealed(open);
    }
    commitNanos = tasks.getNanos();
    List<Segment> retired = segments.removeRetired();
    if (open == null && retired.isEmpty()) {
      writes.submit(() -> {}, onDurable); // An earlier commit may still be in progress.
      return;
    }
    writeManifest(
        () -> {
          if (open != null) {
            open.durable = true;
          }
          retired.forEach(segment -> segmentFiles.releaseFile(segment, tasks.getNanos()));
          onDurable.run();
        });
  }

  /** Replaces the checkpoint metadata, without committing. */
  public void saveMetadata(byte[] newMetadata, Runnable onDurable) {
    metadata = newMetadata.clone();
    writeManifest(onDurable);
  }

  public long getDiskBytes() {
    Segment open = writer.getSegment();
    return segments.getSealedSegments().stream().mapToLong(Segment::getLength).sum()
        + (open == null ? 0 : open.dataLength)
        + segmentFiles.getSpareBytes();
  }

  /** Returns the size of the files, by the name of their master key. */
  public Map<String, Long> getBytesByMasterKey() {
    Map<String, Long> bytes = new TreeMap<>();
    for (Segment segment : segmentFiles.getStoredSegments()) {
      bytes.merge(
          MasterKey.formatId(segment.getMasterKeyId()), (long) segment.getLength(), Long::sum);
    }
    for (long keyId : manifestWriter.listKeyIds()) {
      bytes.merge(MasterKey.formatId(keyId), (long) StoreFile.BLOCK_BYTES, Long::sum);
    }
    return bytes;
  }

  List<Segment> getSealedSegments() {
    return segments.getSealedSegments();
  }

  int getSegmentBytes() {
    return segmentBytes;
  }

  long getCommitNanos() {
    return commitNanos;
  }

  /** A spare file still has its old entries, so one that is not reused must be deleted. */
  void deleteSpareFiles(long maxAgeNanos) {
    segmentFiles.deleteSpares(tasks.getNanos() - maxAgeNanos);
  }

  boolean hasInactiveKey(Segment segment) {
    return segment.getMasterKeyId() != keyring.getActiveKeyId();
  }

  /** Gives the active master key to the files that the cleaner does not rewrite. */
  void applyActiveKey() {
    Segment open = writer.getSegment();
    if (open != null && hasInactiveKey(open)) {
      commit(() -> {});
    } else if (manifestWriter.isKeyOutdated(segments.getSealedSegments())) {
      writeManifest(() -> {});
    }
    segmentFiles.deleteSparesOfOtherKeys(keyring.getActiveKeyId());
  }

  /** Returns a buffer for an entry of {@code maxLength}, in a new segment if necessary. */
  SegmentWriter.Buffer reserveRoom(int maxLength) {
    Segment segment = writer.getSegment();
    if (segment != null && (writer.isFull(segment, maxLength) || hasInactiveKey(segment))) {
      commit(() -> {});
      segment = null;
    }
    if (segment == null) {
      int salt = ThreadLocalRandom.current().nextInt();
      MasterKey masterKey = keyring.findActiveKey();
      segmentFiles.deleteSparesOfOtherKeys(MasterKey.getIdOf(masterKey));
      segment =
          segmentFiles.createSegment(
              nextOrdinal++, salt, tasks.getWallMillis(), writer.selectDataKey(masterKey));
      segments.addSegment(segment);
    }
    return writer.reserveRoom(segment, maxLength);
  }

  void closeFiles() {
    manifestFiles.close();
    segmentFiles.close();
  }

  private void writeManifest(Runnable onDurable) {
    manifestWriter.submitManifest(
        new Manifest(
            ++revision,
            slots,
            segments.getSealedSegments(),
            contents.fieldNames.getNames(),
            metadata),
        onDurable);
  }
}
