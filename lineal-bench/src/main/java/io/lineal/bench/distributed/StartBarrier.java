package io.lineal.bench.distributed;

import io.lineal.admin.Polling;
import io.lineal.bench.driver.Connection;
import io.lineal.bench.driver.Driver;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Starts the generators of a run together. Each adds a field to one record of the store under test,
 * and polls that record, so they need neither a port nor synchronized clocks.
 */
final class StartBarrier implements AutoCloseable {
  private static final Duration MAX_START_SKEW = Duration.ofMillis(50);

  private final Driver driver;
  private final String runName;
  private final Key key;
  private final Connection connection;

  StartBarrier(Driver driver, String runName) {
    this.driver = driver;
    this.runName = runName;
    key = Key.of("bench-run:" + runName);
    connection = driver.connect(driver.getInsertSite(key));
  }

  /**
   * Fails if the run's name was used before, because its fields would release the generators too
   * early.
   */
  void requireUnusedName() {
    if (!listAbsentShares().contains(driver.getShare().number())) {
      throw new IllegalStateException(
          "share %s of run '%s' was started before; choose another run name"
              .formatted(driver.getShare(), runName));
    }
  }

  /** Announces this generator, and returns when all have been announced. */
  void awaitAllShares(Duration timeout) throws IOException {
    if (!Polling.waitUntil(timeout, MAX_START_SKEW, this::pollRecord)) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "shares %s of run '%s' were not ready within %d s",
              listAbsentShares(),
              runName,
              timeout.toSeconds()));
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private boolean pollRecord() {
    List<Integer> absentShares = listAbsentShares();
    int number = driver.getShare().number();
    if (absentShares.contains(number)) {
      // The bulk load of another share may fill this log. The next poll repeats a failed write.
      connection
          .writeRecord(key, Write.update(Map.of(getFieldName(number), "ready")))
          .handle((result, failure) -> true)
          .join();
    }
    return absentShares.isEmpty();
  }

  /** Returns every share if the record cannot be read. */
  private List<Integer> listAbsentShares() {
    VersionedRecord record =
        connection
            .readRecords(List.of(key))
            .handle((results, failure) -> results == null ? null : results.getFirst().record())
            .join();
    return IntStream.rangeClosed(1, driver.getShare().count())
        .filter(number -> record == null || record.getBytes(getFieldName(number)) == null)
        .boxed()
        .toList();
  }

  private String getFieldName(int number) {
    return number + "/" + driver.getShare().count();
  }
}
