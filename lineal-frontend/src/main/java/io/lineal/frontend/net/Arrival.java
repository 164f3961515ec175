package io.lineal.frontend.net;

/**
 * When a request arrived, on the {@link io.lineal.protocol.DeadlineClock}.
 *
 * @param earliestNanos the request had not reached this host before this time, so its timeout
 *     counts from here
 * @param receivedNanos when the node read the request or, if the node had left input in the socket
 *     before that, since when it had
 */
public record Arrival(long earliestNanos, long receivedNanos) {}
