package io.lineal.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.client.Write;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.lineal.queue.QueueMismatchException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that cannot run says why, and releases what it had acquired. */
class StartupTest {
  private static final String NODE = "site0-storage0";

  @TempDir Path directory;

  @Test
  void portInUseIsNamed() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 1, 1, 2);
    for (Address address : config.getNode(NODE).getAddresses()) {
      try (ServerSocket _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
        assertThatThrownBy(() -> StorageNode.start(config, NODE))
            .isInstanceOf(IOException.class)
            .hasMessageContaining(Integer.toString(address.port()));
      }
    }
    StorageNode.start(config, NODE).close();
  }

  @Test
  void directoryOfARunningNodeIsRefused() throws IOException {
    try (StorageNode _ = StorageNode.start(TestConfigs.create(directory, 1, 1, 2), NODE)) {
      assertThatThrownBy(() -> StorageNode.start(TestConfigs.create(directory, 1, 1, 2), NODE))
          .hasMessageContaining("in use by another running node");
    }
  }

  @Test
  void directoryOfAnotherConfigurationIsRefused() throws IOException {
    StorageNode.start(TestConfigs.create(directory, 1, 2, 2), NODE).close();
    assertThatThrownBy(() -> StorageNode.start(TestConfigs.create(directory, 1, 2, 4), NODE))
        .hasMessageContaining("created with partitions = 2, but this node has partitions = 4");
    Files.move(directory.resolve(NODE), directory.resolve("site0-storage1"));
    assertThatThrownBy(
            () -> StorageNode.start(TestConfigs.create(directory, 1, 2, 2), "site0-storage1"))
        .hasMessageContaining("created with node = site0-storage0");
  }

  /** Releases 0.1.0 and 0.2.0 open a directory only if its format is 1. */
  @Test
  void directoryOfAnEarlierReleaseIsMarkedSoThatTheReleaseRefusesIt() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 1, 1, 2);
    Path file = directory.resolve(NODE).resolve("identity.properties");
    StorageNode.start(config, NODE).close();
    Files.writeString(file, Files.readString(file).replaceFirst("format=\\d+", "format=1"));

    StorageNode.start(config, NODE).close();

    assertThat(Files.readAllLines(file)).contains("format=2");
  }

  @Test
  void clientOfAKnownClusterCannotWriteBeforeTheNodeKnowsItsOwn() throws IOException {
    ClusterConfig config = TestConfigs.create(directory, /* siteCount= */ 2, 1, 2);
    try (TestCluster cluster = new TestCluster(config)) {
      cluster.startQueue(0);
      cluster.startNode(0);
      // The leaders have no cluster ID until the second site has started.
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.listPartitions(0, "leader").size() == 2);
      try (WireClient client = new WireClient(cluster.getNode(0))) {
        client.send(HelloFrame.forClient(0, /* clusterId= */ 77, ""));
        client.receive(WelcomeFrame.class);
        Write write = Write.update(Map.of("name", "Ada"));

        // In its first 3 s, a node refuses every request.
        await()
            .during(Duration.ofSeconds(4))
            .atMost(Duration.ofSeconds(20))
            .until(
                () -> {
                  long deadline = DeadlineClock.SYSTEM.getNanos() + SECONDS.toNanos(1);
                  return client.call(new WriteFrame(write.toRequest(1, Key.of("a"), deadline, 1)));
                },
                reply -> reply.status() == Status.NOT_LEADER);

        cluster.startAll();
        var _ = cluster.getClient(0).awaitClusterId();
        client.send(new ScanFrame(2, ScanPosition.atSlot(0), /* maxBytes= */ 100));
        assertThat(client.receiveFinalError()).contains("another cluster");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u00ff\u00fe", "", "node=\\u12", "queue_incarnation=x"})
  void damagedIdentityFileIsNamed(String content) throws IOException {
    ClusterConfig config = TestConfigs.create(directory, 1, 1, 2);
    Path file = Files.createDirectories(directory.resolve(NODE)).resolve("identity.properties");
    Files.writeString(file, content, StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> StorageNode.start(config, NODE))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(file + " is damaged", "restore that file");
  }

  @Test
  @Timeout(120)
  void lostQueueStopsTheNode() throws IOException {
    try (TestCluster cluster = new TestCluster(TestConfigs.create(directory, 1, 1, 1))) {
      cluster.startAll();
      cluster.stopNode(0);
      cluster.stopQueue(0);
      Files.move(directory.resolve("site0-queue"), directory.resolve("lost"));
      cluster.startQueue(0);
      assertThatThrownBy(cluster.startNode(0)::awaitTermination)
          .hasRootCauseInstanceOf(QueueMismatchException.class);
    }
  }
}
