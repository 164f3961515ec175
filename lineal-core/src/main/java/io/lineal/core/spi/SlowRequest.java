package io.lineal.core.spi;

import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.Map;

/**
 * An answered request that spent at least {@link #THRESHOLD_NANOS} in a replica.
 *
 * @param client see {@link Responder#getClient}
 * @param clientSite differs from the replica's site if the request was forwarded to it
 * @param forwardSite the last site to which the replica forwarded the request, or {@link #NO_SITE}
 * @param waitNanos the parts of {@code totalNanos}; waits of under 1 ms are omitted
 */
public record SlowRequest(
    Request request,
    Object client,
    Status status,
    int clientSite,
    int forwardSite,
    long totalNanos,
    Map<WaitCause, Long> waitNanos) {
  public static final long THRESHOLD_NANOS = Duration.ofMillis(20).toNanos();
  public static final int NO_SITE = -1;
}
