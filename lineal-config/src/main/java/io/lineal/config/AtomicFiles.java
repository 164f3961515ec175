package io.lineal.config;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Replaces small files so that a reader or a crash finds the old content or the new. */
public final class AtomicFiles {
  private AtomicFiles() {}

  public static void writeString(Path file, String content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, content, CREATE, TRUNCATE_EXISTING, SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
