package io.lineal.core.spi;

import java.nio.ByteBuffer;

/** A cached record that has not been copied yet. It is valid only during the call that gets it. */
public interface StoredRecord {
  int getLength();

  /** Puts the record at the position of {@code target}, and advances that. */
  void copyTo(ByteBuffer target);

  /** Returns a reused array that starts with the record. */
  byte[] peekBytes();
}
