package io.lineal.bench.distributed;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.lineal.admin.Json;
import io.lineal.bench.generator.Tally;
import io.lineal.bench.report.Findings;
import io.lineal.bench.report.Report.GeneratorUse;
import io.lineal.bench.workload.Share;
import io.lineal.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The result file of one generator process.
 *
 * @param rate the operations per second of all shares together
 * @param seconds the tally of each measured second
 */
public record ShareResult(
    int format,
    String runName,
    Share share,
    double rate,
    Workload workload,
    GeneratorUse generator,
    Findings findings,
    List<Tally.Snapshot> seconds) {
  static final int FORMAT = 1;

  public ShareResult {
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          String.format(Locale.ROOT, "format is %d; expected %d", format, FORMAT));
    }
    if (Stream.of(runName, share, workload, generator, findings, seconds)
        .anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("a member is missing");
    }
  }

  public static ShareResult read(Path file) throws IOException {
    try {
      return Json.parse(Files.readAllBytes(file), ShareResult.class);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not a result file: " + e.getOriginalMessage(), e);
    }
  }

  public void write(Path file) throws IOException {
    Files.writeString(file, Json.format(this));
  }
}
