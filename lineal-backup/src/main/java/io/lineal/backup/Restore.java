package io.lineal.backup;

import io.lineal.client.LinealClient;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.core.format.RestorePhase;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.SiteNames;
import io.lineal.transfer.WriteWindow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Inserts the records of a {@link RestorePoint} into an empty cluster of a later generation. They
 * take that generation's versions, so no version of the old cluster means anything in the new one.
 * The cluster refuses every other request until it is opened (W7). Until then, further passes can
 * apply later increments.
 */
public final class Restore {
  private static final byte[] NO_FIELDS = new FieldsBuilder().build();
  private static final int MAX_PENDING_TOMBSTONE_COUNT = 100_000;

  private final LinealClient client;
  private final RestorePoint point;
  private final WriteWindow window;
  private final List<Key> pendingTombstones = new ArrayList<>();
  private boolean isLaterPass;
  private long recordCount;
  private long tombstoneCount;

  /** What one pass has written. */
  public record Result(String point, int generation, long recordCount, long tombstoneCount) {}

  /** {@code onProgress} receives the number of records and tombstones inserted so far. */
  public Restore(LinealClient client, RestorePoint point, LongConsumer onProgress) {
    this.client = client;
    this.point = point;
    this.window = new WriteWindow(client, "record", (position, _) -> onProgress.accept(position));
  }

  /**
   * Writes nothing until the cluster and every checksum have been checked.
   *
   * @param resume true to continue an interrupted pass, or a restore that was kept closed
   * @param keepClosed true if the cluster is to refuse other requests afterwards too
   */
  public Result restoreRecords(Path temporaryDirectory, boolean resume, boolean keepClosed)
      throws IOException, InterruptedException {
    if (keepClosed && point.hasTime()) {
      throw new IllegalArgumentException(
          "--keep-closed excludes --time, which only the last pass can have");
    }
    RestoreAdmin admin = new RestoreAdmin(client.getAdmin());
    int generation = admin.fetchGeneration();
    RestorePhase phase = admin.fetchPhase();
    RestoreNote note =
        new RestoreNote(
            point.getDirectory().getRestoreFile(generation), generation, client.awaitClusterId());
    RestorePoint remainder = resume ? resumeRestore(note, phase) : startRestore(note, phase);
    if (remainder != null && phase == RestorePhase.FINISHED) {
      // It was interrupted after its last write, and clients may have changed records since.
      remainder.readChanges(temporaryDirectory, this::countRecord, (_, _) -> recordCount++);
    } else if (remainder != null) {
      admin.startRestore();
      remainder.readChanges(temporaryDirectory, this::insertRecord, this::updateRecord);
      deleteTombstones();
      window.awaitAll();
    }
    if (keepClosed && phase != RestorePhase.FINISHED) {
      note.recordApplied(point.getIncrementNumber());
    } else {
      admin.finishRestore();
      note.recordEnd();
    }
    return new Result(point.describePoint(), generation, recordCount, tombstoneCount);
  }

  private RestorePoint startRestore(RestoreNote note, RestorePhase phase) throws IOException {
    checkUnused(phase);
    checkGeneration(note.generation());
    point.verifyChecksums();
    note.recordStart(point);
    return point;
  }

  /** Returns the part of the point that the cluster may lack, or null if it has all of it. */
  private @Nullable RestorePoint resumeRestore(RestoreNote note, RestorePhase phase)
      throws IOException, InterruptedException {
    note.checkResumable(point);
    int appliedNumber = note.readAppliedNumber();
    if (point.getIncrementNumber() == appliedNumber && !point.hasTime()) {
      return null;
    }
    if (point.getIncrementNumber() <= appliedNumber) {
      throw new IOException("cannot resume: the cluster already has increment " + appliedNumber);
    }
    isLaterPass = appliedNumber > 0;
    RestorePoint remainder = isLaterPass ? point.skipIncrements(appliedNumber) : point;
    remainder.verifyChecksums();
    if (note.isPassInterrupted()) {
      // A write of the interrupted pass could otherwise commit after a later pass or a client's.
      Thread.sleep(Limits.MAX_TIMEOUT);
    } else if (phase == RestorePhase.FINISHED) {
      throw new IOException("cannot resume: the cluster was opened at increment " + appliedNumber);
    } else {
      note.recordNextPass(point);
    }
    return remainder;
  }

