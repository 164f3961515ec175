package io.lineal.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Exclusive locks that end when their channel is closed, or their process ends. */
public final class LockFiles {
  private LockFiles() {}

  /** Creates and locks {@code file}. Throws with {@code conflictMessage} if it is locked. */
  public static FileChannel acquire(Path file, String conflictMessage) throws IOException {
    FileChannel channel = tryAcquire(file);
    if (channel == null) {
      throw new IOException(conflictMessage);
    }
    return channel;
  }

  /**
   * Locks the user's {@code file} through another file beside it, which is deleted when the result
   * is closed. Throws with {@code conflictMessage} if it is locked.
   */
  public static Closeable acquireBeside(Path file, String conflictMessage) throws IOException {
    Path lockFile = Path.of(file + ".lineal-lock");
    FileChannel channel = acquire(lockFile, conflictMessage);
    if (channel.size() > 0) {
      // Its holder deleted the file after this process had opened it, so it excludes nobody.
      channel.close();
      throw new IOException(conflictMessage);
    }
    return () -> {
      try (channel) {
        Files.deleteIfExists(lockFile);
        channel.write(ByteBuffer.allocate(1));
      }
    };
  }

  /** Like {@link #acquire}, but returns null if {@code file} is locked. */
  public static @Nullable FileChannel tryAcquire(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    boolean isLocked = false;
    try {
      isLocked = channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      // Another channel of this process holds the lock.
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
    return isLocked ? channel : null;
  }
}
