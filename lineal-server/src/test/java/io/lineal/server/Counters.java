package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Increments a few records continuously, one thread each. A write that is lost, repeated or failed
 * makes a version differ from the number of acknowledged writes.
 */
final class Counters implements AutoCloseable {
  private static final int KEY_COUNT = 8;

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private final Map<Key, Long> acknowledgedVersions = new ConcurrentHashMap<>();
  private volatile boolean stopped;

  /** Starts to write through each of {@code clients}. */
  Counters(LinealClient... clients) {
    for (LinealClient client : clients) {
      for (int index = 0; index < KEY_COUNT; index++) {
        Key key = Key.of("counter:" + client.getSite() + ":" + index);
        acknowledgedVersions.put(key, 0L);
        writers.add(CompletableFuture.runAsync(() -> incrementUntilStopped(client, key), executor));
      }
    }
  }

  /** Waits until every record has been written again. */
  void waitForProgress() {
    Map<Key, Long> before = Map.copyOf(acknowledgedVersions);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              writers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
              return before.entrySet().stream()
                  .allMatch(
                      entry ->
                          acknowledgedVersions.getOrDefault(entry.getKey(), 0L)
                              > entry.getValue() + 1);
            });
  }

  /** Stops writing, and throws if any write failed. */
  @Override
  public void close() {
    stopped = true;
    executor.close();
    writers.forEach(CompletableFuture::join);
  }

  /** Waits until each replica at the site of {@code client} has exactly the acknowledged writes. */
  void verifyReplicas(LinealClient client) {
    Admin admin = client.getAdmin();
    acknowledgedVersions.forEach(
        (key, version) ->
            await()
                .pollDelay(Duration.ZERO)
                .atMost(TestCluster.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(
                    () -> {
                      for (int node :
                          admin.getReplicas(
                              Slots.getPartition(key.getSlot(), admin.getPartitionCount()))) {
                        VersionedRecord record = admin.getFromNodeAsync(node, key).join();
                        assertThat(record.getVersion())
                            .as("version of %s on node %d", key, node)
                            .isEqualTo(version);
                        assertThat(record.getString("count")).isEqualTo(version.toString());
                      }
                    }));
  }

  private void incrementUntilStopped(LinealClient client, Key key) {
    for (long count = 1; !stopped; count++) {
      WriteResult result = client.write(key, Write.update(Map.of("count", Long.toString(count))));
      assertThat(result.version()).as("version of %s", key).isEqualTo(count);
      acknowledgedVersions.put(key, count);
    }
  }
}
