package io.lineal.backup;

import io.lineal.client.LinealClient;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.RestorePhase;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.alias.Aliases;
import io.lineal.transfer.WriteWindow;
import io.lineal.transfer.load.BulkLoad;
import io.lineal.transfer.load.LoadListener;
import io.lineal.transfer.load.RowSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Writes the records and changes of a {@link RestorePoint} into a cluster that is closed (W7). */
final class RestorePass implements LoadListener {
  private final LinealClient client;
  private final Consumer<String> onWait;
  private final RestorePoint point;
  private final LongConsumer onProgress;
  private final WriteWindow window;
  private final boolean isClusterEmpty;

  /** Indexed by the site IDs of the old cluster. */
  private final List<Integer> masterSites;

  private long recordCount;
  private long tombstoneCount;
  private long aliasEntryCount;
  private long storedCount;

  /** Unless {@code isClusterEmpty} is true, the pass replaces records that differ from its own. */
  RestorePass(
      LinealClient client,
      RestorePoint point,
      boolean isClusterEmpty,
      Set<Integer> inactiveSites,
      LongConsumer onProgress,
      Consumer<String> onWait) {
    this.client = client;
    this.onWait = onWait;
    this.point = point;
    this.isClusterEmpty = isClusterEmpty;
    this.onProgress = onProgress;
    this.masterSites = mapMasterSites(point.listSiteNames(), client.getSiteNames(), inactiveSites);
    this.window = new WriteWindow(client, "record", this::handleOutcome);
  }

  void writeRecords(Path temporaryDirectory) throws IOException {
    point.readChanges(temporaryDirectory, this::insertRecord, this::updateRecord);
    window.awaitAll();
  }

  /** Like {@link #writeRecords}, as a bulk load into a cluster that was never written. */
  void loadRecords(Path temporaryDirectory, int partIndex, int partCount)
      throws IOException, InterruptedException {
    String input =
        List.of(point.describePoint(), point.computePositionDigest(), masterSites).toString();
    LoadPart part = new LoadPart(partIndex, partCount, BulkLoad.computeId(input), /* inputId= */ 0);
    new BulkLoad(client, part, this)
        .loadRows(sink -> readRows(temporaryDirectory, part, sink), RestorePhase.STARTED);
  }

  private void readRows(Path temporaryDirectory, LoadPart part, RowSource.Sink sink)
      throws IOException {
    recordCount = 0;
    tombstoneCount = 0;
    aliasEntryCount = 0;
    point.readPart(
        temporaryDirectory,
        part,
        record -> {
          countRecord(record);
          int masterSite = masterSites.get(record.getMasterSite());
          byte[] row =
              record.isPresent()
                  ? record.getEncoding().clone()
                  : RecordFormat.createHeader(0, masterSite);
          RecordFormat.setState(row, 0, masterSite, record.isPresent());
          RecordFormat.setImported(row, false);
          sink.addRow(record.getKey(), row, recordCount + tombstoneCount + aliasEntryCount);
        });
  }

  @Override
  public void onRowsStored(int rowCount) {
    storedCount += rowCount;
    onProgress.accept(storedCount);
  }

  @Override
  public void onWait(String description) {
    onWait.accept(description);
  }

  long getRecordCount() {
    return recordCount;
  }

  long getTombstoneCount() {
    return tombstoneCount;
  }

  private void handleOutcome(long position, Key key, WriteWindow.Result result) throws IOException {
    if (result == WriteWindow.Result.CONDITION_FAILED) {
      throw new IOException(
          "record "
              + position
              + " exists already, so another restore is writing to the cluster; restore into a new one");
    }
    onProgress.accept(position);
  }

  /** A tombstone is restored too, so that an import does not revive its key. */
  private void insertRecord(VersionedRecord record) throws IOException {
    countRecord(record);
    if (!record.isPresent()) {
      submitWrite(record.getKey(), Write.delete().ifRestoringChanges(), 0, record.getMasterSite());
      return;
    }
    byte[] fields = copyFields(record);
    // A cluster without records may have tombstones, such as those of a smoke test.
    Write write = Write.replace(fields).withExpiryTime(record.getExpiryTime());
    submitWrite(
        record.getKey(),
        isClusterEmpty ? write.ifRestoring() : write.ifRestoringChanges(),
        fields.length,
        record.getMasterSite());
  }

  /**
   * Returns the fields and the aliases of a present record, as {@link Write#replace(byte[])} takes
   * them.
   */
  private static byte[] copyFields(VersionedRecord record) {
    byte[] encoding = RecordFormat.withExpiry(record.getEncoding(), RecordFormat.NO_EXPIRY);
    return Arrays.copyOfRange(encoding, RecordFormat.HEADER_BYTES, encoding.length);
  }

  private void updateRecord(Key key, FieldChanges changes) throws IOException {
    recordCount++;
    List<byte[]> updates = changes.encodeUpdates();
    for (byte[] update : updates.subList(0, updates.size() - 1)) {
      submitUpdate(key, update, changes);
    }
    if (updates.size() > 1) {
      window.awaitAll(); // The record has room for the last update only after the removals.
    }
    submitUpdate(key, updates.getLast(), changes);
  }

  private void submitUpdate(Key key, byte[] update, FieldChanges changes) throws IOException {
    Write write = Write.update(update).withExpiryTime(changes.getExpiryTime());
    submitWrite(key, write.ifRestoringChanges(), update.length, changes.getMasterSite());
  }

  /** Every write names its master, or repeated ones would move the record to the client's site. */
  private void submitWrite(Key key, Write write, int fieldBytes, int oldMasterSite)
      throws IOException {
    window.submit(
        key,
        write.withMasterSite(masterSites.get(oldMasterSite)),
        fieldBytes,
        recordCount + tombstoneCount + aliasEntryCount);
  }

  private void countRecord(VersionedRecord record) {
    if (Aliases.isEntryKey(record.getKey())) {
      aliasEntryCount++;
    } else if (record.isPresent()) {
      recordCount++;
    } else {
      tombstoneCount++;
    }
  }

  /** A record keeps its master site if the cluster has an active site of that name. */
  static List<Integer> mapMasterSites(
      List<String> oldNames, List<String> newNames, Set<Integer> inactiveSites) {
    List<Integer> sites =
        SiteNames.listIds(newNames).stream().filter(site -> !inactiveSites.contains(site)).toList();
    return IntStream.range(0, oldNames.size())
        .mapToObj(
            oldSite -> {
              int site = newNames.indexOf(SiteNames.getName(oldNames, oldSite));
              return sites.contains(site) ? site : sites.get(oldSite % sites.size());
            })
        .toList();
  }
}
