package io.lineal.transfer;

import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.WriteRequest;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
    void onRejectedRow(long lineNumber, String cause);

    /** Reports a row that is processed as usual, but that the user should check. */
    void onWarning(long lineNumber, String message);

    void onProgress(Progress progress);

    /**
     * Is called before each write. Returns false to count its row as skipped instead.
     *
     * @throws IOException to stop the import
     */
    default boolean permitsWrite() throws IOException {
      return true;
    }
  }

  private final LinealClient client;
  private final Settings settings;
  private final Listener listener;
  private final WriteWindow window;
  private final Set<String> reportedSiteNames = new HashSet<>();
  private long importedCount;
  private long skippedCount;
  private long rejectedCount;
  private long resumeLine;
  private boolean rowsShareLines;

  public BulkImporter(LinealClient client, Settings settings, Listener listener) {
    this.client = client;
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
      boolean hasMoreRows = true;
      while (hasMoreRows) {
        hasMoreRows = submitNextRow(reader);
      }
    } finally {
      window.awaitAll();
    }
  }

  public Progress getProgress() {
    return new Progress(importedCount, skippedCount, rejectedCount, resumeLine);
  }

  private boolean submitNextRow(RowReader reader) throws IOException {
    try {
      Row row = reader.readRow();
      if (row != null && reader.getLineNumber() >= settings.startLine()) {
        submitRow(row, reader.getLineNumber());
        String warning = reader.findWarning(row);
        if (warning != null) {
          listener.onWarning(reader.getLineNumber(), warning);
        }
      }
      return row != null;
    } catch (IllegalArgumentException e) {
      if (reader.getLineNumber() >= settings.startLine()) {
        rejectRow(reader.getLineNumber(), String.valueOf(e.getMessage()));
      }
      return true;
    }
  }

  private void submitRow(Row row, long lineNumber) throws IOException {
    Key key = row.decodeKey();
    byte[] fields = row.encodeFields();
    int masterSite = selectMasterSite(row.masterSite(), lineNumber);
    Write write =
        Write.replace(fields).withExpiryTime(row.expiryTime()).ifImportable(settings.overwrite());
    if (!listener.permitsWrite()) {
      skippedCount++;
      return;
    }
    window.submit(
        key,
        masterSite == WriteRequest.AUTOMATIC_MASTER ? write : write.withMasterSite(masterSite),
        fields.length,
        lineNumber);
  }

  /** A removed site has no name any more, so any unknown name may be that of a former site. */
  private int selectMasterSite(@Nullable String siteName, long lineNumber) {
    if (siteName == null) {
      return settings.defaultMasterSite();
    }
    List<String> names = client.getSiteNames();
    try {
      int site = SiteNames.findSite(names, siteName);
      if (!settings.unavailableSites().contains(site)) {
        return site;
      }
    } catch (IllegalArgumentException e) {
      if (settings.unavailableSites().stream().allMatch(site -> SiteNames.hasSite(names, site))) {
        throw e;
      }
    }
    if (reportedSiteNames.size() < Limits.MAX_SITE_COUNT && reportedSiteNames.add(siteName)) {
      listener.onWarning(
          lineNumber,
          "site '%s' is drained, or not an active site of the cluster; its rows get the default home site"
              .formatted(siteName));
    }
    return settings.defaultMasterSite();
  }

  private void rejectRow(long lineNumber, String cause) throws IOException {
    listener.onRejectedRow(lineNumber, cause);
    if (++rejectedCount > settings.maxRejectedCount()) {
      throw new IOException("more than " + settings.maxRejectedCount() + " rows are invalid");
    }
  }

  private void countRow(long lineNumber, WriteWindow.Result result) {
    if (result == WriteWindow.Result.APPLIED) {
      importedCount++;
    } else {
      skippedCount++;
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
