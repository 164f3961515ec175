package io.lineal.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Runs redis-cli, valkey-benchmark and ioredis through a move and a failover. It runs only when it
 * is named, because Debian 12 does not package them all; docs/redis.md has the command.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class StockClientsCheck {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(
          ClusterOptions.forTemporaryDirectory().withSiteCount(2).withQueueNodeCount(1));

  private final List<StorageNodeConfig> nodes =
      cluster.getConfig().sites().getFirst().storageNodes();
  private final StorageNodeConfig survivor = nodes.getFirst();
  private final StorageNodeConfig victim = nodes.getLast();
  private final String survivorPort = Integer.toString(survivor.respPort());
  private final Path outputFile = cluster.getDirectory().resolve("client.out");

  @AutoClose
  private final LinealClient client = LinealClient.connect(survivor.getNativeAddress().toString());

  StockClientsCheck() throws IOException {}

  @BeforeEach
  void restoreVictim() throws IOException {
    if (!cluster.isRunning(victim.name())) {
      cluster.startNode(victim.name());
    }
    cluster.waitUntilReady(TIMEOUT);
    await().atMost(TIMEOUT).until(() -> isLedByVictim(findVictimKey("")));
  }

  @Test
  void redisCliFollowsAMoveAndAFailover() throws Exception {
    String key = findVictimKey("cli:");
    String[] increment = {"redis-cli", "-c", "-p", survivorPort, "HINCRBY", key, "count", "1"};
    assertThat(awaitOutput(startProgram(increment))).isEqualTo("1");
    client.move(key, 1);
    assertThat(awaitOutput(startProgram(increment))).isEqualTo("2");
    cluster.killNode(victim.name());
    assertThat(awaitOutput(startProgram(increment))).isEqualTo("3");
  }

  @Test
  void ioredisReadsItsWritesThroughAMoveAFailoverAndTheReturn() throws Exception {
    String key = findVictimKey("ioredis:");
    Process process =
        startProgram("node", "src/test/js/ioredis-writers.cjs", survivorPort, key, "ioredis:other");
    try {
      waitForWrites(key, process);
      client.move(key, 1);
      cluster.killNode(victim.name());
      waitForWrites(key, process);
      restoreVictim();
      waitForWrites(key, process);
    } finally {
      process.getOutputStream().close();
    }
    assertThat(awaitOutput(process)).contains("pairs");
  }

  /** The node is frozen, not killed: the program exits if any server closes a connection. */
  @Test
  void valkeyBenchmarkRunsThroughAMoveAndAFailover() throws Exception {
    // Without a hash tag the program would treat MOVED as fatal.
    Process process =
        startProgram(
            "valkey-benchmark",
            "--cluster",
            "-p",
            survivorPort,
            "-c",
            "8",
            "--duration",
            "20",
            "--csv",
            "HSET",
            "benchmark:{tag}",
            "field",
            "value");
    try {
      String key =
          await().atMost(TIMEOUT).until(this::findBenchmarkKey, Optional::isPresent).orElseThrow();
      client.move(key, 1);
      cluster.freezeNode(victim.name());
      await()
          .atMost(TIMEOUT)
          .until(
              () -> cluster.findLeader(0, getPartition(key)).equals(Optional.of(survivor.name())));
      cluster.resumeNode(victim.name());
      assertThat(process.isAlive()).isTrue();
      assertThat(awaitOutput(process)).contains("\"rps\"");
    } finally {
      process.destroyForcibly();
    }
  }

  private Optional<String> findBenchmarkKey() {
    ClusterConfig config = cluster.getConfig();
    int firstSlot = Slots.getFirstSlot(getPartition(findVictimKey("")), config.partitionCount());
    return client.scan(ScanPosition.atSlot(firstSlot), 100).records().stream()
        .map(record -> new String(record.getKey().getBytes(), UTF_8))
        .filter(key -> key.startsWith("benchmark:") && prefersVictim(key))
        .findFirst();
  }

  private void waitForWrites(String key, Process process) {
    long version = client.get(key, ReadOptions.LATEST).getVersion();
    await()
        .atMost(TIMEOUT)
        .failFast(() -> assertThat(process.isAlive()).as(Files.readString(outputFile)).isTrue())
        .until(() -> client.get(key, ReadOptions.LATEST).getVersion() > version + 100);
  }

  private String findVictimKey(String prefix) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> prefix + index)
        .filter(this::prefersVictim)
        .findFirst()
        .orElseThrow();
  }

  private boolean prefersVictim(String key) {
    return cluster.getConfig().getReplicas(0, getPartition(key)).getFirst().equals(victim);
  }

  private boolean isLedByVictim(String key) {
    return cluster.findLeader(0, getPartition(key)).equals(Optional.of(victim.name()));
  }

  private int getPartition(String key) {
    return Slots.getPartition(Key.of(key).getSlot(), cluster.getConfig().partitionCount());
  }

  private Process startProgram(String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(outputFile.toFile())
        .start();
  }

  private String awaitOutput(Process process) throws IOException, InterruptedException {
    process.waitFor(TIMEOUT.toSeconds(), SECONDS);
    int exitCode = process.destroyForcibly().waitFor();
    String output = Files.readString(outputFile).strip();
    System.out.println(output);
    assertThat(exitCode).as(output).isZero();
    return output;
  }
}
