package io.lineal.security.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKeyFile;
import io.lineal.protocol.Key;
import io.lineal.status.KeyText;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditLogTest {
  private static final int MAX_STREAM_BYTES = 1 << 20;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final class ManualClock implements AuditClock {
    long nowNanos;

    @Override
    public long getMillis() {
      return Duration.ofNanos(nowNanos).toMillis();
    }

    @Override
    public long getNanos() {
      return nowNanos;
    }
  }

  private final ManualClock clock = new ManualClock();
  private final EventBuffer buffer = new EventBuffer(clock);

  @TempDir Path root;

  @Test
  void everyKeyStaysOneMemberOfOneLine() throws IOException {
    Random random = new Random(1);
    List<String> pieces = List.of("\"", "\\", "\n", "\r", "\u2028", "\u0085", "}{", "\0", "é", "a");
    List<Key> keys = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      byte[] bytes = new byte[1 + random.nextInt(20)];
      random.nextBytes(bytes);
      keys.add(Key.wrap(bytes));
      keys.add(
          Key.of(String.join("", random.ints(8, 0, pieces.size()).mapToObj(pieces::get).toList())));
    }

    try (FileAuditLog log = startLog()) {
      keys.forEach(key -> log.addEvent(createEvent(AuditStream.ACCESS, 1, key)));
    }

    assertThat(readLines("access"))
        .map(
            line ->
                new KeyText(line.path("key").textValue(), line.path("key_base64").textValue())
                    .toKey())
        .isEqualTo(keys);
  }

  @Test
  void floodsNeitherDropNorOverwriteAnExport() throws IOException {
    int floodCount = 100_000;
    AuditEvent scan = createEvent(AuditStream.BULK, 1, null);
    Key key = Key.of("k".repeat(200));
    try (FileAuditLog log = startLog()) {
      log.addEvent(scan);
      IntStream.range(0, floodCount)
          .parallel()
          .forEach(
              index -> {
                log.addEvent(createEvent(AuditStream.AUTHENTICATION, index, null));
                log.addEvent(createEvent(AuditStream.DENIED, 2, key));
                log.addEvent(createEvent(AuditStream.ACCESS, 2, key));
                log.addEvent(scan);
                log.addRecordCount(scan, 3);
              });
    }

    List<JsonNode> scans = readLines("bulk").stream().filter(line -> line.has("identity")).toList();
    assertThat(scans.getFirst().has("count")).isFalse();
    assertThat(countEvents(scans)).isEqualTo(floodCount + 1);
    assertThat(scans.stream().mapToLong(line -> line.path("record_count").asLong()).sum())
        .isEqualTo(3L * floodCount);
    assertThat(countEvents(readLines("denied"))).isEqualTo(floodCount);
    assertThat(countEvents(readLines("authentication"))).isEqualTo(floodCount);
    assertThat(readLines("bulk"))
        .anyMatch(line -> line.path("action").asText().equals("delete_access_file"));
    assertThat(listFiles("access").stream().mapToLong(file -> file.toFile().length()).sum())
        .isBetween(MAX_STREAM_BYTES / 2L, (long) MAX_STREAM_BYTES);
  }

  @Test
  void unwritableFilesLoseNoEventAndUseBoundedMemory() throws IOException {
    int eventCount = 100_000;
    Path obstacle = Files.createFile(root.resolve("audit"));
    try (StreamWriter writer = createWriter(/* maxBytes= */ 1 << 30)) {
      for (int index = 0; index < eventCount; index++) {
        buffer.addEvent(createEvent(AuditStream.ACCESS, index, Key.of("k" + index)));
        if (index % 10_000 == 0) {
          assertThatThrownBy(writer::writeEvents).isInstanceOf(IOException.class);
        }
      }
      Files.delete(obstacle);
      while (writer.writeEvents()) {}
      writer.writeSummaries(/* writesAll= */ true);
    }

    List<JsonNode> lines = readLines("access");
    assertThat(lines.getFirst().get("key").asText()).isEqualTo("k0");
    assertThat(lines).hasSizeLessThan(EventBuffer.MAX_QUEUED_BYTES / 128);
    assertThat(countEvents(lines)).isEqualTo(eventCount);
  }

  @Test
  void restartContinuesTheNewestFileAfterItsLastWholeLine() throws IOException {
    for (int index = 0; index < 2 * RotatingFile.FILE_COUNT; index++) {
      try (StreamWriter writer = createWriter(MAX_STREAM_BYTES)) {
        buffer.addEvent(createEvent(AuditStream.ACCESS, 1, null));
        var _ = writer.writeEvents();
      }
      assertThat(readLines("access")).hasSize(index + 1);
      String partialLine = "{\"time\":\"" + "\0".repeat(index * 2000);
      Files.writeString(listFiles("access").getLast(), partialLine, StandardOpenOption.APPEND);
    }

    assertThat(listFiles("access")).hasSize(1);
  }

  @Test
  void continuousFeedGetsOneLineAMinuteAndALaterOneGetsItsOwn() {
    AuditEvent pull = createEvent(AuditStream.BULK, 1, null);
    List<Integer> summarySeconds = new ArrayList<>();
    for (int second = 0; second < 400; second++) {
      clock.nowNanos = Duration.ofSeconds(second).toNanos();
      if (second < 200) {
        buffer.addEvent(pull);
      }
      if (!buffer.takeSummaries(/* takesAll= */ false).isEmpty()) {
        summarySeconds.add(second);
      }
    }
    buffer.addEvent(pull);

    assertThat(summarySeconds).containsExactly(1, 3, 7, 15, 31, 63, 123, 183, 243);
    assertThat(buffer.takeEvents(10)).map(AuditLine::timeMillis).containsExactly(0L, 399_000L);
  }

  /** The expected values are from Python's hmac module. Archived logs depend on them. */
  @Test
  void digestReplacesTheKeyWhileAMasterKeyIsActive() throws IOException {
    MasterKeyFile file = new MasterKeyFile(root.resolve("master.keys"));
    Keyring keyring = Keyring.load(file);
    LineEncoder encoder = new LineEncoder("a", keyring);
    List<AuditLine> lines =
        List.of(new AuditLine.Single(createEvent(AuditStream.DENIED, 1, Key.of("ada")), 0));
    assertThat(encoder.encodeLines(lines)).asString(US_ASCII).contains("\"key\":\"ada\"");

    Map<String, String> digestsByMasterKey =
        Map.of(
            "A".repeat(43) + "=",
            "c921f187375bd5c27b477f7e767cb92e",
            "AQEB".repeat(10) + "AQE=",
            "de6ab20f39de026691350da7b523f9d3");
    for (Map.Entry<String, String> entry : digestsByMasterKey.entrySet()) {
      Files.writeString(file.path(), entry.getKey());
      keyring.reload();

      JsonNode line = JSON.readTree(encoder.encodeLines(lines));
      assertThat(line.has("key")).isFalse();
      assertThat(line.get("key_hmac").asText()).isEqualTo(entry.getValue());
    }
  }

  private FileAuditLog startLog() {
    FileAuditLog log = new FileAuditLog();
    log.startWriting(root.resolve("audit"), "a", MAX_STREAM_BYTES, Keyring.createEmpty());
    return log;
  }

  private StreamWriter createWriter(long maxBytes) {
    return new StreamWriter(
        buffer,
        new LineEncoder("a", Keyring.createEmpty()),
        new RotatingFile(root.resolve("audit"), "access", maxBytes, _ -> {}));
  }

  private static AuditEvent createEvent(AuditStream stream, int hostIndex, @Nullable Key key) {
    InetAddress address = InetAddress.ofLiteral(Integer.toString(hostIndex));
    return new AuditEvent(
        stream, "scan", "service", new Origin("http", address, 1), key, null, null);
  }

  private static long countEvents(List<JsonNode> lines) {
    return lines.stream().mapToLong(line -> line.path("count").asLong(1)).sum();
  }

  private List<JsonNode> readLines(String prefix) throws IOException {
    List<JsonNode> lines = new ArrayList<>();
    for (Path file : listFiles(prefix)) {
      for (String line : Files.readAllLines(file, US_ASCII)) {
        lines.add(JSON.readTree(line));
      }
    }
    return lines;
  }

  private List<Path> listFiles(String prefix) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(root.resolve("audit"), prefix + "-*")) {
      paths.forEach(files::add);
    }
    return files.stream().sorted().toList();
  }
}
