package io.lineal.core.feed;

import io.lineal.core.feed.FeedCursor.Snapshot;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.partition.DisputedMutations;
import io.lineal.protocol.ChangePage.Entry;
import io.lineal.protocol.ChangePage.Kind;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * W3: combines runs of mutations and a scanned page into the entries that follow a position.
 *
 * <p>Mutations keep flowing during a snapshot, for the keys that it has passed. A snapshot that
 * takes longer than the log's retention therefore still ends.
 */
final class PageBuilder {
  private static final int MAX_MUTATION_BYTES = 4 << 20;

  private final long clusterId;
  private final SequenceVector cursor;
  private final List<Change> mutations = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Key, Long> snapshotVersions = new HashMap<>();
  private @Nullable Snapshot snapshot;

  PageBuilder(FeedCursor from) {
    this.clusterId = from.clusterId();
    this.cursor = from.cursor().copy();
    this.snapshot = from.snapshot();
  }

  /** X2: takes the mutations that {@code limit} covers, each after its record's previous one. */
  void mergeMutations(List<ChangeReader> runs, SequenceVector limit) {
    int byteCount = 0;
    int previousCount = -1;
    while (mutations.size() > previousCount) {
      previousCount = mutations.size();
      for (ChangeReader run : runs) {
        while (byteCount < MAX_MUTATION_BYTES && run.hasNext()) {
          Change mutation = run.peek();
          int origin = mutation.getOrigin();
          if (cursor.isReadyFor(mutation) && limit.covers(origin, mutation.getSequence())) {
            cursor.set(origin, mutation.getSequence());
            mutations.add(mutation);
            byteCount += mutation.getLength();
          } else if (!cursor.covers(origin, mutation.getSequence())) {
            break;
          }
          run.next();
        }
      }
    }
  }

  /**
   * Adds the scanned records up to the first one that the merged mutations have not reached. A
   * later page would otherwise deliver older versions of it.
   */
  void addRecords(ScanPage page, Snapshot scanned, long timeMillis) {
    for (ScanPage.Entry entry : page.entries()) {
      byte[] record = entry.record();
      if (!cursor.coversRecord(record)) {
        return;
      }
      entries.add(new Entry(Kind.SNAPSHOT, entry.key(), timeMillis, record));
      snapshotVersions.put(entry.key(), RecordFormat.getVersion(record, 0));
      snapshot = scanned.advanceTo(ScanPosition.after(entry.key()));
    }
    snapshot = page.next() == null ? null : scanned.advanceTo(page.next());
  }

  FeedCursor getPosition() {
    return new FeedCursor(clusterId, cursor, snapshot);
  }

  /** Returns the records, then the mutations that no snapshot, now or later, includes. */
  List<Entry> finishEntries(DisputedMutations disputedUpdates) {
    for (Change mutation : mutations) {
      Key key = mutation.getKey();
      if (isScanned(key) && mutation.getVersion() > snapshotVersions.getOrDefault(key, 0L)) {
        entries.add(createEntry(key, mutation, disputedUpdates));
      }
    }
    return entries;
  }

  private static Entry createEntry(Key key, Change mutation, DisputedMutations disputedUpdates) {
    long timeMillis = mutation.getCommitTimeMillis();
    byte[] record =
        Arrays.copyOfRange(mutation.bytes(), mutation.getRecordOffset(), mutation.getEndOffset());
    if (disputedUpdates.contains(mutation)) {
      return new Entry(Kind.DELTA, key, timeMillis, mutation.getDerivation().createDelta(record));
    }
    return new Entry(
        mutation.getKind() == Change.Kind.DELTA ? Kind.DELTA : Kind.IMAGE, key, timeMillis, record);
  }

  private boolean isScanned(Key key) {
    return snapshot == null || snapshot.next().hasPassed(key);
  }
}
