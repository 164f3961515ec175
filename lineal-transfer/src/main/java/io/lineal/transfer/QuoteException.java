package io.lineal.transfer;

import java.io.IOException;

/** The quotes of a CSV or TSV file may be part of its values, so reading it cannot continue. */
final class QuoteException extends IOException {
  private static final long serialVersionUID = 1;

  QuoteException(String message) {
    super(message);
  }

  QuoteException(String message, Throwable cause) {
    super(message, cause);
  }
}
