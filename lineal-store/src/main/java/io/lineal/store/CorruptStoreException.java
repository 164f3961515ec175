package io.lineal.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A replica's files are damaged or missing. Unlike after other I/O errors, such as a full disk,
 * reopening cannot help: the replica must be destroyed and rebuilt from a peer.
 */
public final class CorruptStoreException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptStoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
