package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.config.Settings;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One byte is flipped in each of a site's two replicas, after the log has been trimmed. */
final class DamagedRecordTest {
  private static final int RECORD_COUNT = 400;
  private static final int VALUE_BYTES = 10_000;

  /** The first checkpoint starts once half of the retention is logged. */
  private static final int MIN_CHECKPOINTED_RECORD_COUNT = 100;

  @ParameterizedTest(name = "{0} sites, bytes {1} and {2}")
  @CsvSource({"1, 50000, 150000", "2, 50000, 50000"})
  void everyRecordIsRepairedFromAnIntactReplica(
      int siteCount, int firstOffset, int secondOffset, @TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            TestConfigs.create(directory, siteCount, 2, 1)
                .withOverrides(Map.of(Settings.RETENTION_SIZE, "2MiB")))) {
      cluster.startAll();
      for (int index = 0; index < RECORD_COUNT; index++) {
        cluster
            .getClient(0)
            .write(createKey(index), Write.update(Map.of("value", createValue(index))));
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> hasCheckpoint(cluster, 0) && hasCheckpoint(cluster, 1));
      cluster.stopAll();
      flipByte(cluster.getNode(0).dataDirectory(), firstOffset);
      flipByte(cluster.getNode(1).dataDirectory(), secondOffset);

      cluster.startAll();

      LinealClient client = cluster.getClient(0);
      for (int node = 0; node < 2; node++) {
        for (int index = 0; index < RECORD_COUNT; index++) {
          assertThat(
                  client
                      .getAdmin()
                      .getFromNodeAsync(node, createKey(index))
                      .join()
                      .getString("value"))
              .isEqualTo(createValue(index));
        }
        assertThat(cluster.getCounter(node, "repaired_records")).isOne();
        // A standby whose checkpoint is older than its leader's copies the records after it.
        assertThat(cluster.getCounter(node, "copied_records"))
            .isLessThanOrEqualTo(RECORD_COUNT - MIN_CHECKPOINTED_RECORD_COUNT);
      }
    }
  }

  private static boolean hasCheckpoint(TestCluster cluster, int node) throws IOException {
    return cluster.getCounter(node, "checkpoints") > 0;
  }

  /** Flips a byte of the oldest file that is large enough, which a checkpoint has completed. */
  private static void flipByte(Path dataDirectory, int offset) throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory.resolve("store/partition-0"))) {
      Path file =
          files
              .filter(path -> path.toFile().length() > 10L * VALUE_BYTES + offset)
              .min(Comparator.comparing(Path::toString))
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[offset] ^= 1;
      Files.write(file, bytes);
    }
  }

  private static Key createKey(int index) {
    return Key.of("user:" + index);
  }

  private static String createValue(int index) {
    byte[] bytes = new byte[VALUE_BYTES / 2];
    new Random(index).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
