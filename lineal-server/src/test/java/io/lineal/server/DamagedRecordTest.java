package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.config.Settings;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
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
  private static final int FILLER_BYTES = Limits.MAX_RECORD_BYTES - "value".length();

  @ParameterizedTest(name = "{0} sites, bytes {1} and {2}")
  @CsvSource({"1, 50000, 150000", "2, 50000, 50000"})
  void everyRecordIsRepairedFromAnIntactReplica(
      int siteCount, int firstOffset, int secondOffset, @TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            TestConfigs.create(directory, siteCount, 2, 1)
                .withOverrides(Map.of(Settings.RETENTION_SIZE, "2MiB")))) {
      // A killed process takes no further checkpoint.
      cluster.startQueue(0);
      cluster.startProcess(0);
      cluster.startProcess(1);
      cluster.startAll();
      for (int index = 0; index < RECORD_COUNT; index++) {
        cluster
            .getClient(0)
            .write(createKey(index), Write.update(Map.of("value", createValue(index))));
      }
      waitForEqualCheckpoints(cluster);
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
        assertThat(cluster.getCounter(node, "completed_copies")).isZero();
      }
    }
  }

  /** A standby whose checkpoint is older than its leader's would copy the records after it. */
  private static void waitForEqualCheckpoints(TestCluster cluster) {
    await()
        .atMost(TestCluster.TIMEOUT.multipliedBy(3))
        .until(() -> checkpointBothReplicas(cluster));
  }

  /** Returns true if both replicas started the checkpoint at the same position. */
  private static boolean checkpointBothReplicas(TestCluster cluster) throws IOException {
    long position = getReplicaStatus(cluster, 0, "position");
    // One entry of half the retention starts a checkpoint, however little was logged before it.
    cluster
        .getClient(0)
        .write(Key.of("filler"), Write.update(Map.of("value", "x".repeat(FILLER_BYTES))));
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                getCheckpointPosition(cluster, 0) > position
                    && getCheckpointPosition(cluster, 1) > position);
    return getCheckpointPosition(cluster, 0) == getCheckpointPosition(cluster, 1);
  }

  private static long getCheckpointPosition(TestCluster cluster, int node) throws IOException {
    return getReplicaStatus(cluster, node, "checkpoint_position");
  }

  private static long getReplicaStatus(TestCluster cluster, int node, String member)
      throws IOException {
    return cluster.getStatus(node).get("replicas").get(0).get(member).asLong();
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
