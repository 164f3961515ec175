package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.VersionedRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What src/test/fixtures/create.py did with a release.
 *
 * @param history every acknowledged write, in the order of each key's versions
 * @param savedCount the writes of {@code history} that the backup and the feed position cover
 * @param sessionKey the key whose last write {@code sessionToken} has seen
 */
record ReleaseFixture(
    List<RecordState> history, int savedCount, String sessionToken, String sessionKey) {
  static final Path DIRECTORY = Path.of("src/test/fixtures");

  /** A tombstone has no fields. */
  record RecordState(String key, long version, int master, Map<String, String> fields) {
    static RecordState of(VersionedRecord record) {
      return new RecordState(
          record.getKey().toString(), record.getVersion(), record.getMasterSite(), record.toMap());
    }

    boolean isPresent() {
      return !fields.isEmpty();
    }

    /** Omits the values, some of which are large. */
    @Override
    public String toString() {
      return key + " version " + version + " master " + master + " " + fields.keySet();
    }
  }

  /** Unpacks the cluster, the backup, the feed position and the export into {@code target}. */
  static ReleaseFixture extractInto(Path target, String release)
      throws IOException, InterruptedException {
    String archive = DIRECTORY.resolve(release).resolve("state.tar.gz").toString();
    runProcess(List.of("tar", "--no-same-owner", "-xzpf", archive, "-C", target.toString()));
    try (Stream<Path> nodes = Files.list(target.resolve("cluster/data"))) {
      for (Path node : nodes.toList()) {
        // The release kept these permissions of a mount point.
        Files.setPosixFilePermissions(node, PosixFilePermissions.fromString("rwxr-xr-x"));
        if (Files.exists(node.resolve("stamp"))) {
          renewStamp(node);
        }
      }
    }
    return new ObjectMapper()
        .readValue(target.resolve("expected.json").toFile(), ReleaseFixture.class);
  }

  /** An upgrade keeps its inodes, so the queue node must not take its disk for a copy. */
  private static void renewStamp(Path node) throws IOException {
    StringBuilder stamp = new StringBuilder("version 1\n");
    for (String name : List.of("journal/marker", "zookeeper/marker")) {
      stamp.append(Files.getAttribute(node.resolve(name), "unix:ino")).append(' ');
      stamp.append(Files.getAttribute(node.resolve(name), "unix:ctime")).append('\n');
    }
    Files.writeString(node.resolve("stamp"), stamp);
  }

  static void runProcess(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  Map<String, RecordState> getFinalRecords() {
    return foldWrites(history);
  }

  Map<String, RecordState> getSavedRecords() {
    return foldWrites(history.subList(0, savedCount));
  }

  private static Map<String, RecordState> foldWrites(List<RecordState> writes) {
    Map<String, RecordState> records = new TreeMap<>();
    writes.forEach(write -> records.put(write.key(), write));
    return records;
  }
}
