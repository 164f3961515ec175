package io.lineal.core.message;

/**
 * E4: one replica's clocks, as it reports them to its peers.
 *
 * @param wallMillis its wall clock, or {@link #UNKNOWN} while that awaits its time daemon
 * @param trustedMillis its expiry clock, or {@link #UNKNOWN} while that is untrusted
 * @param deletionLimitMillis its deletion limit (E6), or {@link #UNKNOWN}
 */
public record ClockReading(long wallMillis, long trustedMillis, long deletionLimitMillis) {
  public static final long UNKNOWN = 0;
}
