package io.lineal.bench.workload;

import static java.util.Objects.requireNonNull;

import io.lineal.config.TomlSection;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Reads and validates workload files. Every error names the file, the line and the cause. */
public final class WorkloadFile {
  private static final double SUM_TOLERANCE = 1e-3;
  private static final double MAX_SIZE_SIGMA = 4;
  private static final int MAX_BURST_FACTOR = 100;
  private static final double MAX_EXPONENT = 1000;
  private static final double MAX_RELOCATIONS_PER_SECOND = 10_000_000;
  private static final Function<String, Double> FRACTION = createNumberParser(1);

  private WorkloadFile() {}

  /** Reads the bundled copy of {@code workloads/peak.toml}. */
  public static Workload readPeak() throws IOException {
    Path copy = Files.createTempFile("lineal-peak", ".toml");
    try (InputStream resource = WorkloadFile.class.getResourceAsStream("/workloads/peak.toml")) {
      Files.copy(requireNonNull(resource), copy, StandardCopyOption.REPLACE_EXISTING);
      return read(copy);
    } finally {
      Files.delete(copy);
    }
  }

  public static Workload read(Path file) {
    TomlSection root =
        TomlSection.read(file)
            .checkKeys(
                "name",
                "seed",
                "record_count",
                "duration_seconds",
                "warmup_seconds",
                "burst",
                "record",
                "keys",
                "sites",
                "operations",
                "sizes");
    Workload.RecordShape shape = readShape(root.getSection("record"));
    int durationSeconds =
        root.findValue("duration_seconds", createIntegerParser(1, Workload.MAX_SECONDS)).orElse(60);
    return new Workload(
        root.findValue("name", String::strip).orElse(String.valueOf(file.getFileName())),
        root.findValue("seed", text -> parseInteger(text, Long.MIN_VALUE, Long.MAX_VALUE))
            .orElse(1L),
        root.getValue("record_count", createIntegerParser(1, Workload.MAX_RECORD_COUNT)),
        durationSeconds,
        root.findValue("warmup_seconds", createIntegerParser(0, Workload.MAX_SECONDS))
            .orElse(Workload.computeDefaultWarmupSeconds(durationSeconds)),
        readBurst(root.getSection("burst")),
        shape,
        readKeys(root.getSection("keys")),
        readSites(root.getSection("sites")),
        readOperations(root.getSection("operations")),
        readSizes(root.getSection("sizes"), shape.fieldCount()));
  }

  /** Returns a parser that refuses anything but an integer from {@code min} to {@code max}. */
  public static Function<String, Integer> createIntegerParser(int min, int max) {
    return text -> (int) parseInteger(text, min, max);
  }

  private static Workload.Burst readBurst(TomlSection section) {
    section.checkKeys("factor", "start_seconds", "duration_seconds");
    Function<String, Integer> secondsParser = createIntegerParser(0, Workload.MAX_SECONDS);
    return new Workload.Burst(
        section.findValue("factor", createIntegerParser(1, MAX_BURST_FACTOR)).orElse(1),
        section.findValue("start_seconds", secondsParser).orElse(0),
        section.findValue("duration_seconds", secondsParser).orElse(0));
  }

  private static Workload.RecordShape readShape(TomlSection section) {
    section.checkKeys("size_bytes", "size_sigma", "field_count", "random_fraction");
    int fieldCount =
        section.findValue("field_count", createIntegerParser(1, Limits.MAX_FIELD_COUNT)).orElse(16);
    int minSize = fieldCount * RecordCodec.MIN_VALUE_BYTES;
    return new Workload.RecordShape(
        section
            .findValue("size_bytes", createIntegerParser(minSize, Limits.MAX_RECORD_BYTES))
            .orElse(Math.max(2048, minSize)),
        section.findValue("size_sigma", createNumberParser(MAX_SIZE_SIGMA)).orElse(0.0),
        fieldCount,
        section.findValue("random_fraction", FRACTION).orElse(0.5));
  }

