package io.lineal.queue.journal;

import static io.lineal.queue.journal.SegmentFormat.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes that bypass the page cache: the journal is rarely read, and is flushed at once. */
final class DirectIo {
  private static final Logger LOG = LoggerFactory.getLogger(DirectIo.class);

  private DirectIo() {}

  /** Returns a zeroed buffer that a channel of {@link #openForWriting} takes without copying. */
  static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocateDirect(capacity + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
  }

  /** Opens or creates a file. Some file systems (FUSE, ZFS, tmpfs) refuse 4 KiB direct writes. */
  static FileChannel openForWriting(Path path) throws IOException {
    FileChannel buffered =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (Files.getFileStore(path).getBlockSize() > BLOCK_BYTES) {
        return buffered;
      }
      FileChannel direct = FileChannel.open(path, StandardOpenOption.WRITE, getDirectOption());
      buffered.close();
      return direct;
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
      LOG.debug("Writing {} through the page cache", path, e);
      return buffered;
    }
  }

  /** Naming the class in source causes a compiler warning that cannot be suppressed. */
  private static OpenOption getDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
