package io.lineal.transfer;

import io.lineal.client.LinealClient;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.RestorePhase;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.alias.AliasChange;
import io.lineal.transfer.load.BulkLoad;
import io.lineal.transfer.load.LoadListener;
import io.lineal.transfer.load.RowSource;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Imports a file as one part of a {@link BulkLoad}, which may read it more than once. */
public final class FileLoad implements LoadListener {
  /** Reads the header, if the format has one. */
  public interface ReaderFactory {
    RowReader createReader(InputStream input) throws IOException;
  }

  private static final int CHECKED_ROW_COUNT = 1000;
  private static final String ALIAS_REFUSAL =
      "a bulk load cannot check that aliases are unique; import rows with aliases without --bulk";

  private final LinealClient client;
  private final Path file;
  private final ReaderFactory readerFactory;
  private final LoadPart part;
  private final BulkImporter.Settings settings;
  private final BulkImporter.Listener listener;
  private final List<String> siteNames;
  private final BasicFileAttributes attributes;
  private final RowDecoder firstDecoder;
  private int passCount;
  private long readCount;
  private long storedCount;
  private long skippedCount;
  private long resentCount;

  /** {@code attributes} are those from before the file was read for the input ID of the part. */
  public FileLoad(
      LinealClient client,
      Path file,
      BasicFileAttributes attributes,
      ReaderFactory readerFactory,
      LoadPart part,
      BulkImporter.Settings settings,
      BulkImporter.Listener listener) {
    this.client = client;
    this.file = file;
    this.attributes = attributes;
    this.readerFactory = readerFactory;
    this.part = part;
    this.settings = settings;
    this.listener = listener;
    this.siteNames = client.getSiteNames();
    this.firstDecoder = new RowDecoder(() -> siteNames, settings, listener);
  }

  /** Closes the cluster, loads the rows, and returns once the cluster is open again. */
  public void loadRows() throws IOException, InterruptedException {
    try (InputStream input = Files.newInputStream(file)) {
      // A wrong header, or a file with aliases, must not close the cluster.
      checkNoAliases(readerFactory.createReader(input));
    }
    BulkLoad load = new BulkLoad(client, part, this);
    Optional<String> obstacle = load.tryCloseCluster();
    if (obstacle.isPresent()) {
      throw new IOException(
          "the cluster takes no bulk load, because %s; import without --bulk"
              .formatted(obstacle.get()));
    }
    load.loadRows(this::readRows, RestorePhase.FINISHED);
  }

  private static void checkNoAliases(RowReader reader) throws IOException {
    for (int rowCount = 0; rowCount < CHECKED_ROW_COUNT; rowCount++) {
      Row row;
      try {
        row = reader.readRow();
      } catch (IllegalArgumentException | IOException _) {
        continue; // The load reports it.
      }
      if (row == null) {
        return;
      }
      if (!row.aliases().isEmpty()) {
        throw new IOException("line " + reader.getLineNumber() + ": " + ALIAS_REFUSAL);
      }
    }
  }

  /** Counts only the rows that this run has sent. */
  public BulkImporter.Progress getProgress() {
    return new BulkImporter.Progress(
        storedCount - skippedCount, skippedCount, firstDecoder.getRejectedCount(), 1);
  }

  /** Returns true if this run has read the file, and an earlier one had sent none of its rows. */
  public boolean hasCountedAllRows() {
    return passCount > 0 && storedCount == readCount;
  }

  private void readRows(RowSource.Sink sink) throws IOException {
    checkUnchanged();
    RowDecoder decoder = firstDecoder;
    if (++passCount > 1) {
      decoder = new RowDecoder(() -> siteNames, settings, BulkImporter.Listener.SILENT);
    }
    try (InputStream input = Files.newInputStream(file)) {
      decoder.decodeRows(
          readerFactory.createReader(input),
          (key, fields, expiryTime, masterSite, lineNumber) -> {
            byte[] record = createRecord(fields, expiryTime, masterSite);
            readCount += passCount == 1 ? 1 : 0;
            sink.addRow(key, record, lineNumber);
          });
    }
    checkUnchanged();
  }

  private static byte[] createRecord(byte[] fields, @Nullable Instant expiryTime, int masterSite) {
    if (AliasChange.isIn(fields)) {
      throw new IllegalArgumentException(ALIAS_REFUSAL);
    }
    byte[] record = RecordFormat.createPresent(fields, masterSite);
    RecordFormat.setImported(record, true);
    return expiryTime == null
        ? record
        : RecordFormat.withExpiry(record, ExpiryChange.at(expiryTime).millis());
  }

  /** L3: a row number must mean the same row at every replica. */
  private void checkUnchanged() throws IOException {
    BasicFileAttributes current = Files.readAttributes(file, BasicFileAttributes.class);
    if (current.size() != attributes.size()
        || !current.lastModifiedTime().equals(attributes.lastModifiedTime())) {
      throw new IOException("the file has changed during the load; load into a new cluster");
    }
  }

  @Override
  public void beforeRowSent() {
    listener.beforeRowSent();
  }

  @Override
  public void onRowsStored(int rowCount) {
    if (passCount == 1) {
      storedCount += rowCount;
      listener.onProgress(getProgress());
    } else {
      resentCount += rowCount;
      listener.onWait(
          String.format(
              Locale.ROOT, "%,d rows sent again, for a restarted or new replica", resentCount));
    }
  }

  @Override
  public void onDuplicate(long lineNumber, Key key, boolean isKept, int otherPartIndex) {
    if (passCount == 1) {
      skippedCount++;
      String other = otherPartIndex == part.index() ? "this file" : "part " + (otherPartIndex + 1);
      listener.onSkippedRow(
          lineNumber,
          key,
          isKept
              ? "a later row of " + other + " has this key too, and is skipped"
              : "skipped, because an earlier row of " + other + " has this key");
    }
  }

  @Override
  public void onWait(String description) {
    listener.onWait(description);
  }
}
