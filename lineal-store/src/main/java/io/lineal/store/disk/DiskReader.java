package io.lineal.store.disk;

/** Reads files without blocking its owner thread, which runs the callbacks. */
public interface DiskReader {
  /** Reads {@code length} bytes. {@code callback} runs once, and never inside this call. */
  void read(StoreFile file, long offset, int length, Callback callback);

  /** Returns true during a burst of reads, when other work should leave the disk to them. */
  default boolean isInBurst() {
    return false;
  }

  /** Receives the result of one read. It must not throw. */
  @FunctionalInterface
  interface Callback {
    /**
     * Handles the first {@code length} of {@code bytes}, which are valid only during the call.
     * After an I/O error or at the file's end, {@code length} is less than was requested.
     */
    void handleResult(byte[] bytes, int length);
  }
}
