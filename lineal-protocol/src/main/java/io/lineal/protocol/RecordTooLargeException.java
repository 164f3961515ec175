package io.lineal.protocol;

import java.util.Locale;

/** The fields exceed {@link Limits#MAX_FIELD_COUNT} or {@link Limits#MAX_RECORD_BYTES}. */
public final class RecordTooLargeException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  RecordTooLargeException(int fieldCount, long payloadBytes) {
    super(
        String.format(
            Locale.ROOT,
            "record has %d fields and %d bytes; the limits are %d fields and %d bytes",
            fieldCount,
            payloadBytes,
            Limits.MAX_FIELD_COUNT,
            Limits.MAX_RECORD_BYTES));
  }
}
