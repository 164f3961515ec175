package io.lineal.client;

import io.netty.channel.IoEventLoop;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The validated values of a {@link ClientBuilder}. */
record ClientSettings(
    List<String> seeds,
    Duration timeout,
    Duration connectTimeout,
    int maxInFlightRequests,
    int maxInFlightBytes,
    @Nullable IoEventLoop eventLoop,
    @Nullable LocalNode localNode,
    ClientSecurity security) {}
