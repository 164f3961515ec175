package io.lineal.check.history;

import java.nio.file.Files;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.io.IOException;
import java.io.InputStream;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.List;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.OutputStream;
import java.nio.file.Path;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.util.Set;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
/**
 * Everything that a run recorded. Its file is gzipped JSON.
 *
 * @param copiedSites the sites that received a checkpoint copy
 */
public record History(int format, List<Fault> faults, Set<Integer> copiedSites, List<ReplicaDigest> digests, List<Call> calls) {
  public static final int FORMAT_VERSION = 1;

  private static final ObjectMapper MAPPER = JsonMapper.builder()
      .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
      .visibility(PropertyAccessor.GETTER, Visibility.NONE)
      .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
      .build();

  public static History read(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      History history = MAPPER.readValue(input, History.class);
      if (history.format != FORMAT_VERSION) {
        throw new IOException("format is %d; expected %d".formatted(history.format, FORMAT_VERSION));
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

  public List<Fault> findFaults(Fault.Kind kind) {
    return faults.stream().filter(fault -> fault.kind() == kind).toList();
  }
}
