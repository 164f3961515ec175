package io.lineal.client;

import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read. Start from a constant and derive with the {@code with} methods.
 *
 * @param level null for {@link #DEFAULT}
 * @param minVersion the lowest acceptable version, or 0
 * @param fieldNames the fields to return, or null for all
 * @param timeout null for the client's default
 * @param borrowed see {@link #withBorrowedRecord}
 */
public record ReadOptions(
    @Nullable ReadLevel level,
    long minVersion,
    @Nullable List<byte[]> fieldNames,
    @Nullable Duration timeout,
    boolean borrowed) {
  /**
   * Names no level, and so reads at {@code LATEST}, with or without a session, unless the operator
   * has set another default.
   */
  public static final ReadOptions DEFAULT = of(null);

  public static final ReadOptions ANY = of(ReadLevel.ANY);
  public static final ReadOptions MONOTONIC = of(ReadLevel.MONOTONIC);
  public static final ReadOptions LATEST = of(ReadLevel.LATEST);

  public ReadOptions {
    Limits.checkRange("minVersion", minVersion, 0, Long.MAX_VALUE);
    if (fieldNames != null) {
      Arguments.checkFieldNames(fieldNames);
    }
    if (timeout != null) {
      Arguments.checkTimeout(timeout);
    }
  }

  public static ReadOptions of(@Nullable ReadLevel level) {
    return new ReadOptions(level, 0, null, null, false);
  }

  public ReadOptions withLevel(ReadLevel newLevel) {
    return newLevel == level
        ? this
        : new ReadOptions(newLevel, minVersion, fieldNames, timeout, borrowed);
  }

  public ReadOptions withMinVersion(long version) {
    return new ReadOptions(level, version, fieldNames, timeout, borrowed);
  }

  public ReadOptions withFields(String... names) {
    return withFields(Arrays.stream(names).map(Arguments::encodeFieldName).toList());
  }

  public ReadOptions withFields(List<byte[]> names) {
    return new ReadOptions(level, minVersion, List.copyOf(names), timeout, borrowed);
  }

  public ReadOptions withTimeout(Duration newTimeout) {
    return new ReadOptions(level, minVersion, fieldNames, newTimeout, borrowed);
  }

  /**
   * Avoids allocating the record's bytes, for callers that run on {@link
   * LinealClient#getIoExecutor} and decode at once. The record is then usable only in callbacks
   * that run as the read completes; later it throws {@link IllegalStateException}.
   */
  public ReadOptions withBorrowedRecord() {
    return new ReadOptions(level, minVersion, fieldNames, timeout, true);
  }
}
