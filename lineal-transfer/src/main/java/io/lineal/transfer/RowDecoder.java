package io.lineal.transfer;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.alias.Aliases;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a file into keys, fields and master sites, and reports the invalid ones. */
final class RowDecoder {
  /** Receives the valid rows. An {@link IllegalArgumentException} rejects one. */
  interface Handler {
    void handleRow(
        Key key, byte[] fields, @Nullable Instant expiryTime, int masterSite, long lineNumber)
        throws IOException;
  }

  private final Supplier<List<String>> siteNames;
  private final BulkImporter.Settings settings;
  private final BulkImporter.Listener listener;
  private final Set<String> reportedSiteNames = new HashSet<>();
  private long rejectedCount;

  RowDecoder(
      Supplier<List<String>> siteNames,
      BulkImporter.Settings settings,
      BulkImporter.Listener listener) {
    this.siteNames = siteNames;
    this.settings = settings;
    this.listener = listener;
  }

  long getRejectedCount() {
    return rejectedCount;
  }

  void decodeRows(RowReader reader, Handler handler) throws IOException {
    boolean hasMoreRows = true;
    while (hasMoreRows) {
      hasMoreRows = decodeNextRow(reader, handler);
    }
  }

  private boolean decodeNextRow(RowReader reader, Handler handler) throws IOException {
    try {
      Row row = reader.readRow();
      long lineNumber = reader.getLineNumber();
      if (row != null && lineNumber >= settings.startLine()) {
        Key key = row.decodeKey();
        byte[] fields = row.encodeFields();
        Aliases.checkNotReserved(key, fields);
        handler.handleRow(
            key,
            fields,
            row.expiryTime(),
            selectMasterSite(row.masterSite(), lineNumber),
            lineNumber);
        String warning = reader.findWarning(row);
        if (warning != null) {
          listener.onWarning(lineNumber, warning);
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

  /** A removed site has no name any more, so any unknown name may be that of a former site. */
  private int selectMasterSite(@Nullable String siteName, long lineNumber) {
    if (siteName == null) {
      return settings.defaultMasterSite();
    }
    List<String> names = siteNames.get();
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

  void rejectRow(long lineNumber, String cause) throws IOException {
    listener.onRejectedRow(lineNumber, cause);
    if (++rejectedCount > settings.maxRejectedCount()) {
      throw new IOException("more than " + settings.maxRejectedCount() + " rows are invalid");
    }
  }
}
