package io.lineal.check;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a run.
 *
 * @param duration rounds of faults repeat for at least this long
 * @param backgroundRate background writes per second, over all sites
 * @param recordCount the small records that are loaded before a takeover or a new site
 * @param outputDirectory where a failed run keeps its history and node logs, in a new directory
 * @param previousJarDirectory the previous release, for a scenario that starts on it
 */
public record CheckOptions(
    long seed,
    Duration duration,
    int backgroundRate,
    int recordCount,
    Path outputDirectory,
    @Nullable Path previousJarDirectory,
    Consumer<String> progress) {}
