package io.lineal.cluster.wan;

import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A change to the links from site {@code from} to site {@code to}. Null keeps a value. */
public record LinkChange(
    int from,
    int to,
    @Nullable Long delayMicros,
    @Nullable Long bytesPerSecond,
    @Nullable Boolean cut) {

  public static final int ANY_SITE = -1;

  private static final long MAX_DELAY_MICROS = Duration.ofMinutes(1).toNanos() / 1000;

  public LinkChange {
    if (from == to && from != ANY_SITE) {
      throw new IllegalArgumentException("a link needs two different sites");
    }
    if (delayMicros != null && (delayMicros < 0 || delayMicros > MAX_DELAY_MICROS)) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT, "the one-way delay must be from 0 to 60 s, but is %d us", delayMicros));
    }
    if (bytesPerSecond != null && bytesPerSecond < 0) {
      throw new IllegalArgumentException("bytesPerSecond is negative: " + bytesPerSecond);
    }
  }

  static LinkChange fromStatus(LinkStatus link) {
    return new LinkChange(
        link.from(), link.to(), link.delayMicros(), link.bytesPerSecond(), link.cut());
  }

  /** Returns the same change for the opposite direction. */
  public LinkChange reversed() {
    return new LinkChange(to, from, delayMicros, bytesPerSecond, cut);
  }

  boolean matchesLink(int linkFrom, int linkTo) {
    return (from == ANY_SITE || from == linkFrom) && (to == ANY_SITE || to == linkTo);
  }
}
