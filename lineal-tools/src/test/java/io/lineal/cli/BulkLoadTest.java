package io.lineal.cli;

import static io.lineal.cli.CommandResult.runAt;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.protocol.Key;
import io.lineal.status.NodeStatus;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code import --bulk} from two sites at once. The simulator has the other faults. */
final class BulkLoadTest {
  private static final int ROW_COUNT = 3000;

  @TempDir private Path directory;

  @Test
  void loadsTwoPartsAcrossAWipedNodeAndAResumption() throws Exception {
    Path first = writeRows("first.csv", 0, "both,first,us-east,", "both,second,,");
    Path second =
        writeRows("second.csv", ROW_COUNT, "both,third,,", "old,x,,2001-01-01T00:00:00Z", ",x,,");
    ClusterOptions options =
        ClusterOptions.forTemporaryDirectory()
            .withSiteCount(2)
            .withPartitionCount(2)
            .withQueueNodeCount(1);
    try (LocalCluster cluster = LocalCluster.start(options)) {
      runAt(cluster, "import", second, "--bulk", "--part", "2/2", "--max-invalid-rows", "0")
          .assertFailure(1, "more than 0 rows are invalid");
      CompletableFuture<CommandResult> firstPart =
          CompletableFuture.supplyAsync(
              () -> runAt(cluster, "import", first, "--bulk", "--part", "1/2"));
      await()
          .atMost(LocalCluster.START_TIMEOUT)
          .until(() -> getStoredRecordCount(cluster) > ROW_COUNT);
      runAt(cluster, "import", second, "--bulk", "--part", "1/2").assertFailure(1, "another input");
      runAt(cluster, "get", "key0").assertFailure(1, "has not finished");
      String node = cluster.findLeader(/* site= */ 1, /* partition= */ 0).orElseThrow();
      cluster.killNode(node);
      cluster.wipeNode(node);
      cluster.startNode(node);

      CommandResult secondPart =
          runAt(cluster, "import", second, "--bulk", "--part", "2/2", "--site", "us-east");

      secondPart.assertFailure(1, "key \"both\": skipped, because an earlier row of part 1");
      assertThat(secondPart.output()).contains("3,001 imported, 1 skipped as existing, 1 invalid");
      assertThat(firstPart.join().assertSuccess().errors())
          .contains("line 3003: key \"both\": skipped, because an earlier row of this file");
      checkRecords(cluster);
      runAt(cluster, "import", first, "--bulk").assertFailure(1, "has had a bulk load");
    }
  }

  private static void checkRecords(LocalCluster cluster) {
    try (LinealClient client = SiteClients.connectClient(cluster.getConfig().sites().get(1))) {
      assertThat(client.get("both").getString("name")).isEqualTo("first");
      assertThat(client.get("both").getMasterSite()).isEqualTo(1);
      assertThat(client.get("old").isPresent()).isFalse();
      for (int index = 0; index < 2 * ROW_COUNT; index++) {
        assertThat(client.get(Key.of("key" + index), ReadOptions.ANY).getString("name"))
            .startsWith(index + "-");
      }
    }
    runAt(cluster, "set", "key1", "name=changed").assertSuccess();
    runAt(cluster, "verify").assertSuccess();
  }

  /** Returns the number of records at one site, which has both partitions on each node. */
  private static long getStoredRecordCount(LocalCluster cluster) throws IOException {
    try (LinealClient client = SiteClients.connectClient(cluster.getConfig().sites().get(1))) {
      String json = client.getAdmin().getNodeStatusAsync(client.getAdmin().getLeader(0)).join();
      return NodeStatus.parseJson(json).replicas().stream()
          .mapToLong(replica -> requireNonNull(replica.store()).recordCount())
          .sum();
    }
  }

  private Path writeRows(String name, int firstIndex, String... lastRows) throws IOException {
    Stream<String> rows =
        IntStream.range(firstIndex, firstIndex + ROW_COUNT)
            .mapToObj(index -> "key" + index + "," + index + "-" + "x".repeat(200) + ",,");
    return Files.write(
        directory.resolve(name),
        Stream.of(Stream.of("key,name,master_site,lineal_expires_at"), rows, Stream.of(lastRows))
            .flatMap(lines -> lines)
            .toList());
  }
}
