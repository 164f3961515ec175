package io.lineal.alias;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;

/** The reply to a read or a write, with the {@code record} that its {@link Status} describes. */
public record Outcome(Status status, int affectedCount, byte[] record) {
  public static Outcome of(Status status) {
    return new Outcome(status, 0, Bytes.EMPTY);
  }

  long getVersion() {
    return RecordFormat.getVersion(record, 0);
  }
}
