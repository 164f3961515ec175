package io.lineal.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * The progress of the restore into one generation, in the backup's directory. Each pass has a line
 * that names the cluster and the restore point, and then a line for its end.
 */
record RestoreNote(Path file, int generation, long clusterId) {
  private static final String APPLIED_PREFIX = "applied increment ";
  private static final String FINISHED_LINE = "finished";

  void recordStart(RestorePoint point) throws IOException {
    Files.writeString(file, describePass(point) + "\n", CREATE_NEW, SYNC);
    DurableFiles.sync(point.getDirectory().root());
  }

  void recordNextPass(RestorePoint point) throws IOException {
    appendLine(describePass(point));
  }

  void recordApplied(int incrementNumber) throws IOException {
    appendLine(APPLIED_PREFIX + incrementNumber);
  }

  void recordEnd() throws IOException {
    appendLine(FINISHED_LINE);
  }

  /** Returns the last increment that the cluster has in full, or 0. */
  int readAppliedNumber() throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(APPLIED_PREFIX))
        .mapToInt(line -> Integer.parseInt(line.substring(APPLIED_PREFIX.length())))
        .max()
        .orElse(0);
  }

  boolean isPassInterrupted() throws IOException {
    return !Files.readAllLines(file).getLast().startsWith(APPLIED_PREFIX);
  }

  /**
   * Throws if the restore cannot be resumed at {@code point}. A finished one never can, because
   * repeating it would undo the inserts and deletes that clients have made since.
   */
  void checkResumable(RestorePoint point) throws IOException {
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    if (lines.contains(FINISHED_LINE)) {
      throw new IOException(
          "cannot resume: the restore into generation " + generation + " has finished");
    }
    String lastPass =
        lines.reversed().stream()
            .filter(line -> !line.startsWith(APPLIED_PREFIX))
            .findFirst()
            .orElse("none");
    if (!lastPass.startsWith(describeCluster())
        || (isPassInterrupted() && !lastPass.equals(describePass(point)))) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot resume (%s); the restore into generation %d that was started is: %s",
              describePass(point),
              generation,
              lastPass));
    }
  }

  private String describePass(RestorePoint point) {
    return describeCluster() + ", restored to " + point.describePoint();
  }

  private String describeCluster() {
    return String.format(Locale.ROOT, "cluster %016x", clusterId);
  }

  private void appendLine(String line) throws IOException {
    Files.writeString(file, line + "\n", APPEND, SYNC);
  }
}
