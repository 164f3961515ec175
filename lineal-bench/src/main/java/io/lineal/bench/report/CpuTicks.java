package io.lineal.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The time of all CPUs of this machine since its start, and the part that its host stole. */
public record CpuTicks(long total, long stolen) {
  /** The later columns are guest time, which the user columns already include. */
  private static final int STEAL_COLUMN = 8;

  public static CpuTicks readCurrent() throws IOException {
    return parseLine(Files.readAllLines(Path.of("/proc/stat")).getFirst());
  }

  static CpuTicks parseLine(String line) {
    String[] columns = line.split("\\s+", -1);
    return new CpuTicks(
        Arrays.stream(columns, 1, STEAL_COLUMN + 1).mapToLong(Long::parseLong).sum(),
        Long.parseLong(columns[STEAL_COLUMN]));
  }

  double computeStolenFraction(CpuTicks earlier) {
    return (double) (stolen - earlier.stolen) / Math.max(1, total - earlier.total);
  }
}
