package io.lineal.tools;

import io.lineal.bench.workload.Share;
import io.lineal.cli.Lineal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options of one generator process in a benchmark that several machines run. */
final class ShareOptions {
  @Option(
      names = "--share",
      required = true,
      paramLabel = "I/N",
      converter = ShareConverter.class,
      description = "Runs share I of N: the keys of 1/N of the partitions, and their requests.")
  private Share share;

  @Option(
      names = "--run",
      required = true,
      paramLabel = "NAME",
      description = "A name that all shares use, and that no earlier run on this cluster had.")
  private String runName;

  @Option(
      names = "--result",
      required = true,
      paramLabel = "FILE",
      description = "Where to write this share's result, for 'bench merge'.")
  private Path resultFile;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description =
          "Where to write a line of JSON for each phase and each second, as the run goes.")
  private @Nullable Path timelineFile;

  @Option(
      names = "--load-only",
      description = "Loads and checks the records, and sends no traffic.")
  private boolean loadOnly;

  boolean isLoadOnly() {
    return loadOnly;
  }

  PrintWriter openTimeline() throws IOException {
    return new PrintWriter(
        timelineFile == null ? Writer.nullWriter() : Files.newBufferedWriter(timelineFile));
  }

  Share getShare() {
    return share;
  }

  String getRunName() {
    return runName;
  }

  Path getResultFile() {
    return resultFile;
  }

  static final class ShareConverter implements ITypeConverter<Share> {
    @Override
    public Share convert(String text) throws Exception {
      return Lineal.createConverter(Share::parse).convert(text);
    }
  }
}
