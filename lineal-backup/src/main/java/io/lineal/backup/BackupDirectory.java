package io.lineal.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A chain of increments, numbered from 1, and a note of each restore that was made from it. */
record BackupDirectory(Path root) {
  static final String PARTIAL_NAME = "partial";

  static final String FINISHED_LINE = "finished";

  private static final String LOCK_NAME = "backup.lock";
  private static final String RESTORE_PREFIX = "restored-into-generation-";
  private static final Pattern INCREMENT_NAME = Pattern.compile("\\d{6,9}");
  private static final Pattern RESTORE_NAME = Pattern.compile(RESTORE_PREFIX + "\\d{1,4}");

  /** Creates the directory if need be, and excludes other backups until the result is closed. */
  FileChannel acquireLock() throws IOException {
    Files.createDirectories(root);
    FileChannel channel = FileChannel.open(root.resolve(LOCK_NAME), CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another backup is writing to " + root);
    }
    return channel;
  }

  Path getIncrementDirectory(int number) {
    return root.resolve(String.format(Locale.ROOT, "%06d", number));
  }

  int findLastNumber() throws IOException {
    return findMaxNumber(INCREMENT_NAME, "");
  }

  /** Reads every manifest, and checks that each increment is full or continues the one before. */
  List<Increment> readIncrements() throws IOException {
    List<Increment> increments = new ArrayList<>();
    int lastNumber = findLastNumber();
    for (int number = 1; number <= lastNumber; number++) {
      Path directory = getIncrementDirectory(number);
      if (!Files.isDirectory(directory)) {
        throw new IOException(directory + " is missing, and the later increments depend on it");
      }
      Increment increment = Increment.read(directory);
      Manifest manifest = increment.manifest();
      if (!manifest.isFull()
          && (number == 1
              || !manifest.startPosition().equals(increments.getLast().manifest().endPosition()))) {
        throw new IOException(directory + " does not continue the increments before it");
      }
      increments.add(increment);
    }
    return increments;
  }

  /** Returns the highest generation into which this backup has been restored, or 0. */
  int findLastRestoredGeneration() throws IOException {
    return findMaxNumber(RESTORE_NAME, RESTORE_PREFIX);
  }

  void recordRestore(int generation, String description) throws IOException {
    Files.writeString(getRestoreFile(generation), description, CREATE_NEW, SYNC);
  }

  void recordRestoreEnd(int generation) throws IOException {
    Files.writeString(getRestoreFile(generation), FINISHED_LINE + "\n", APPEND, SYNC);
  }

  Path getRestoreFile(int generation) {
    return root.resolve(RESTORE_PREFIX + generation);
  }

  private int findMaxNumber(Pattern pattern, String prefix) throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(pattern.asMatchPredicate())
          .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())))
          .max()
          .orElse(0);
    }
  }
}
