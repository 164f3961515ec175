package io.lineal.backup;

import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import io.lineal.protocol.alias.Aliases;
import io.lineal.transfer.WriteWindow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Writes some records of a {@link RestorePoint} into a running cluster, as new versions. Each write
 * is conditional on the version that was just read, so that a retry cannot undo a client's write.
 * It deletes nothing.
 */
public final class KeyRestore {
  private static final int MAX_PENDING_READ_COUNT = 128;

  private final LinealClient client;
  private final Consumer<Key> onConflict;
  private final Consumer<Key> onAliasTaken;
  private final WriteWindow window;
  private final Queue<PendingRead> pendingReads = new ArrayDeque<>();
  private long submittedCount;
  private long restoredCount;
  private long unchangedCount;
  private long expiredCount;
  private long conflictCount;

  /**
   * The outcomes of the selected records that are present at the point.
   *
   * @param conflictCount those that a client wrote between their read and their write, or of which
   *     another record has an alias
   */
  public record Result(
      String point,
      long restoredCount,
      long unchangedCount,
      long expiredCount,
      long conflictCount) {}

  private record PendingRead(VersionedRecord saved, CompletableFuture<VersionedRecord> current) {}

  public KeyRestore(LinealClient client, Consumer<Key> onConflict, Consumer<Key> onAliasTaken) {
    this.onAliasTaken = onAliasTaken;
    this.client = client;
    this.onConflict = onConflict;
    this.window = new WriteWindow(client, "record", this::handleOutcome);
  }

  /** Writes nothing until the checksums of the files that it needs have been verified. */
  public Result restoreKeys(RestorePoint point, KeySelection selection, Path temporaryDirectory)
      throws IOException {
    point.readSelection(temporaryDirectory, selection, this::startRead);
    awaitReads(0);
    window.awaitAll();
    if (submittedCount + unchangedCount + expiredCount == 0) {
      throw new IOException(
          "the backup has no record with that %s at %s"
              .formatted(selection.isPrefix() ? "prefix" : "key", point.describePoint()));
    }
    return new Result(
        point.describePoint(), restoredCount, unchangedCount, expiredCount, conflictCount);
  }

  private void startRead(VersionedRecord saved) throws IOException {
    if (!saved.isPresent() || Aliases.isEntryKey(saved.getKey())) {
      return;
    }
    Instant expiryTime = saved.getExpiryTime();
    if (expiryTime != null && !expiryTime.isAfter(Instant.now())) {
      expiredCount++;
      return;
    }
    awaitReads(MAX_PENDING_READ_COUNT - 1);
    pendingReads.add(new PendingRead(saved, client.getAsync(saved.getKey(), ReadOptions.LATEST)));
  }

  private void awaitReads(int maxPendingCount) throws IOException {
    while (pendingReads.size() > maxPendingCount) {
      PendingRead read = pendingReads.remove();
      try {
        writeIfDifferent(read.saved(), read.current().join());
      } catch (CompletionException e) {
        throw new IOException(
            "a read failed, perhaps after other records were restored; repeat the command: "
                + LinealException.unwrap(e).getMessage(),
            e);
      }
    }
  }

  private void writeIfDifferent(VersionedRecord saved, VersionedRecord current) throws IOException {
    byte[] fields = saved.encodeFields();
    if (current.isPresent()
        && Objects.equals(current.getExpiryTime(), saved.getExpiryTime())
        && current.getAliases().equals(saved.getAliases())
        && Arrays.equals(current.encodeFields(), fields)) {
      unchangedCount++;
      return;
    }
    Write write =
        Write.replace(fields)
            .withAliases(saved.getAliases())
            .withExpiryTime(saved.getExpiryTime())
            .ifVersion(current.getVersion());
    window.submit(saved.getKey(), write, fields.length, ++submittedCount);
  }

  private void handleOutcome(long position, Key key, WriteWindow.Result result) {
    if (result == WriteWindow.Result.APPLIED) {
      restoredCount++;
    } else {
      conflictCount++;
      (result == WriteWindow.Result.ALIAS_TAKEN ? onAliasTaken : onConflict).accept(key);
    }
  }
}