  private void checkUnused(RestorePhase phase) throws IOException {
    if (phase == RestorePhase.STARTED) {
      throw new IOException(
          "a restore into the cluster has not finished; continue it with --resume, or restore into a new cluster");
    }
    checkEmpty();
    if (phase == RestorePhase.FINISHED) {
      throw new IOException("a backup has been restored into the cluster; restore into a new one");
    }
  }

  private void checkGeneration(int generation) throws IOException {
    int usedGeneration =
        Math.max(
            point.getManifest().generation(), point.getDirectory().findLastRestoredGeneration());
    if (generation <= usedGeneration) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the cluster has restore.generation %d, but clients may hold versions up to generation %d; create it with restore.generation=%d",
              generation,
              usedGeneration,
              usedGeneration + 1));
    }
  }

  private void checkEmpty() throws IOException {
    ScanPosition position = ScanPosition.atSlot(0);
    while (position != null) {
      RecordPage page = client.scan(position, 1);
      if (!page.records().isEmpty()) {
        throw new IOException(
            "the cluster has records; restore into a new one, or --resume an interrupted restore");
      }
      position = page.next();
    }
  }

  /** A tombstone is inserted and deleted, so that an import does not revive its key. */
  private void insertRecord(VersionedRecord record) throws IOException {
    byte[] fields = NO_FIELDS;
    if (record.isPresent()) {
      byte[] encoding = RecordFormat.withExpiry(record.getEncoding(), RecordFormat.NO_EXPIRY);
      fields = Arrays.copyOfRange(encoding, RecordFormat.HEADER_BYTES, encoding.length);
    } else {
      pendingTombstones.add(record.getKey());
    }
    countRecord(record);
    // A cluster without records may have tombstones, such as those of a smoke test.
    Write write =
        Write.replace(fields)
            .withExpiryTime(record.getExpiryTime())
            .withMasterSite(selectMasterSite(record));
    window.submit(
        record.getKey(),
        isLaterPass ? write.ifRestoringChanges() : write.ifRestoring(),
        fields.length,
        recordCount + tombstoneCount);
    if (pendingTombstones.size() == MAX_PENDING_TOMBSTONE_COUNT) {
      deleteTombstones();
    }
  }

  private void updateRecord(Key key, FieldChanges changes) throws IOException {
    recordCount++;
    List<byte[]> updates = changes.encodeUpdates();
    for (byte[] update : updates.subList(0, updates.size() - 1)) {
      submitUpdate(key, update);
    }
    if (updates.size() > 1) {
      window.awaitAll(); // The record has room for the last update only after the removals.
    }
    submitUpdate(key, updates.getLast());
  }

  private void submitUpdate(Key key, byte[] update) throws IOException {
    window.submit(
        key,
        Write.update(update).ifRestoringChanges(),
        update.length,
        recordCount + tombstoneCount);
  }

  private void countRecord(VersionedRecord record) {
    if (record.isPresent()) {
      recordCount++;
    } else {
      tombstoneCount++;
    }
  }

  private void deleteTombstones() throws IOException {
    window.awaitAll();
    for (Key key : pendingTombstones) {
      window.submit(key, Write.delete().ifRestoring(), 0, recordCount + tombstoneCount);
    }
    pendingTombstones.clear();
  }

  /** A record keeps its master site if the cluster has a site of that name. */
  private int selectMasterSite(VersionedRecord record) {
    List<String> siteNames = client.getSiteNames();
    int site =
        siteNames.indexOf(
            SiteNames.getName(point.getManifest().siteNames(), record.getMasterSite()));
    if (site >= 0) {
      return site;
    }
    List<Integer> sites = SiteNames.listIds(siteNames);
    return sites.get(record.getMasterSite() % sites.size());
  }
}
