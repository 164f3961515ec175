package io.lineal.backup;

import io.lineal.files.DurableFiles;
import io.lineal.transfer.load.ClusterCursors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The progress of the restore into one generation, in the backup's directory. Each step adds a
 * line, and replaces the file atomically.
 *
 * <pre>
 * cluster ID, restored to POINT, position DIGEST   starts each pass
 * closing at CURSORS                               first pass: the cluster was empty at CURSORS
 * closed | refused                                 first pass: whether it stayed empty until closed
 * loading                                          first pass: it is a bulk load
 * applied increment N, position DIGEST             ends a pass that keeps the cluster closed
 * opening                                          every site has the records of the last pass
 * finished
 * </pre>
 *
 * <p>Releases up to 0.2.0 wrote no digests, and only the lines for passes, increments and the end.
 */
final class RestoreNote {
  private static final String PASS_PREFIX = "cluster ";
  private static final String POSITION_SEPARATOR = ", position ";
  private static final String CLOSING_PREFIX = "closing at ";
  private static final String CLOSED_LINE = "closed";
  private static final String LOADING_LINE = "loading";
  private static final String REFUSED_LINE = "refused";
  private static final String APPLIED_PREFIX = "applied increment ";
  private static final String OPENING_LINE = "opening";
  private static final String FINISHED_LINE = "finished";
  private static final Pattern PASS_LINE = Pattern.compile(PASS_PREFIX + "(\\p{XDigit}{16}),.*");
  private static final Pattern APPLIED_LINE =
      Pattern.compile(APPLIED_PREFIX + "(\\d{1,9})(?:" + POSITION_SEPARATOR + "(\\w+))?");

  private final Path file;
  private final int generation;
  private final long clusterId;
  private List<String> lines;

  /**
   * The last increment that every site has in full.
   *
   * @param positionDigest see {@link Increment#computePositionDigest}; null in an older note
   */
  record AppliedIncrement(int number, @Nullable String positionDigest) {}

  /** The caller holds {@link BackupDirectory#acquireRestoreLock}. */
  RestoreNote(Path file, int generation, long clusterId) throws IOException {
    this.file = file;
    this.generation = generation;
    this.clusterId = clusterId;
    this.lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
  }

  /** Returns the ID of the cluster that the note in {@code file} was written for. */
  static Optional<Long> readClusterId(Path file) throws IOException {
    return findClusterId(Files.readAllLines(file));
  }

  private static Optional<Long> findClusterId(List<String> lines) {
    return findLastMatch(lines, PASS_LINE).map(pass -> Long.parseUnsignedLong(pass.group(1), 16));
  }

  private static Optional<Matcher> findLastMatch(List<String> lines, Pattern pattern) {
    return lines.reversed().stream().map(pattern::matcher).filter(Matcher::matches).findFirst();
  }

  int getGeneration() {
    return generation;
  }

  Path getFile() {
    return file;
  }

  /** Replaces what an attempt that never closed the cluster has written. */
  void recordClosing(RestorePoint point, ClusterCursors emptyCursors) throws IOException {
    writeLines(List.of(describePass(point), CLOSING_PREFIX + emptyCursors.encode()));
  }

  void recordClosed() throws IOException {
    appendLine(CLOSED_LINE);
  }

  void recordLoading() throws IOException {
    appendLine(LOADING_LINE);
  }

  /** Returns true if the current pass is a bulk load. */
  boolean isLoading() {
    return lines.getLast().equals(LOADING_LINE);
  }

  void recordRefusal() throws IOException {
    appendLine(REFUSED_LINE);
  }

  void recordNextPass(RestorePoint point) throws IOException {
    appendLine(describePass(point));
  }

  void recordApplied(RestorePoint point) throws IOException {
    appendLine(APPLIED_PREFIX + point.getIncrementNumber() + describePosition(point));
  }

  void recordOpening() throws IOException {
    appendLine(OPENING_LINE);
  }

  void recordEnd() throws IOException {
    appendLine(FINISHED_LINE);
  }

  /** Returns true if the note is that of a restore into this cluster that has not finished. */
  boolean isUnfinished() {
    return findClusterId(lines).equals(Optional.of(clusterId)) && !lines.contains(FINISHED_LINE);
  }

  /** Returns the cursors to compare with if the closed cluster has not been found empty yet. */
  Optional<ClusterCursors> findEmptyCursors() {
    return lines.stream()
        .filter(line -> line.startsWith(CLOSING_PREFIX) && !lines.contains(CLOSED_LINE))
        .findFirst()
        .map(line -> ClusterCursors.parse(line.substring(CLOSING_PREFIX.length())));
  }

  boolean isRefused() {
    return lines.contains(REFUSED_LINE);
  }

  boolean isOpening() {
    return lines.contains(OPENING_LINE);
  }

  /** Returns true if the release that started the restore opens a cluster without noting that. */
  boolean isFromOlderRelease() {
    return lines.stream().noneMatch(line -> line.startsWith(CLOSING_PREFIX));
  }

  Optional<AppliedIncrement> findAppliedIncrement() {
    return findLastMatch(lines, APPLIED_LINE)
        .map(line -> new AppliedIncrement(Integer.parseInt(line.group(1)), line.group(2)));
  }

  boolean isPassInterrupted() {
    return !lines.getLast().startsWith(APPLIED_PREFIX);
  }

  /**
   * Throws if the restore cannot be resumed at {@code point}. A finished one never can, because
   * repeating it would undo the inserts and deletes that clients have made since.
   */
  void checkResumable(RestorePoint point) throws IOException {
    if (lines.contains(FINISHED_LINE)) {
      throw new IOException(
          "cannot resume: the restore into generation " + generation + " has finished");
    }
    String lastPass = findLastMatch(lines, PASS_LINE).map(Matcher::group).orElse("none");
    boolean isSamePass =
        lastPass.equals(describePass(point))
            || (lastPass + describePosition(point)).equals(describePass(point));
    if (!isUnfinished() || (isPassInterrupted() && !isSamePass)) {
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
    return String.format(
        Locale.ROOT,
        "%s%016x, restored to %s%s",
        PASS_PREFIX,
        clusterId,
        point.describePoint(),
        describePosition(point));
  }

  private static String describePosition(RestorePoint point) {
    return POSITION_SEPARATOR + point.computePositionDigest();
  }

  private void appendLine(String line) throws IOException {
    List<String> extended = new ArrayList<>(lines);
    extended.add(line);
    writeLines(extended);
  }

  private void writeLines(List<String> newLines) throws IOException {
    DurableFiles.writeString(file, String.join("\n", newLines) + "\n");
    lines = newLines;
  }
}
