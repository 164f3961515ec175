package io.lineal.queue;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the small files of a queue node that its catch-up can write again. */
final class RecoverableFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RecoverableFiles.class);

  private RecoverableFiles() {}

  /** Returns null after a read error. Wrong permissions throw, since they are no disk fault. */
  static byte @Nullable [] tryRead(Path file) throws AccessDeniedException {
    try {
      return Files.readAllBytes(file);
    } catch (AccessDeniedException e) {
      throw e;
    } catch (IOException e) {
      LOG.warn("Cannot read {}; the catch-up will replace it: {}", file, e.toString());
      return null;
    }
  }
}
