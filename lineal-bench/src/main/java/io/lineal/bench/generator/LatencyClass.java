package io.lineal.bench.generator;

import java.util.Locale;

/**
 * The measured delays and their limits. A class with an allowance records only the excess over that
 * WAN delay, so one histogram serves all pairs of sites.
 */
public enum LatencyClass {
  LOCAL_READ("", 5, 25, Double.POSITIVE_INFINITY),
  MULTI_READ("", 10),
  /** A write or a {@code LATEST} read at the master's site. */
  AT_MASTER("", 20, 100, Double.POSITIVE_INFINITY),
  REMOTE_READ("round trip", 25),
  REMOTE_WRITE("round trip", 40),
  DURING_MOVE("two round trips", 50),
  /** From a write's acknowledgement until it is readable at another site. */
  LAG("one way", 100, 1000, 5000),
  /** From a request's scheduled time until the generator sent it. */
  SEND_DELAY("", 5);

  private final String allowance;
  private final double p99LimitMillis;
  private final double p999LimitMillis;
  private final double maxLimitMillis;

  LatencyClass(String allowance, double p99LimitMillis) {
    this(allowance, p99LimitMillis, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
  }

  LatencyClass(
      String allowance, double p99LimitMillis, double p999LimitMillis, double maxLimitMillis) {
    this.allowance = allowance;
    this.p99LimitMillis = p99LimitMillis;
    this.p999LimitMillis = p999LimitMillis;
    this.maxLimitMillis = maxLimitMillis;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the name of the WAN delay that is subtracted, or an empty string. */
  public String getAllowance() {
    return allowance;
  }

  public double getP99LimitMillis() {
    return p99LimitMillis;
  }

  public double getP999LimitMillis() {
    return p999LimitMillis;
  }

  public double getMaxLimitMillis() {
    return maxLimitMillis;
  }
}
