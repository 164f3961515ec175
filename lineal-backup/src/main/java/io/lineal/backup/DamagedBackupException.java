package io.lineal.backup;

import java.io.IOException;

/**
 * A file or an increment that a restore needs is missing, unreadable, or not the one that was
 * written.
 */
final class DamagedBackupException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedBackupException(String message) {
    super(message);
  }
}
