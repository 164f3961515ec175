package io.lineal.store.disk;

import java.io.IOException;
import java.util.concurrent.Executor;

/** Makes each read a blocking call on one of {@code threads}. */
public record ThreadedReader(Executor threads, Executor owner) implements DiskReader {
  @Override
  public void read(StoreFile file, long offset, int length, Callback callback) {
    threads.execute(
        () -> {
          byte[] bytes = new byte[length];
          int readLength = readOrReturnZero(file, offset, bytes);
          owner.execute(() -> callback.handleResult(bytes, readLength));
        });
  }

  private static int readOrReturnZero(StoreFile file, long offset, byte[] target) {
    try {
      return file.read(offset, target, target.length);
    } catch (IOException _) {
      return 0; // The caller reports unreadable bytes as damage, like those with a wrong checksum.
    }
  }
}
