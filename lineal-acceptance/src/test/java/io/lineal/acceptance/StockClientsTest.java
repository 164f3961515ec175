package io.lineal.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Settings;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Runs redis-cli, valkey-benchmark, ioredis and node-redis through moves and failovers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class StockClientsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PARTITION_COUNT = 4;
  private static final int PAGE_SIZE = 10_000;
  private static final int CONNECTION_COUNT = 32;
  private static final int PIPELINE_DEPTH = 4;
  private static final int MOVED_KEY_COUNT = 100;

  /** The victim leads it, and the other site orders its inserts (M4). */
  private static final int PARTITION = 1;

  /** A running program, and the file that has its standard output and error. */
  private record Program(Process process, Path outputFile) {}

  // An unplanned failover could hide a master from valkey-benchmark, which learns them only once.
  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(
          TestClusters.createTwoSiteOptions(PARTITION_COUNT)
              .withSetting(Settings.THREADS, "2")
              .withSetting(Settings.SUSPICION_TIMEOUT, "2s"));

  private final StorageNodeConfig victim = cluster.getConfig().getReplicas(0, PARTITION).getFirst();
  private final StorageNodeConfig survivor =
      cluster.getConfig().getReplicas(0, PARTITION).getLast();
  private final String survivorPort = Integer.toString(survivor.respPort());
  private final List<Program> programs = new ArrayList<>();

  @AutoClose
  private final LinealClient client =
      LinealClient.builder()
          .seeds(List.of(survivor.getNativeAddress().toString()))
          .timeout(Limits.MAX_TIMEOUT)
          .connect();

  StockClientsTest() throws IOException {}

  @BeforeEach
  void waitForPreferredLeaders() {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                IntStream.range(0, PARTITION_COUNT)
                    .allMatch(
                        partition ->
                            isLeader(
                                cluster.getConfig().getReplicas(0, partition).getFirst(),
                                partition)));
  }

  @AfterEach
  void stopPrograms() {
    programs.forEach(program -> program.process().destroyForcibly());
    programs.clear();
  }

  /** One test runs three clients, because the victim's restart takes most of its time. */
  @Test
  void ioredisNodeRedisAndRedisCliFollowAMoveAFailoverAndTheReturn() throws Exception {
    String cliKey = findKey("cli:");
    String key = findKey("ioredis:");
    Program ioredis =
        startProgram("node", "src/test/js/ioredis-writers.cjs", survivorPort, key, "ioredis:other");
    waitForWrites(Key.of(key), ioredis);
    String nodeRedisKey = findKey("node-redis:");
    Program nodeRedis =
        startProgram("node", "src/test/js/node-redis-writer.cjs", survivorPort, nodeRedisKey);
    waitForWrites(Key.of(nodeRedisKey), nodeRedis);
    assertThat(incrementWithRedisCli(cliKey)).isEqualTo("1");

    client.move(cliKey, 1);
    client.move(key, 1);
    client.move(nodeRedisKey, 1);
    assertThat(incrementWithRedisCli(cliKey)).isEqualTo("2");

    cluster.killNode(victim.name());
    assertThat(incrementWithRedisCli(cliKey)).isEqualTo("3");
    waitForWrites(Key.of(key), ioredis);
    waitForWrites(Key.of(nodeRedisKey), nodeRedis);

    cluster.startNode(victim.name());
    waitForPreferredLeaders();
    waitForWrites(Key.of(key), ioredis);
    ioredis.process().getOutputStream().close();
    assertThat(awaitOutput(ioredis)).contains("pairs");
  }

  /** A leader of its own site is frozen, because the program exits if a connection closes. */
  @Test
  void valkeyBenchmarkRunsThroughAMoveAndAFrozenLeader() throws Exception {
    Program benchmark = startBenchmark("hot:{tag}");
    waitUntil(benchmark, () -> scanRecords("hot:").count() >= MOVED_KEY_COUNT);
    List<Key> keys =
        scanRecords("hot:").map(VersionedRecord::getKey).limit(MOVED_KEY_COUNT).toList();

    keys.stream()
        .map(key -> client.writeAsync(key, Write.move(1)))
        .toList()
        .forEach(CompletableFuture::join);
    // M5: the program's writes move a record back.
    waitUntil(
        benchmark,
        () ->
            keys.stream()
                .anyMatch(key -> client.get(key, ReadOptions.MONOTONIC).getMasterSite() == 0));

    cluster.freezeNode(victim.name());
    try {
      waitUntil(benchmark, () -> isLeader(survivor, PARTITION));
    } finally {
      cluster.resumeNode(victim.name());
    }
    waitForBenchmarkWrites("hot:", benchmark);
  }

  @Test
  void valkeyBenchmarkRunsThroughTheCrashOfARemoteLeader() throws Exception {
    Program benchmark = startBenchmark("new:{tag}:__rand_int__");
    waitForBenchmarkWrites("new:", benchmark);

    cluster.killNode(cluster.findLeader(1, PARTITION).orElseThrow());

    waitForBenchmarkWrites("new:", benchmark);
  }

  private String incrementWithRedisCli(String key) throws IOException, InterruptedException {
    return awaitOutput(
        startProgram("redis-cli", "-c", "-p", survivorPort, "HINCRBY", key, "count", "1"));
  }

  /**
   * Without {@code {tag}} in {@code keyTemplate}, the program would treat MOVED as fatal. It picks
   * one tag for each pipeline.
   */
  private Program startBenchmark(String keyTemplate) throws IOException {
    String command =
        String.format(
            Locale.ROOT,
            "valkey-benchmark --cluster -p %s -c %d -P %d -n 2000000000 -r 2000000000 -q HSET %s field __rand_int__",
            survivorPort,
            CONNECTION_COUNT,
            PIPELINE_DEPTH,
            keyTemplate);
    return startProgram(command.split(" "));
  }

  /** Waits for more writes to {@link #PARTITION} than can be in progress. */
  private void waitForBenchmarkWrites(String prefix, Program benchmark) {
    long expectedCount = countWrites(prefix) + CONNECTION_COUNT * PIPELINE_DEPTH;
    waitUntil(benchmark, () -> countWrites(prefix) > expectedCount);
  }

  private long countWrites(String prefix) {
    return scanRecords(prefix).mapToLong(VersionedRecord::getVersion).sum();
  }

  /** Returns the records of {@link #PARTITION} whose keys start with {@code prefix}. */
  private Stream<VersionedRecord> scanRecords(String prefix) {
    ScanPosition start = ScanPosition.atSlot(Slots.getFirstSlot(PARTITION, PARTITION_COUNT));
    return Stream.iterate(client.scan(start, PAGE_SIZE), Objects::nonNull, this::scanNextPage)
        .flatMap(page -> page.records().stream())
        .filter(record -> new String(record.getKey().getBytes(), UTF_8).startsWith(prefix));
  }

  private @Nullable RecordPage scanNextPage(RecordPage page) {
    ScanPosition next = page.next();
    return next == null || Slots.getPartition(next.slot(), PARTITION_COUNT) != PARTITION
        ? null
        : client.scan(next, PAGE_SIZE);
  }

  private void waitForWrites(Key key, Program program) {
    long version = client.get(key, ReadOptions.LATEST).getVersion();
    waitUntil(program, () -> client.get(key, ReadOptions.LATEST).getVersion() > version + 100);
  }

  private static void waitUntil(Program program, Callable<Boolean> condition) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(LinealException.class)
        .failFast(
            () ->
                assertThat(program.process().isAlive())
                    .as(Files.readString(program.outputFile()))
                    .isTrue())
        .until(condition);
  }

  private static String findKey(String prefix) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> prefix + index)
        .filter(key -> Slots.getPartition(Key.of(key).getSlot(), PARTITION_COUNT) == PARTITION)
        .findFirst()
        .orElseThrow();
  }

  private boolean isLeader(StorageNodeConfig node, int partition) {
    return cluster.findLeader(0, partition).equals(Optional.of(node.name()));
  }

  private Program startProgram(String... command) throws IOException {
    Path outputFile = Files.createTempFile(cluster.getDirectory(), command[0], ".out");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    programs.add(new Program(process, outputFile));
    return programs.getLast();
  }

  private static String awaitOutput(Program program) throws IOException, InterruptedException {
    program.process().waitFor(TIMEOUT.toSeconds(), SECONDS);
    int exitCode = program.process().destroyForcibly().waitFor();
    String output = Files.readString(program.outputFile()).strip();
    assertThat(exitCode).as(output).isZero();
    return output;
  }
}
