package io.lineal.transfer;

import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.WriteRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inserts rows through a window of concurrent writes. Each write is conditional, so an import
 * neither undoes a client's write nor revives a deleted record that has not been purged.
 */
public final class BulkImporter {
  /**
   * The settings of one import.
   *
   * @param defaultMasterSite the master site of rows that name none, or {@link
   *     WriteRequest#AUTOMATIC_MASTER}
   * @param startLine rows that start before this line are ignored
   * @param maxRejectedCount the import stops once more rows than this are invalid
   * @param overwrite true to replace records that only imports have written
   * @param unavailableSites the sites that are drained, removed or taken over, which an older
   *     export can name
   */
  public record Settings(
      int defaultMasterSite,
      long startLine,
      long maxRejectedCount,
      boolean overwrite,
      List<Integer> unavailableSites) {}

  /**
   * The rows processed so far.
   *
   * @param skippedCount rows whose key exists or was deleted
   * @param resumeLine every row that starts before this line has been processed
   */
  public record Progress(
      long importedCount, long skippedCount, long rejectedCount, long resumeLine) {}

  /** Receives events on the thread that runs the import. */
  public interface Listener {
    Listener SILENT = new Listener() {};

    default void onRejectedRow(long lineNumber, String cause) {}

    /** {@code description} says which row is skipped, and why. */
    default void onSkippedRow(long lineNumber, Key key, String description) {}

    /** Is called repeatedly while a bulk load waits. */
    default void onWait(String description) {}

    /** May block to limit the rate. */
    default void beforeRowSent() {}

    /** Reports a row that is processed as usual, but that the user should check. */
    default void onWarning(long lineNumber, String message) {}

    default void onProgress(Progress progress) {}

    /**
     * Is called before each write. Returns false to count its row as skipped instead.
     *
     * @throws IOException to stop the import
     */
    default boolean permitsWrite() throws IOException {
      return true;
    }
  }

  private final Settings settings;
  private final Listener listener;
  private final WriteWindow window;
  private final RowDecoder decoder;
  private long importedCount;
  private long skippedCount;
  private long resumeLine;
  private boolean rowsShareLines;

  public BulkImporter(LinealClient client, Settings settings, Listener listener) {
    this.decoder = new RowDecoder(client::getSiteNames, settings, listener);
    this.settings = settings;
    this.listener = listener;
    this.window = new WriteWindow(client, "line", this::countRow);
    this.resumeLine = settings.startLine();
  }

  /**
   * Imports all rows of {@code reader}.
   *
   * @throws IOException if the import stops early; {@link #getProgress} tells where to resume
   */
  public void importRows(RowReader reader) throws IOException {
    rowsShareLines = reader.mayShareLines();
    try {
      decoder.decodeRows(reader, this::submitRow);
    } finally {
      window.awaitAll();
    }
  }

  public Progress getProgress() {
    return new Progress(importedCount, skippedCount, decoder.getRejectedCount(), resumeLine);
  }

  private void submitRow(
      Key key, byte[] fields, @Nullable Instant expiryTime, int masterSite, long lineNumber)
      throws IOException {
    Write write =
        Write.replace(fields).withExpiryTime(expiryTime).ifImportable(settings.overwrite());
    if (!listener.permitsWrite()) {
      skippedCount++;
      return;
    }
    listener.beforeRowSent();
    window.submit(
        key,
        masterSite == WriteRequest.AUTOMATIC_MASTER ? write : write.withMasterSite(masterSite),
        fields.length,
        lineNumber);
  }

  private void countRow(long lineNumber, Key key, WriteWindow.Result result) throws IOException {
    if (result == WriteWindow.Result.APPLIED) {
      importedCount++;
    } else if (result == WriteWindow.Result.ALIAS_TAKEN) {
      decoder.rejectRow(lineNumber, "another record has an alias of this row");
    } else {
      skippedCount++;
      listener.onSkippedRow(lineNumber, key, "skipped, because the key exists or was deleted");
    }
    if (result == WriteWindow.Result.UNKNOWN) {
      listener.onWarning(
          lineNumber,
          "counted as skipped, but its first attempt timed out and may have imported it; the record could not be read to compare it");
    }
    resumeLine = rowsShareLines ? lineNumber : lineNumber + 1;
    listener.onProgress(getProgress());
  }
}
