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
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A chain of increments, numbered from 1, and a note of each restore that was made from it. */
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
