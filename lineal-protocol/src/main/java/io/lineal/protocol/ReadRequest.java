package io.lineal.protocol;

/**
 * A read of a whole record.
 *
 * @param minVersion R3: the lowest acceptable version, or 0
 */
public record ReadRequest(
    long requestId, Key key, long deadlineNanos, ReadLevel level, long minVersion)
    implements Request {
  public ReadRequest withLevel(ReadLevel newLevel) {
    return newLevel == level
        ? this
        : new ReadRequest(requestId, key, deadlineNanos, newLevel, minVersion);
  }
}
