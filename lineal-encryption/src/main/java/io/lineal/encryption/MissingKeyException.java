package io.lineal.encryption;

import java.io.IOException;

/** Data needs a master key that the process does not have. The data is not damaged. */
public final class MissingKeyException extends IOException {
  private static final long serialVersionUID = 1;

  MissingKeyException(String message) {
    super(message);
  }
}
