package io.lineal.queue.journal;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small value that is overwritten often, in the page cache. It survives the death of the process;
 * a power loss can leave the one that the kernel last wrote back, and an I/O error none.
 * Thread-safe.
 *
 * <p>The layout is {@code length:4 checksum:4 value}.
 */
public final class HintFile implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(HintFile.class);
  private static final int HEADER_BYTES = 8;

  private final Path path;
  private final RandomAccessFile file;

  public HintFile(Path path) throws IOException {
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "rw");
  }

  /** Returns null if the file is empty, torn or unreadable. */
  public synchronized byte @Nullable [] readValue() {
    try {
      file.seek(0);
      int length = file.readInt();
      if (length <= 0 || length > file.length() - HEADER_BYTES) {
        return null;
      }
      int checksum = file.readInt();
      byte[] value = new byte[length];
      file.readFully(value);
      return checksum == computeChecksum(value) ? value : null;
    } catch (IOException e) {
      LOG.debug("Cannot read {}", path, e);
      return null;
    }
  }

  public synchronized void writeValue(byte[] value) {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + value.length);
    bytes.putInt(value.length).putInt(computeChecksum(value)).put(value);
    try {
      file.seek(0);
      file.write(bytes.array());
    } catch (IOException e) {
      LOG.debug("Cannot write {}", path, e);
    }
  }

  public void syncValue() {
    try {
      file.getFD().sync();
    } catch (IOException e) {
      LOG.debug("Cannot sync {}", path, e);
    }
  }

  private static int computeChecksum(byte[] value) {
    return Hashing.crc32c().hashBytes(value).asInt();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
