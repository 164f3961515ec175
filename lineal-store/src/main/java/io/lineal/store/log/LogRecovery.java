package io.lineal.store.log;

import io.lineal.core.format.SlotRange;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.store.disk.CorruptStoreException;
import io.lineal.store.disk.StoreDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the manifest and the summaries of a store that is being opened. All methods block. */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  /** Reading across a longer gap takes more of a disk's time than a further read. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  private static final int BATCH_ITEM_COUNT = 64;
  private static final int MAX_READ_BYTES = 192 << 10;

  private final StoreDirectory directory;
  private final Set<String> unlistedFiles = new HashSet<>();
  private final byte[] runBytes = new byte[MAX_READ_BYTES];
  private final Summary summary = new Summary();
  private final EntryCodec codec = new EntryCodec();

  LogRecovery(StoreDirectory directory) throws IOException {
    this.directory = directory;
    for (String name : directory.listFiles()) {
      if (name.endsWith(Segment.FILE_SUFFIX)) {
        unlistedFiles.add(name);
      }
    }
  }

  /** Returns the store's manifest, which is empty for a new store. */
  Manifest readManifest(ManifestFiles files, SlotRange slots, Keyring keyring) throws IOException {
    Manifest manifest = files.open(keyring);
    if (manifest == null) {
      if (!unlistedFiles.isEmpty()) {
        throw new CorruptStoreException("both manifests of " + directory + " are damaged", null);
      }
      return new Manifest(0, slots, List.of(), List.of(), null);
    }
    RecordLog.checkSlots(directory, manifest.slots(), slots);
    for (Segment segment : manifest.segments()) {
      if (!unlistedFiles.remove(Segment.getFileName(segment.fileNumber))) {
        throw new CorruptStoreException(getPath(segment) + " is missing", null);
      }
    }
    return manifest;
  }

  /** Returns the segment files that were being filled, or were spare, when the store stopped. */
  Set<String> getUnlistedFiles() {
    return unlistedFiles;
  }

  /** Adds the entries of {@code segment}, whose file is open, to {@code contents}. */
  void readEntries(Segment segment, LogContents contents) throws IOException {
    byte[] bytes = new byte[segment.summaryLength];
    if (!summary.load(
        segment, bytes, readBytes(segment, segment.getSummaryOffset(), bytes, bytes.length))) {
      LOG.warn("The summary of {} is damaged; its records are read instead", getPath(segment));
      segment.needsCleaning = true;
      byte[] data = new byte[segment.dataLength];
      if (!summary.rebuild(segment, data, readBytes(segment, 0, data, data.length))) {
        throw new CorruptStoreException(
            "the summary and a record of " + getPath(segment) + " are both damaged", null);
      }
    }
    List<Summary.Item> items = new ArrayList<>();
    List<Key> keys = new ArrayList<>();
    for (Summary.Reader reader = summary.createReader(segment); reader.hasNext(); items.clear()) {
      while (items.size() < BATCH_ITEM_COUNT && reader.hasNext()) {
        items.add(reader.next());
      }
      keys.clear();
      items.forEach(item -> keys.add(item.key()));
      contents.deltas.getCells().prefetch(keys);
      keys.clear();
      items.stream().filter(item -> !item.isDelta()).forEach(item -> keys.add(item.key()));
      contents.index.prefetch(keys);
      items.forEach(item -> addItem(item, contents));
    }
  }

  private static void addItem(Summary.Item item, LogContents contents) {
    if (item.isDelta()) {
      contents.recoverDelta(item.key(), item.entry());
    } else {
      contents.recoverEntry(item.key(), item.entry());
      contents.expiries.put(item.key(), item.expiryMillis(), item.entry().getMasterSite());
    }
  }

  /**
   * Reads the bodies of the current deltas. A flush writes them next to each other, so each run of
   * them takes one read. Returns the keys whose delta is damaged.
   */
  List<Key> restoreDeltas(LogContents contents) {
    List<Key> damagedDeltaKeys = new ArrayList<>();
    long[] locations = contents.deltas.listLocations();
    for (int first = 0, end; first < locations.length; first = end) {
      end = findRunEnd(locations, first);
      restoreRun(contents, locations, first, end);
    }
    for (Key key : contents.deltas.listPlaceholderKeys()) {
      if (contents.attachDelta(key)) {
        damagedDeltaKeys.add(key);
      }
    }
    return damagedDeltaKeys;
  }

  private void restoreRun(LogContents contents, long[] locations, int first, int end) {
    Segment segment = contents.segments.getSegment(DeltaTable.getFileNumber(locations[first]));
    int start = DeltaTable.getOffset(locations[first]);
    int runLength = getEndOffset(locations[end - 1]) - start;
    int length = readBytes(segment, start, runBytes, runLength);
    if (length < runLength && end - first > 1) {
      for (int index = first; index < end; index++) {
        restoreRun(contents, locations, index, index + 1); // The bad sector may be another's.
      }
      return;
    }
    List<Key> keys = new ArrayList<>();
    int[] offsets = new int[end - first];
    for (int index = first; index < end; index++) {
      int offset = DeltaTable.getOffset(locations[index]) - start;
      if (codec.tryOpenEntry(runBytes, offset, length, segment, start + offset)
          && EntryCodec.getRecordLength(runBytes, offset) > RecordFormat.HEADER_BYTES) {
        offsets[keys.size()] = offset;
        keys.add(EntryCodec.getKey(runBytes, offset));
      }
    }
    contents.prefetch(keys);
    for (int index = 0; index < keys.size(); index++) {
      if (contents.attachDelta(keys.get(index))) {
        contents.restoreDelta(keys.get(index), runBytes, offsets[index]);
      }
    }
  }

  private static int findRunEnd(long[] locations, int first) {
    int end = first + 1;
    while (end < locations.length
        && DeltaTable.getFileNumber(locations[end]) == DeltaTable.getFileNumber(locations[first])
        && getEndOffset(locations[end]) - DeltaTable.getOffset(locations[first]) < MAX_READ_BYTES
        && DeltaTable.getOffset(locations[end]) - getEndOffset(locations[end - 1])
            < MAX_GAP_BYTES) {
      end++;
    }
    return end;
  }

  private static int getEndOffset(long location) {
    return DeltaTable.getOffset(location) + DeltaTable.getEntryLength(location);
  }

  private static int readBytes(Segment segment, int offset, byte[] target, int length) {
    try {
      return segment.getFile().read(offset, target, length);
    } catch (IOException e) {
      LOG.warn("A segment is unreadable: {}", e.toString());
      return 0;
    }
  }

  private String getPath(Segment segment) {
    return directory + "/" + Segment.getFileName(segment.fileNumber);
  }
}
