package io.lineal.backup;

import io.lineal.client.LinealClient;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.SiteNames;
import io.lineal.transfer.WriteWindow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;

/**
 * Inserts the records of a {@link RestorePoint} into an empty cluster of a later generation. They
 * take that generation's versions, so no version of the old cluster means anything in the new one.
 * The cluster refuses every other request until the last record has been inserted (W7).
 */
public final class Restore {
  private static final byte[] NO_FIELDS = new FieldsBuilder().build();
  private static final int MAX_PENDING_TOMBSTONE_COUNT = 100_000;

  private final LinealClient client;
  private final RestorePoint point;
  private final WriteWindow window;
  private final List<Key> pendingTombstones = new ArrayList<>();
  private long recordCount;
  private long tombstoneCount;

  /** What the cluster holds afterwards. */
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
   * @param resume true to continue an interrupted restore of the same point into this cluster
   */
  public Result restoreRecords(Path temporaryDirectory, boolean resume)
      throws IOException, InterruptedException {
    RestoreAdmin admin = new RestoreAdmin(client.getAdmin());
    int generation = admin.fetchGeneration();
    RestoreAdmin.Phase phase = admin.fetchPhase();
    String description =
        String.format(
            Locale.ROOT,
            "cluster %016x, restored to %s",
            client.awaitClusterId(),
            point.describePoint());
    if (resume) {
      checkResumable(generation, description);
    } else {
      checkUnused(phase);
      checkGeneration(generation);
    }
    point.verifyChecksums();
    if (!resume) {
      point.getDirectory().recordRestore(generation, description + "\n");
    }
    if (phase == RestoreAdmin.Phase.FINISHED) {
      // It was interrupted after its last write, and clients may have changed records since.
      point.readRecords(temporaryDirectory, this::countRecord);
    } else {
      admin.startRestore();
      point.readRecords(temporaryDirectory, this::insertRecord);
      deleteTombstones();
      window.awaitAll();
    }
    admin.finishRestore();
    point.getDirectory().recordRestoreEnd(generation);
    return new Result(point.describePoint(), generation, recordCount, tombstoneCount);
  }

  private void checkUnused(RestoreAdmin.Phase phase) throws IOException {
    if (phase == RestoreAdmin.Phase.STARTED) {
      throw new IOException(
          "a restore into the cluster has not finished; continue it with --resume, or restore into a new cluster");
    }
    checkEmpty();
    if (phase == RestoreAdmin.Phase.FINISHED) {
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

  /** Repeating a finished restore would undo the inserts and deletes that clients made since. */
  private void checkResumable(int generation, String description) throws IOException {
    Path file = point.getDirectory().getRestoreFile(generation);
    String started = Files.exists(file) ? Files.readString(file).strip() : "none";
    if (started.endsWith(BackupDirectory.FINISHED_LINE)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot resume: the restore into generation %d has finished",
              generation));
    }
    if (!started.equals(description)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot resume (%s); the restore into generation %d that was started is: %s",
              description,
              generation,
              started));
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
            .ifRestoring()
            .withMasterSite(selectMasterSite(record));
    window.submit(record.getKey(), write, fields.length, recordCount + tombstoneCount);
    if (pendingTombstones.size() == MAX_PENDING_TOMBSTONE_COUNT) {
      deleteTombstones();
    }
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
