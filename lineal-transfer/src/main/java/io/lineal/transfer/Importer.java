package io.lineal.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Inserts rows through a window of concurrent writes. Each write is conditional on version 0, so an
 * import neither overwrites a live record nor revives a deleted one, and repeating it is harmless.
 */
public final class Importer {
  /** Enough for 100,000 rows/s at a round trip of 150 ms to the site that orders inserts. */
  private static final int MAX_WINDOW_ROWS = 16_384;

  private static final int MAX_WINDOW_BYTES = 32 << 20;
  private static final int MAX_RETRY_COUNT = 6;
  private static final long FIRST_BACKOFF_MILLIS = 50;

  /**
   * The settings of one import.
   *
   * @param defaultMasterSite the master site of rows that name none
   * @param startLine rows that start before this line are ignored
   * @param maxRejectedCount the import stops once more rows than this are invalid
   */
  public record Settings(int defaultMasterSite, long startLine, long maxRejectedCount) {}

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

    void onProgress(Progress progress);
  }

  private record PendingRow(long lineNumber, int byteCount, CompletableFuture<Boolean> inserted) {}

  private final LinealClient client;
  private final Settings settings;
  private final Listener listener;
  private final Queue<PendingRow> window = new ArrayDeque<>();
  private long windowBytes;
  private long importedCount;
  private long skippedCount;
  private long rejectedCount;
  private long resumeLine;

  public Importer(LinealClient client, Settings settings, Listener listener) {
    this.client = client;
    this.settings = settings;
    this.listener = listener;
    this.resumeLine = settings.startLine();
  }

  /**
   * Imports all rows of {@code reader}.
   *
   * @throws IOException if the import stops early; {@link #getProgress} tells where to resume
   */
  public void importRows(RowReader reader) throws IOException {
    try {
      while (submitNextRow(reader)) {
        while (window.size() >= MAX_WINDOW_ROWS
            || windowBytes >= MAX_WINDOW_BYTES
            || isOldestRowDone()) {
          awaitOldestRow();
        }
      }
    } finally {
      while (!window.isEmpty()) {
        awaitOldestRow();
      }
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
      }
      return row != null;
    } catch (IllegalArgumentException e) {
      if (reader.getLineNumber() >= settings.startLine()) {
        rejectRow(reader.getLineNumber(), String.valueOf(e.getMessage()));
      }
      return true;
    }
  }

  private void submitRow(Row row, long lineNumber) {
    Key key = row.decodeKey();
    byte[] fields = row.encodeFields();
    String siteName = row.masterSite();
    int masterSite =
        siteName == null
            ? settings.defaultMasterSite()
            : Sites.findSite(client.getSiteNames(), siteName);
    Write write = Write.replace(fields).ifVersion(0).withMasterSite(masterSite);
    int byteCount = key.getBytes().length + fields.length;
    window.add(new PendingRow(lineNumber, byteCount, insertRecord(key, write, 0)));
    windowBytes += byteCount;
  }

  private void rejectRow(long lineNumber, String cause) throws IOException {
    listener.onRejectedRow(lineNumber, cause);
    if (++rejectedCount > settings.maxRejectedCount()) {
      throw new IOException("more than " + settings.maxRejectedCount() + " rows are invalid");
    }
  }

  /** The result is false if the key has a version. The condition makes every retry safe. */
  private CompletableFuture<Boolean> insertRecord(Key key, Write write, int retryCount) {
    return client
        .writeAsync(key, write)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure -> {
              if (LinealException.unwrap(failure) instanceof ConditionFailedException) {
                return completedFuture(false);
              }
              if (retryCount == MAX_RETRY_COUNT) {
                return failedFuture(failure);
              }
              return CompletableFuture.runAsync(
                      () -> {}, delayedExecutor(FIRST_BACKOFF_MILLIS << retryCount, MILLISECONDS))
                  .thenCompose(_ -> insertRecord(key, write, retryCount + 1));
            });
  }

  private boolean isOldestRowDone() {
    return !window.isEmpty() && window.element().inserted().isDone();
  }

  private void awaitOldestRow() throws IOException {
    PendingRow row = window.remove();
    windowBytes -= row.byteCount();
    try {
      if (row.inserted().join()) {
        importedCount++;
      } else {
        skippedCount++;
      }
    } catch (CompletionException e) {
      window.clear();
      throw new IOException(
          "line " + row.lineNumber() + ": " + LinealException.unwrap(e).getMessage(), e);
    }
    resumeLine = row.lineNumber() + 1;
    listener.onProgress(getProgress());
  }
}
