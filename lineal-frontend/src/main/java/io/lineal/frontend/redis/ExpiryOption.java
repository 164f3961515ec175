package io.lineal.frontend.redis;

import io.lineal.protocol.ExpiryChange;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The four forms in which Redis commands state an expiry time. */
enum ExpiryOption {
  EX(TimeUnit.SECONDS, /* absolute= */ false),
  PX(TimeUnit.MILLISECONDS, /* absolute= */ false),
  EXAT(TimeUnit.SECONDS, /* absolute= */ true),
  PXAT(TimeUnit.MILLISECONDS, /* absolute= */ true);

  private final TimeUnit unit;
  private final boolean absolute;

  ExpiryOption(TimeUnit unit, boolean absolute) {
    this.unit = unit;
    this.absolute = absolute;
  }

  static ExpiryOption parseName(String keyword) {
    return Arrays.stream(values())
        .filter(option -> option.name().equals(keyword))
        .findFirst()
        .orElseThrow(() -> Invocation.createSyntaxError("unknown option " + keyword));
  }

  /** A number below 1 at {@code index} makes the record expire at once. */
  ExpiryChange parseTime(Invocation call, int index) {
    long millis = unit.toMillis(call.getInteger(index));
    return absolute || millis < 1
        ? ExpiryChange.at(Instant.ofEpochMilli(Math.max(millis, 1)))
        : ExpiryChange.after(Duration.ofMillis(millis));
  }

  ExpiryChange parsePositive(Invocation call, int index) {
    long number = call.getInteger(index);
    if (number < 1) {
      throw new IllegalArgumentException("invalid expire time " + number + "; expected 1 or more");
    }
    return parseTime(call, index);
  }

  /** Returns {@code time} in this form, rounded to the nearest unit. */
  long formatTime(Instant time, long nowMillis) {
    long millis = Math.max(time.toEpochMilli() - (absolute ? 0 : nowMillis), 0);
    return (millis + unit.toMillis(1) / 2) / unit.toMillis(1);
  }
}
