package io.lineal.bench.verify;

/** A replica stopped serving, or moved to another node, while it was scanned. */
public final class ScanFailedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  ScanFailedException(Throwable cause) {
    super("a replica scan failed: " + cause, cause);
  }
}
