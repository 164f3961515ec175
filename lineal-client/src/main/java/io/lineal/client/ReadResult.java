package io.lineal.client;

import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Key;
import org.jspecify.annotations.Nullable;

/** One key's result in a multi-read. Exactly one of {@code record} and {@code failure} is null. */
public record ReadResult(
    Key key, @Nullable VersionedRecord record, @Nullable LinealException failure) {
  /** Returns the record, or throws the failure. */
  public VersionedRecord getOrThrow() {
    if (failure != null) {
      throw failure;
    }
    return requireNonNull(record);
  }
}
