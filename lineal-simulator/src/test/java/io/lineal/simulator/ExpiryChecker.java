package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static io.lineal.simulator.Version.NEVER;
import static io.lineal.simulator.Violation.require;

import io.lineal.core.format.Change;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Operation;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.WriteRequest;

/**
 * E1 to E5: checks expiry against the true time. That is exact to the millisecond, until a clock
 * has been stepped or suspended.
 */
final class ExpiryChecker {
  private final Environment environment;
  private long stepToleranceMillis;
  private boolean allowsLateExpiry;
  private boolean allowsHidingAtLatest;

  ExpiryChecker(Environment environment) {
    this.environment = environment;
  }

  void setStepTolerance(long millis) {
    stepToleranceMillis = millis;
  }

  /** E4: a replica that cannot tell which clock is wrong expires late, by any time. */
  void allowLateExpiry() {
    allowsLateExpiry = true;
  }

  /** E6: declares a start at which the clocks exceed the deletion limit by over five minutes. */
  void allowHidingAtLatest() {
    allowsHidingAtLatest = true;
  }

  /** E6: checks a {@code LATEST} reply that hides {@code version} without a committed delete. */
  void checkHiddenAtLatest(Version version, long trueMillis) {
    require(
        allowsHidingAtLatest,
        "hidden at LATEST without a delete",
        "%s at %d, although the deletion limit lags by at most five minutes",
        version,
        trueMillis);
    requireExpired("hidden too early at LATEST", version, trueMillis);
  }

  static boolean isDelete(Change mutation, Version previous) {
    return previous.isPresent()
        && !RecordFormat.isPresent(mutation.bytes(), mutation.getRecordOffset());
  }

  /** Returns true if {@code write} must take a version for its expiry change alone. */
  static boolean changesExpiry(WriteRequest write, Version version) {
    return version.isPresent()
        && computeExpiryMillis(write, version, /* nowMillis= */ 0) != version.expiryMillis();
  }

  /** Checks a delete that no client sent. */
  void checkDelete(Change mutation, Version previous) {
    requireExpired("deleted too early", previous, getOrderedMillis(mutation));
    environment.count(Coverage.EXPIRY);
  }

  /** Checks the mutation of a client's write, and returns the expiry time of its version. */
  long checkWrite(WriteRequest write, Change mutation, Version previous) {
    long orderedMillis = getOrderedMillis(mutation);
    requireUnexpired("expired record written", previous, orderedMillis);
    long storedMillis = RecordFormat.getExpiryMillis(mutation.bytes(), mutation.getRecordOffset());
    long actualMillis = storedMillis == RecordFormat.NO_EXPIRY ? NEVER : storedMillis;
    long expectedMillis = computeExpiryMillis(write, previous, orderedMillis);
    long toleranceMillis =
        write.expiry().kind() == ExpiryChange.Kind.AFTER ? getToleranceMillis() : 0;
    require(
        Math.abs(actualMillis - expectedMillis) <= toleranceMillis
            || (allowsLateExpiry
                && toleranceMillis > 0
                && actualMillis > expectedMillis
                && actualMillis != NEVER),
        "wrong expiry time",
        "%s with %s after %s stored %d; expected %d",
        write.operation(),
        write.expiry(),
        previous,
        actualMillis,
        expectedMillis);
    boolean isChanged = previous.expiryMillis() != NEVER && actualMillis != previous.expiryMillis();
    environment.count(Coverage.EXPIRY_CHANGED, isChanged ? 1 : 0);
    return actualMillis;
  }

  void requireExpired(String property, Version version, long trueMillis) {
    require(
        version.expiryMillis() <= trueMillis + getToleranceMillis(),
        property,
        "%s at %d, with a tolerance of %d ms",
        version,
        trueMillis,
        getToleranceMillis());
  }

  void requireUnexpired(String property, Version version, long trueMillis) {
    require(
        allowsLateExpiry || version.expiryMillis() > trueMillis - getToleranceMillis(),
        property,
        "%s at %d, with a tolerance of %d ms",
        version,
        trueMillis,
        getToleranceMillis());
  }

  /** After a suspension, the peers' readings are behind by it and by their time in transit. */
  private long getToleranceMillis() {
    long suspendedNanos = environment.suspendedNanos;
    return stepToleranceMillis
        + (suspendedNanos == 0 ? 0 : (suspendedNanos + SECOND) / MILLISECOND);
  }

  private static long getOrderedMillis(Change mutation) {
    return mutation.getCommitTimeMillis()
        - Configuration.getWallOriginMillis(mutation.getOrigin())
        + Configuration.getWallOriginMillis(0);
  }

  private static long computeExpiryMillis(WriteRequest write, Version previous, long nowMillis) {
    long current = previous.expiryMillis();
    boolean erasesFields =
        write.operation() == Operation.REPLACE || write.operation() == Operation.DELETE;
    long requested =
        switch (write.expiry().kind()) {
          case DEFAULT -> erasesFields ? NEVER : current;
          case KEEP -> current;
          case NEVER -> NEVER;
          case AFTER -> nowMillis + write.expiry().millis();
          case AT -> write.expiry().millis();
        };
    boolean applies =
        switch (write.expiry().condition()) {
          case ALWAYS -> true;
          case UNSET -> current == NEVER;
          case SET -> current != NEVER;
          case LATER -> requested > current;
          case EARLIER -> requested < current;
          case SET_AND_EARLIER -> current != NEVER && requested < current;
        };
    return applies ? requested : current;
  }
}