  private static Workload.Keys readKeys(TomlSection section) {
    section.checkKeys(
        "zipf_exponent", "write_zipf_exponent", "missing_fraction", "hot_set_shift_seconds");
    Function<String, Double> exponentParser = createNumberParser(MAX_EXPONENT);
    double exponent = section.findValue("zipf_exponent", exponentParser).orElse(0.99);
    return new Workload.Keys(
        exponent,
        section.findValue("write_zipf_exponent", exponentParser).orElse(exponent),
        section.findValue("missing_fraction", FRACTION).orElse(0.0),
        section
            .findValue("hot_set_shift_seconds", createNumberParser(Workload.MAX_SECONDS))
            .orElse(0.0));
  }

  private static Workload.Sites readSites(TomlSection section) {
    section.checkKeys(
        "weights", "remote_read_fraction", "remote_write_fraction", "relocations_per_second");
    List<Double> weights =
        section.findValues("weights", FRACTION).orElse(Collections.nCopies(5, 0.2));
    return new Workload.Sites(
        section.createValidated(() -> checkWeights(weights)),
        section.findValue("remote_read_fraction", FRACTION).orElse(0.0),
        section.findValue("remote_write_fraction", FRACTION).orElse(0.0),
        section
            .findValue("relocations_per_second", createNumberParser(MAX_RELOCATIONS_PER_SECOND))
            .orElse(0.0));
  }

  private static List<Double> checkWeights(List<Double> weights) {
    if (weights.size() > Limits.MAX_SITE_COUNT) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "sites.weights has %d entries; expected at most %d",
              weights.size(),
              Limits.MAX_SITE_COUNT));
    }
    checkSum("sites.weights", weights);
    return weights;
  }

  private static Map<OperationType, Double> readOperations(TomlSection section) {
    section.checkKeys(
        Arrays.stream(OperationType.values()).map(OperationType::getKey).toArray(String[]::new));
    Map<OperationType, Double> shares = new EnumMap<>(OperationType.class);
    for (OperationType type : OperationType.values()) {
      shares.put(type, section.findValue(type.getKey(), FRACTION).orElse(0.0));
    }
    return section.createValidated(
        () -> {
          checkSum("the shares of [operations]", shares.values());
          return Collections.unmodifiableMap(shares);
        });
  }

  private static Workload.Sizes readSizes(TomlSection section, int fieldCount) {
    section.checkKeys("update_field_count", "multi_read_key_count");
    return new Workload.Sizes(
        section
            .findValue("update_field_count", createIntegerParser(1, fieldCount))
            .orElse(Math.min(2, fieldCount)),
        section
            .findValue("multi_read_key_count", createIntegerParser(1, Limits.MAX_MULTI_READ_KEYS))
            .orElse(20));
  }

  private static void checkSum(String name, Collection<Double> shares) {
    double sum = shares.stream().mapToDouble(Double::doubleValue).sum();
    if (Math.abs(sum - 1) > SUM_TOLERANCE) {
      throw new IllegalArgumentException("%s sum to %s; expected 1".formatted(name, (float) sum));
    }
  }

  private static Function<String, Double> createNumberParser(double max) {
    return text -> {
      double value = parseDecimal(text).doubleValue();
      if (value < 0 || value > max) {
        throw new IllegalArgumentException(
            String.format(
                Locale.ROOT, "expected a number from 0 to %.0f, but found %s", max, text));
      }
      return value;
    };
  }

  private static long parseInteger(String text, long min, long max) {
    BigDecimal value = parseDecimal(text).stripTrailingZeros();
    if (value.scale() > 0
        || value.compareTo(BigDecimal.valueOf(min)) < 0
        || value.compareTo(BigDecimal.valueOf(max)) > 0) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT, "expected an integer from %d to %d, but found %s", min, max, text));
    }
    return value.longValue();
  }

  private static BigDecimal parseDecimal(String text) {
    try {
      return new BigDecimal(text.strip().replace("_", ""));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected a number, but found '%s'".formatted(text), e);
    }
  }
}
