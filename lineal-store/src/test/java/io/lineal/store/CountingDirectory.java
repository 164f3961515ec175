package io.lineal.store;

import io.lineal.store.disk.StoreDirectory;
import io.lineal.store.disk.StoreFile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Files in memory that never fail, and count their traffic. */
final class CountingDirectory implements StoreDirectory {
  long writtenBytes;
  long readBytes;
  long readCount;

  /** Truncated or deleted. A file system that discards them delays other files' syncs. */
  long freedBytes;

  private final Map<String, MemoryFile> files = new HashMap<>();

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public MemoryFile openFile(String name) {
    return files.computeIfAbsent(name, _ -> new MemoryFile());
  }

  @Override
  public void deleteFile(String name) {
    openFile(name).truncate(0);
    files.remove(name);
  }

  @Override
  public void sync() {}

  final class MemoryFile implements StoreFile {
    private byte[] bytes = {};
    private int fileLength;

    @Override
    public int read(long offset, byte[] target, int length) {
      int count = Math.clamp(fileLength - offset, 0, length);
      System.arraycopy(bytes, (int) Math.min(offset, fileLength), target, 0, count);
      readBytes += count;
      readCount++;
      return count;
    }

    @Override
    public void write(long offset, byte[] source, int length) {
      truncate(Math.max(fileLength, offset + length));
      System.arraycopy(source, 0, bytes, (int) offset, length);
      writtenBytes += length;
    }

    @Override
    public void truncate(long length) {
      freedBytes += Math.max(0, fileLength - length);
      fileLength = (int) length;
      if (bytes.length < fileLength) {
        bytes = Arrays.copyOf(bytes, 2 * Integer.highestOneBit(fileLength - 1));
      }
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
