package io.lineal.transfer;

import io.lineal.client.VersionedRecord;
import java.io.IOException;
import java.util.List;

/**
 * Encodes records in a file format, so that the matching {@link RowReader} restores them exactly.
 */
public interface RowFormatter {
  /** Returns the bytes that start a file. */
  byte[] formatHeader() throws IOException;

  /** Returns true if {@code header} starts a file of these fields that has no expiry times. */
  default boolean isHeaderWithoutExpiry(byte[] header) throws IOException {
    return false;
  }

  /** Returns one row, with its line terminator. */
  byte[] formatRecord(VersionedRecord record, List<String> siteNames) throws IOException;
}
