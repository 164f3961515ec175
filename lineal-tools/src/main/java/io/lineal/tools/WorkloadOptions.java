package io.lineal.tools;

import io.lineal.bench.workload.Workload;
import io.lineal.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that select a benchmark's workload. */
public final class WorkloadOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      description =
          "The workload file. Default: workloads/peak.toml, with the cluster's number of sites.")
  private @Nullable Path workloadFile;

  @Option(names = "--records", paramLabel = "N", description = "Overrides record_count.")
  private @Nullable Integer recordCount;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Overrides duration_seconds.")
  private @Nullable Integer durationSeconds;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Overrides warmup_seconds.")
  private @Nullable Integer warmupSeconds;

  @Option(names = "--seed", paramLabel = "N", description = "Overrides seed.")
  private @Nullable Long seed;

  /** Only the default workload is adapted to {@code siteCount}; a file states its own sites. */
  Workload readWorkload(int siteCount) throws IOException {
    return workloadFile == null ? readWorkload().withSiteCount(siteCount) : readWorkload();
  }

  public Workload readWorkload() throws IOException {
    Workload workload =
        workloadFile == null ? WorkloadFile.readPeak() : WorkloadFile.read(workloadFile);
    if (recordCount != null) {
      checkRange("--records", recordCount, 1, Workload.MAX_RECORD_COUNT);
      workload = workload.withRecordCount(recordCount);
    }
    if (durationSeconds != null) {
      checkRange("--duration", durationSeconds, 1, Workload.MAX_SECONDS);
      workload = workload.withDurationSeconds(durationSeconds);
    }
    if (warmupSeconds != null) {
      checkRange("--warmup", warmupSeconds, 0, Workload.MAX_SECONDS);
      workload = workload.withWarmupSeconds(warmupSeconds);
    }
    return seed == null ? workload : workload.withSeed(seed);
  }

  void checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw createRangeError(option, value, min, max);
    }
  }

  ParameterException createRangeError(String option, Number value, int min, int max) {
    return new ParameterException(
        spec.commandLine(),
        String.format(Locale.ROOT, "%s is %s; expected %d to %d", option, value, min, max));
  }
}
