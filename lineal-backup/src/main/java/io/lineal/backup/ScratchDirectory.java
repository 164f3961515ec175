package io.lineal.backup;

import io.lineal.files.LockFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A private directory for temporary files that hold records. It is deleted when it is closed or the
 * process gets a signal. After a crash, the next one in the same parent directory deletes it.
 */
final class ScratchDirectory implements Closeable {
  private static final String NAME_PREFIX = "lineal-restore-";
  private static final String LOCK_NAME = "lock";

  private final Path directory;
  private final FileChannel lock;
  private final Thread shutdownHook = new Thread(this::deleteAtShutdown, "scratch-cleanup");
  private int fileCount;

  ScratchDirectory(Path parentDirectory) throws IOException {
    directory = Files.createTempDirectory(parentDirectory, NAME_PREFIX);
    // The file gets its name only once it is locked, or another process could take it for stale.
    Path lockFile = directory.resolve(LOCK_NAME + ".new");
    lock = LockFiles.acquire(lockFile, lockFile + " is locked");
    Files.move(lockFile, directory.resolve(LOCK_NAME));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try (DirectoryStream<Path> others =
        Files.newDirectoryStream(parentDirectory, NAME_PREFIX + "*")) {
      for (Path other : others) {
        if (!other.equals(directory)) {
          deleteIfStale(other);
        }
      }
    }
  }

  Path createFilePath(String suffix) {
    return directory.resolve(fileCount++ + suffix);
  }

  /** Fails once the directory is deleted, so that no file outlives a shutdown. */
  synchronized OutputStream createFile(Path file) throws IOException {
    return Files.newOutputStream(file);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      deleteOwnDirectory();
    }
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The process is already shutting down.
    }
  }

  private void deleteIfStale(Path other) throws IOException {
    Path lockFile = other.resolve(LOCK_NAME);
    try {
      if (!Files.isSymbolicLink(other)
          && Files.getOwner(other).equals(Files.getOwner(directory))
          && Files.exists(lockFile)) {
        try (FileChannel staleLock = LockFiles.tryAcquire(lockFile)) {
          if (staleLock != null) {
            deleteDirectory(other);
          }
        }
      }
    } catch (NoSuchFileException _) {
      // Its process has just deleted it.
    }
  }

  private void deleteAtShutdown() {
    try {
      deleteOwnDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void deleteOwnDirectory() throws IOException {
    if (Files.exists(directory)) {
      deleteDirectory(directory);
    }
  }

  /** Deletes the lock file last, so that the next process can finish an interrupted deletion. */
  private static void deleteDirectory(Path directory) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, file -> !file.endsWith(LOCK_NAME))) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
    Files.deleteIfExists(directory.resolve(LOCK_NAME));
    Files.deleteIfExists(directory);
  }
}
