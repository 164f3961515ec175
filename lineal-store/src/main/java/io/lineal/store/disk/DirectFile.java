package io.lineal.store.disk;

import static io.lineal.store.memory.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.lineal.store.disk.Libc.Call;
import io.lineal.store.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** A file that is open with {@code O_DIRECT}. Only its owner may read it. */
final class DirectFile implements StoreFile {
  private static final int AT_FDCWD = -100;
  private static final int O_RDWR = 0x2;
  private static final int O_CREAT = 0x40;
  private static final int O_CLOEXEC = 0x80000;
  private static final int OWNER_READ_WRITE = 0b110_000_000;
  private static final int SECTOR_BYTES = 512;
  private static final int CLOSED = -1;
  private static final Charset PATH_CHARSET =
      Charset.forName(System.getProperty("sun.jnu.encoding"));

  private final Path path;
  private volatile int descriptor;
  private volatile int readAlignment = SECTOR_BYTES;

  DirectFile(Path path) throws IOException {
    this.path = path;
    try (Arena arena = Arena.ofConfined()) {
      byte[] name = (path + "\0").getBytes(PATH_CHARSET);
      long flags = O_RDWR | O_CREAT | O_CLOEXEC | Libc.O_DIRECT;
      long address = arena.allocateFrom(JAVA_BYTE, name).address();
      long result = Libc.invoke(Call.OPENAT, AT_FDCWD, address, flags, OWNER_READ_WRITE);
      descriptor = (int) Libc.checkResult(result, "open, for direct I/O,", path);
    }
  }

  int getDescriptor() {
    return descriptor;
  }

  /** Returns the extent that a direct read of these bytes must cover. */
  AlignedRead alignRead(long offset, int length, long spareAddress, int spareLength) {
    return AlignedRead.create(offset, length, readAlignment, spareAddress, spareLength);
  }

  @Override
  public int read(long offset, byte[] target, int length) throws IOException {
    try (AlignedRead read = alignRead(offset, length, 0, 0)) {
      long result =
          Libc.invoke(Call.PREAD, descriptor, read.address(), read.length(), read.fileOffset());
      if (result == -Libc.EINVAL && read.alignment() < BLOCK_BYTES) {
        readAlignment = BLOCK_BYTES; // The disk has 4 KiB sectors.
        return read(offset, target, length);
      }
      return read.copyResult(Libc.checkResult(result, "read", path), target);
    }
  }

  @Override
  public void write(long offset, byte[] source, int length) throws IOException {
    long address = NativeMemory.allocateAligned(BLOCK_BYTES, length);
    try {
      MemorySegment.copy(source, 0, ALL, JAVA_BYTE, address, length);
      for (long done = 0; done < length; ) {
        long result =
            Libc.invoke(Call.PWRITE, descriptor, address + done, length - done, offset + done);
        done += Libc.checkResult(result, "write", path);
      }
    } finally {
      NativeMemory.free(address);
    }
  }

  @Override
  public void truncate(long length) throws IOException {
    Libc.checkResult(Libc.invoke(Call.FTRUNCATE, descriptor, length, 0, 0), "truncate", path);
  }

  @Override
  public void sync() throws IOException {
    Libc.checkResult(Libc.invoke(Call.FDATASYNC, descriptor, 0, 0, 0), "sync", path);
  }

  @Override
  public synchronized void close() {
    int closedDescriptor = descriptor;
    descriptor = CLOSED;
    Libc.invoke(Call.CLOSE, closedDescriptor, 0, 0, 0);
  }
}
