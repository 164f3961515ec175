package io.lineal.protocol;

import static io.lineal.protocol.RecordFormat.NO_EXPIRY;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * What a write does to its record's expiry time.
 *
 * @param millis the time to live for {@code AFTER}, the time since 1970 for {@code AT}, else 0
 * @param condition if it is not met, the expiry time stays, and the rest of the write applies
 */
public record ExpiryChange(Kind kind, long millis, Condition condition) {
  public static final Duration MAX_TIME_TO_LIVE = Duration.ofDays(36_500);
  public static final long MAX_EXPIRY_MILLIS =
      Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  /** A replacement removes the expiry time, and every other write keeps it. */
  public static final ExpiryChange DEFAULT = new ExpiryChange(Kind.DEFAULT, 0, Condition.ALWAYS);

  public static final ExpiryChange KEEP = new ExpiryChange(Kind.KEEP, 0, Condition.ALWAYS);

  /** Removes the expiry time. */
  public static final ExpiryChange NEVER = new ExpiryChange(Kind.NEVER, 0, Condition.ALWAYS);

  /** Is added to the operation code of an encoded write that has an {@link #encode}d change. */
  public static final int OPERATION_FLAG = 0x40;

  private static final int CODE_BITS = 4;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;

  /** The ordinals are part of the wire protocol. */
  public enum Kind {
    DEFAULT,
    KEEP,
    NEVER,
    AFTER,
    AT
  }

  /**
   * When the change applies. No expiry time counts as later than any. The ordinals are part of the
   * wire protocol.
   */
  public enum Condition {
    ALWAYS,
    /** The record has no expiry time. */
    UNSET,
    /** The record has an expiry time. */
    SET,
    /** The new time is later than the record's. */
    LATER,
    /** The new time is earlier than the record's. */
    EARLIER,
    SET_AND_EARLIER;

    private boolean isMet(long currentMillis, long newMillis) {
      return switch (this) {
        case ALWAYS -> true;
        case UNSET -> currentMillis == NO_EXPIRY;
        case SET -> currentMillis != NO_EXPIRY;
        case LATER -> isEarlier(currentMillis, newMillis);
        case EARLIER -> isEarlier(newMillis, currentMillis);
        case SET_AND_EARLIER -> currentMillis != NO_EXPIRY && isEarlier(newMillis, currentMillis);
      };
    }

    private static boolean isEarlier(long firstMillis, long secondMillis) {
      return firstMillis != NO_EXPIRY && (secondMillis == NO_EXPIRY || firstMillis < secondMillis);
    }
  }

  public ExpiryChange {
    switch (kind) {
      case AFTER ->
          Limits.checkRange(
              "the time to live in milliseconds", millis, 1, MAX_TIME_TO_LIVE.toMillis());
      case AT ->
          Limits.checkRange(
              "the expiry time in milliseconds since 1970", millis, 1, MAX_EXPIRY_MILLIS);
      case DEFAULT, KEEP, NEVER -> Limits.checkRange("millis of expiry kind " + kind, millis, 0, 0);
    }
  }

  /** Expires the record {@code timeToLive} after its master has ordered the write. */
  public static ExpiryChange after(Duration timeToLive) {
    return new ExpiryChange(
        Kind.AFTER, TimeUnit.MILLISECONDS.convert(timeToLive), Condition.ALWAYS);
  }

  /** Expires the record at {@code time}, or at once if that has passed. */
  public static ExpiryChange at(Instant time) {
    long epochMillis = TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, time));
    return new ExpiryChange(Kind.AT, epochMillis, Condition.ALWAYS);
  }

  public ExpiryChange onlyIf(Condition newCondition) {
    return new ExpiryChange(kind, millis, newCondition);
  }

  public boolean isDefault() {
    return kind == Kind.DEFAULT;
  }

  public boolean setsTime() {
    return kind == Kind.AFTER || kind == Kind.AT;
  }

  /** Throws {@link IllegalArgumentException} if {@code operation} cannot have this change. */
  public void checkOperation(Operation operation) {
    if (!isDefault() && (operation == Operation.DELETE || operation == Operation.MOVE)) {
      throw new IllegalArgumentException(
          "operation " + operation + " cannot change the expiry time");
    }
  }

  /** Returns true if this sets an expiry time, even to {@code currentMillis}, or removes one. */
  public boolean hasEffect(long currentMillis, long nowMillis) {
    boolean isChange = setsTime() || (kind == Kind.NEVER && currentMillis != NO_EXPIRY);
    return isChange && condition.isMet(currentMillis, computeRequestedMillis(nowMillis));
  }

  /**
   * Returns the expiry time after {@code operation}, of a record that has {@code currentMillis}.
   */
  public long computeExpiryMillis(Operation operation, long currentMillis, long nowMillis) {
    if (operation == Operation.DELETE || (operation == Operation.REPLACE && isDefault())) {
      return NO_EXPIRY;
    }
    return hasEffect(currentMillis, nowMillis) ? computeRequestedMillis(nowMillis) : currentMillis;
  }

  private long computeRequestedMillis(long nowMillis) {
    return kind == Kind.AFTER ? nowMillis + millis : millis;
  }

  /** Returns 256 times {@code millis}, plus 16 times the condition, plus the kind. */
  @SuppressWarnings("EnumOrdinal") // The order of both enums is part of the format.
  public long encode() {
    return (millis << Byte.SIZE) | ((long) condition.ordinal() << CODE_BITS) | kind.ordinal();
  }

  /**
   * Reverses {@link #encode}.
   *
   * @throws IllegalArgumentException if a part of {@code encoding} is out of range
   */
  public static ExpiryChange decode(long encoding) {
    int kindCode = (int) encoding & CODE_MASK;
    int conditionCode = (int) (encoding >> CODE_BITS) & CODE_MASK;
    Limits.checkRange("the expiry kind", kindCode, 0, Kind.values().length - 1);
    Limits.checkRange("the expiry condition", conditionCode, 0, Condition.values().length - 1);
    return new ExpiryChange(
        Kind.values()[kindCode], encoding >> Byte.SIZE, Condition.values()[conditionCode]);
  }
}
