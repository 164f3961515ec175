package io.lineal.client;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/** The validated values of a {@link ClientBuilder}. */
record ClientSettings(
    List<InetSocketAddress> seeds,
    Duration timeout,
    Duration connectTimeout,
    int maxInFlightRequests,
    int maxInFlightBytes) {}
