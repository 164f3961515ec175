package io.lineal.backup;

import io.lineal.files.DurableFiles;
import io.lineal.files.LockFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A chain of increments, numbered from 1, and a note of each restore that was made from it. A
 * divided backup has no increments itself, but a directory with a chain for each part.
 */
record BackupDirectory(Path root) {
  static final String PARTIAL_NAME = "partial";

  private static final String LOCK_NAME = "backup.lock";
  private static final String RESTORE_PREFIX = "restored-into-generation-";
  private static final Pattern INCREMENT_NAME = Pattern.compile("\\d{6,9}");
  private static final Pattern RESTORE_NAME = Pattern.compile(RESTORE_PREFIX + "\\d{1,4}");

  /** Creates the directory if need be, and excludes other backups until the result is closed. */
  FileChannel acquireLock() throws IOException {
    DurableFiles.createDirectories(root);
    return LockFiles.acquire(root.resolve(LOCK_NAME), "another backup is writing to " + root);
  }

  /** Excludes other restores into {@code generation} until the result is closed. */
  FileChannel acquireRestoreLock(int generation) throws IOException {
    return LockFiles.acquire(
        root.resolve("restore-" + generation + ".lock"),
        "another restore of " + root + " into generation " + generation + " is running");
  }

  Path getIncrementDirectory(int number) {
    return root.resolve(String.format(Locale.ROOT, "%06d", number));
  }

  BackupDirectory getPartDirectory(int index, int count) {
    return new BackupDirectory(root.resolve(BackupPart.formatDirectoryName(index, count)));
  }

  /** Returns the number of parts that the backup is divided into, or 0 if it is not. */
  int findPartCount() throws IOException {
    List<Path> parts = listPartPaths();
    List<Integer> counts =
        parts.stream()
            .map(path -> BackupPart.DIRECTORY_NAME.matcher(path.getFileName().toString()))
            .filter(Matcher::matches)
            .map(name -> Integer.parseInt(name.group(1)))
            .distinct()
            .toList();
    if (counts.size() > 1 || (counts.size() == 1 && findLastNumber() > 0)) {
      throw new IOException(
          "%s holds backups that are divided differently: %s%s"
              .formatted(
                  root,
                  parts.stream().map(Path::getFileName).toList(),
                  findLastNumber() > 0 ? ", and undivided increments" : ""));
    }
    return counts.isEmpty() ? 0 : counts.getFirst();
  }

  /** Throws unless {@code increment} is of the part that this directory is named after. */
  void checkPart(Increment increment) throws IOException {
    BackupPart part = increment.manifest().part();
    if (part == null || !root.endsWith(part.formatDirectoryName())) {
      throw new IOException(
          "%s belongs to %s"
              .formatted(
                  increment.directory(),
                  part == null ? "an undivided backup" : part.formatDirectoryName()));
    }
  }

  /** Throws if {@code increment} is of a part, which lacks the other partitions. */
  void checkUndivided(Increment increment) throws IOException {
    if (increment.manifest().part() != null) {
      throw new IOException(
          root + " is one part of a divided backup; name the directory that has the parts");
    }
  }

  int findLastNumber() throws IOException {
    return Arrays.stream(listNumbers(INCREMENT_NAME, "")).max().orElse(0);
  }

  /** Returns the increments that number {@code lastNumber} depends on, from a full one to it. */
  List<Increment> readChain(int lastNumber) throws IOException {
    List<Increment> chain =
        new ArrayList<>(List.of(Increment.read(getIncrementDirectory(lastNumber))));
    for (int number = lastNumber - 1; !chain.getLast().manifest().isFull(); number--) {
      Increment later = chain.getLast();
      Increment earlier = Increment.read(getIncrementDirectory(number));
      if (!later.manifest().startPosition().equals(earlier.manifest().endPosition())) {
        throw new DamagedBackupException(
            later.directory() + " does not continue the increments before it");
      }
      chain.add(earlier);
    }
    return List.copyOf(chain.reversed());
  }

  /** Leaves out the increments whose manifest is damaged: a later full one does not need them. */
  List<Increment> readIntactManifests() throws IOException {
    List<Increment> increments = new ArrayList<>();
    for (int number : listNumbers(INCREMENT_NAME, "")) {
      try {
        increments.add(Increment.read(getIncrementDirectory(number)));
      } catch (DamagedBackupException _) {
        // readChain reports it if it is needed.
      }
    }
    return increments;
  }

  /** Like {@link #readIntactManifests}, with the increments of every part. */
  List<Increment> readIntactManifestsOfAllParts() throws IOException {
    List<Increment> increments = readIntactManifests();
    for (Path part : listPartPaths()) {
      increments.addAll(new BackupDirectory(part).readIntactManifests());
    }
    return increments;
  }

  private List<Path> listPartPaths() throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .filter(
              path -> BackupPart.DIRECTORY_NAME.matcher(path.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }

  int[] listRestoredGenerations() throws IOException {
    return listNumbers(RESTORE_NAME, RESTORE_PREFIX);
  }

  Path getRestoreFile(int generation) {
    return root.resolve(RESTORE_PREFIX + generation);
  }

  private int[] listNumbers(Pattern pattern, String prefix) throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(pattern.asMatchPredicate())
          .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())))
          .sorted()
          .toArray();
    }
  }
}
