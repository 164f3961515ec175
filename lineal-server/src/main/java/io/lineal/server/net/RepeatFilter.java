package io.lineal.server.net;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;

/** Accepts each distinct log event once per interval. Thread-safe. */
final class RepeatFilter {
  private static final int MAX_EVENT_COUNT = 1024;

  private final Cache<Object, Boolean> recentEvents;

  RepeatFilter(Duration interval, Ticker ticker) {
    recentEvents =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_EVENT_COUNT)
            .expireAfterWrite(interval)
            .ticker(ticker)
            .build();
  }

  /** Returns false if an event equal to {@code event} was accepted within the interval. */
  boolean acceptEvent(Object event) {
    return recentEvents.asMap().putIfAbsent(event, true) == null;
  }
}
