package io.lineal.cli;

import static io.lineal.cli.DeployedCluster.JAVA_OPTIONS;
import static io.lineal.cli.DeployedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documented memory and host options, through {@code bin/lineal}. */
final class ServerOptionsTest {
  private static final int BASE_PORT = 15_600;

  private DeployedCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = new DeployedCluster(directory, BASE_PORT);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Returns the native port of the storage node, whose table is the last of the file. */
  private int configureSite(String cacheSize) throws IOException {
    cluster.addConfig("insecure = true\nstorage.cache_size = \"" + cacheSize + "\"");
    cluster.addSite("west");
    cluster.addQueueNode("queue", "127.0.0.1");
    return cluster.addStorageNode("storage", "127.0.0.1");
  }

  /** The default initial heap grows with the machine's memory, and exceeds 1 GiB at 32 GB. */
  @Test
  void nodeStartsWithAMaximumHeapBelowTheDefaultInitialHeap() throws IOException {
    configureSite("128MiB");
    cluster.startNode("queue", "");
    Process node = cluster.startNode("storage", "-Xmx1g");

    await().atMost(TIMEOUT).until(() -> !node.isAlive() || cluster.writeRecord().exitCode() == 0);

    assertThat(node.isAlive()).as(cluster.readLog("storage")).isTrue();
  }

  @Test
  void nodeRefusesACacheAboveTheMemoryLimit() throws IOException {
    configureSite("100000GiB");
    cluster.startNode("queue", "");
    Process node = cluster.startNode("storage", JAVA_OPTIONS);

    await().atMost(TIMEOUT).until(() -> !node.isAlive() || cluster.writeRecord().exitCode() == 0);

    assertThat(node.isAlive()).as("the node accepted a write").isFalse();
    assertThat(node.exitValue()).isOne();
    assertThat(cluster.readLog("storage"))
        .contains("storage.cache_size", "do not fit in this machine's or container's memory");
  }

  @Test
  void commandReachesAHostNameWithAnUnderscore() throws Exception {
    int port = configureSite("128MiB");
    cluster.startNode("queue", "");
    cluster.startNode("storage", JAVA_OPTIONS);
    cluster.waitUntilWritable();

    Process command =
        cluster.startCommand("get", "", "get", "ada", "--address", "app_store_1:" + port);

    assertThat(command.waitFor(TIMEOUT)).isTrue();
    assertThat(cluster.readLog("get")).contains("Ada");
    assertThat(command.exitValue()).isZero();
  }

  @Test
  void nodeListensOnItsListenHostInsteadOfItsHost() throws IOException {
    int port = configureSite("128MiB");
    cluster.addConfig("listen_host = \"127.0.0.2\"");
    cluster.startNode("queue", "");
    Process node = cluster.startNode("storage", JAVA_OPTIONS);

    await()
        .atMost(TIMEOUT)
        .failFast(() -> assertThat(node.isAlive()).as(cluster.readLog("storage")).isTrue())
        .ignoreException(ConnectException.class)
        .untilAsserted(() -> openConnection("127.0.0.2", port));

    assertThatThrownBy(() -> openConnection("127.0.0.1", port))
        .isInstanceOf(ConnectException.class);
  }

  private static void openConnection(String address, int port) throws IOException {
    new Socket(InetAddress.ofLiteral(address), port).close();
  }
}
