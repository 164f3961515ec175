package io.lineal.check.history;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.lineal.cluster.fault.Fault;
import io.lineal.verify.PartitionReport;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Everything that a run recorded. Its file is gzipped JSON.
 *
 * @param copiedSites the sites that received a checkpoint copy
 * @param audits the comparison of each partition's replicas after the traffic
 */
public record History(
    int format,
    List<Fault> faults,
    Set<Integer> copiedSites,
    List<PartitionReport> audits,
    List<Call> calls,
    List<HashCall> hashCalls,
    List<LostRange> lostRanges) {
  public static final int FORMAT_VERSION = 4;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .visibility(PropertyAccessor.ALL, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .visibility(PropertyAccessor.CREATOR, Visibility.ANY)
          .build();

  public History {
    // Format 1 has no hash commands, and formats 1 to 3 have no lost ranges.
    hashCalls = Objects.requireNonNullElse(hashCalls, List.of());
    lostRanges = Objects.requireNonNullElse(lostRanges, List.of());
  }

  public static History read(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      History history = MAPPER.readValue(input, History.class);
      if (history.format < 1 || history.format > FORMAT_VERSION) {
        throw new IOException(
            String.format(
                Locale.ROOT, "format is %d; expected 1 to %d", history.format, FORMAT_VERSION));
      }
      return history;
    } catch (IOException e) {
      throw new IOException("cannot read the history %s: %s".formatted(file, e), e);
    }
  }

  public void write(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      MAPPER.writeValue(output, this);
    }
  }

  /** Returns {@code value}, a part of a history, as one line of JSON. */
  public static String formatLine(Object value) {
    return MAPPER.valueToTree(value).toString();
  }

  public static <T> T parseLine(String line, Class<T> type) {
    try {
      return MAPPER.readValue(line, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public List<Fault> findFaults(Fault.Kind kind) {
    return faults.stream().filter(fault -> fault.kind() == kind).toList();
  }
}
