package io.lineal.store.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A replica's files are missing, or so damaged that the keys which they had are not known. The
 * replica must be copied from a peer.
 */
public final class CorruptStoreException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptStoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
