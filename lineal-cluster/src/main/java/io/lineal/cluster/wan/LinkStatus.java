package io.lineal.cluster.wan;

/**
 * One direction of the link between two sites.
 *
 * @param delayMicros the one-way delay
 * @param bytesPerSecond the bandwidth cap, or 0 for none
 * @param forwardedBytes the bytes delivered since the proxy started
 */
public record LinkStatus(
    int from, int to, long delayMicros, long bytesPerSecond, boolean cut, long forwardedBytes) {}
