package io.lineal.tools;

import io.lineal.bench.fault.FaultPlan;
import io.lineal.bench.fault.MeasuredFault;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench --fault}. */
final class FaultOptions {
  @Option(
      names = "--fault",
      required = true,
      paramLabel = "NAME",
      description = "Injects a fault and measures its cost: ${COMPLETION-CANDIDATES}.")
  private MeasuredFault fault = MeasuredFault.KILL_STORAGE;

  @Option(names = "--fault-site", paramLabel = "SITE", description = "Default: the last site.")
  private @Nullable String siteName;

  @Option(
      names = "--fault-duration",
      paramLabel = "DURATION",
      description = "How long each fault lasts. Default: 10s.")
  private Duration duration = Duration.ofSeconds(10);

  FaultPlan createPlan() {
    return new FaultPlan(fault, siteName, duration);
  }
}
