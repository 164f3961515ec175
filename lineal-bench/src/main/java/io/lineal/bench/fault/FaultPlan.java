package io.lineal.bench.fault;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What to inject.
 *
 * @param siteName the site that fails, or null for the last one
 * @param duration how long each fault lasts
 */
public record FaultPlan(MeasuredFault fault, @Nullable String siteName, Duration duration) {}
