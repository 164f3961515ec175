package io.lineal.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.FormatLevel;
import io.lineal.queue.QueueClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StartHistoryTest {
  @TempDir Path directory;

  /** A Redis client can have a topology in which the node's earlier process led everything. */
  @Test
  void scanCoversEveryPartitionAtANodeThatHasGotAnEmptyDisk() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 1, 2, 2);
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "key" + index).toList();
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startAll();
      keys.forEach(key -> cluster.getClient(0).update(key, Map.of("a", "1")));
      await().atMost(TestCluster.TIMEOUT).until(() -> isMarked(config, 1));

      cluster.stopNode(1);
      Files.move(cluster.getNode(1).dataDirectory(), directory.resolve("lost"));
      cluster.startAll();

      assertThat(scanKeys(cluster.getNode(1))).containsAll(keys);
    }
  }

  @Test
  void storesNoMarkBeforeAnUpgradeIsFinalized() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 1, 1, 2);
    try (TestCluster cluster = new TestCluster(config, FormatLevel.PREVIOUS)) {
      cluster.startAll();

      assertThat(isMarked(config, 0)).isFalse();
    }
  }

  private static boolean isMarked(ClusterConfig config, int nodeId) throws IOException {
    try (QueueClient queue =
            new QueueClient(
                QueueAddresses.describeSite(config, 0),
                QueueAddresses.listForSite(config.getSite(0)),
                null,
                Keyring.createEmpty());
        StartHistory history = new StartHistory(queue, nodeId, false, () -> FormatLevel.PREVIOUS)) {
      history.recordStart();
      return history.hasRestarted();
    }
  }

  private static List<String> scanKeys(StorageNodeConfig node) throws IOException {
    List<String> keys = new ArrayList<>();
    for (int port = node.respPort(); port < node.respPort() + node.respPortCount(); port++) {
      try (Socket socket = new Socket(node.host(), port)) {
        BufferedReader input =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        String cursor = "0";
        do {
          socket.getOutputStream().write(("SCAN " + cursor + " COUNT 100\r\n").getBytes(US_ASCII));
          assertThat(input.readLine()).isEqualTo("*2");
          cursor = readBulkString(input);
          for (int count = Integer.parseInt(input.readLine().substring(1)); count > 0; count--) {
            keys.add(readBulkString(input));
          }
        } while (!cursor.equals("0"));
      }
    }
    return keys;
  }

  private static String readBulkString(BufferedReader input) throws IOException {
    assertThat(input.readLine()).startsWith("$");
    return input.readLine();
  }
}
