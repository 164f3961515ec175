package io.lineal.cli;

import static io.lineal.cli.DeployedCluster.JAVA_OPTIONS;
import static io.lineal.cli.DeployedCluster.TIMEOUT;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node processes whose names resolve wrongly or never, or whose disk is another site's (Q4). */
final class QueueAddressTest {
  private static final int BASE_PORT = 15_700;
  private static final List<String> QUEUE_NODES = List.of("queue-1", "queue-2", "queue-3");
  private static final String SERVING_MESSAGE = "has caught up and is serving";
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(5);

  @TempDir Path directory;
  private DeployedCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new DeployedCluster(directory, BASE_PORT);
    cluster.addConfig("storage.cache_size = \"128MiB\"");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void queueNodeAtTwoMembersAddressesIsNoMajority() throws IOException {
    configureSiteWithHostNames(/* sharesPorts= */ true);
    String hostsOption = writeHostsFile("hosts", "127.0.0.11", "127.0.0.12", "127.0.0.13");
    startSite(hostsOption, hostsOption);
    String staleOption = writeHostsFile("stale-hosts", "127.0.0.12", "127.0.0.12", "127.0.0.13");
    cluster.killNode("storage");
    cluster.startNode("storage", JAVA_OPTIONS + " " + staleOption);
    cluster.waitUntilWritable();

    cluster.killNode("queue-1");
    cluster.killNode("queue-3");

    assertThat(cluster.writeRecord().exitCode()).as("exit code of the write").isNotZero();
  }

  /** A stopped process closes no connection, like a host that has vanished. */
  @Test
  void leaderFollowsAQueueNodeFromASilentAddressToANewOne() throws Exception {
    configureSiteWithHostNames(/* sharesPorts= */ false);
    String hostsOption = writeHostsFile("hosts", "127.0.0.11", "127.0.0.12", "127.0.0.13");
    startSite(hostsOption, hostsOption);

    String command = "kill -STOP " + cluster.getProcess("queue-1").pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    Files.move(directory.resolve("queue-1"), directory.resolve("old-disk"));
    writeHostsFile("hosts", "127.0.0.14", "127.0.0.12", "127.0.0.13");
    cluster.startNode("queue-1", hostsOption);
    cluster.waitForLog("queue-1", SERVING_MESSAGE, 2);
    cluster.waitUntilWritable();
    cluster.killNode("queue-2");

    cluster.waitUntilWritable();
  }

  @Test
  void writesSucceedWhileTheLookupOfADeadQueueNodeBlocks() throws IOException {
    configureSiteWithHostNames(/* sharesPorts= */ false);
    startSite("", getBlockingOption());

    Files.createFile(getBlockedLookupsFile());
    cluster.killNode("queue-3");
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              assertWriteSucceeds();
              return Files.readString(getBlockedLookupsFile()).contains("queue-3.test");
            });

    assertWritesKeepSucceeding();
  }

  @Test
  void tlsConnectionToARestartedQueueNodeNeedsNoReverseLookup() throws IOException {
    cluster.addConfig("security_directory = \"security\"");
    configureSiteWithAddresses();
    cluster.createCredentials();
    startSite("", getBlockingOption());

    Files.createFile(getBlockedLookupsFile());
    cluster.killNode("queue-3");
    cluster.startNode("queue-3", "");
    cluster.waitForLog("queue-3", SERVING_MESSAGE, 2);
    assertWritesKeepSucceeding();
    cluster.killNode("queue-2");

    await().atMost(TIMEOUT).untilAsserted(this::assertWriteSucceeds);
  }

  @Test
  void onlyTheQueueNodeWithAnotherSitesDiskExits() throws Exception {
    configureSiteWithAddresses();
    cluster.addSite("east");
    cluster.addStorageNode("east-storage", "127.0.0.1");
    cluster.addQueueNode("east-queue", "127.0.0.1");
    cluster.startNode("east-queue", "");
    cluster.startNode("east-storage", JAVA_OPTIONS);
    startSite("", "");
    cluster.killNode("east-queue");
    cluster.killNode("queue-1");
    Files.move(directory.resolve("queue-1"), directory.resolve("old-disk"));
    Files.move(directory.resolve("east-queue"), directory.resolve("queue-1"));

    Process misplacedNode = cluster.startNode("queue-1", "");
    cluster.killNode("queue-2");
    cluster.startNode("queue-2", "");

    assertThat(misplacedNode.waitFor(TIMEOUT)).as("queue-1 has exited").isTrue();
    assertThat(cluster.readLog("queue-1")).contains("site east", "site west");
    cluster.waitUntilWritable();
  }

  private void configureSiteWithHostNames(boolean sharesPorts) throws IOException {
    cluster.addConfig("insecure = true");
    cluster.addSite("west");
    cluster.addStorageNode("storage", "127.0.0.1");
    for (String name : QUEUE_NODES) {
      if (sharesPorts) {
        cluster.setNextPort(BASE_PORT + 10);
      }
      cluster.addQueueNode(name, name + ".test");
    }
  }

  private void configureSiteWithAddresses() throws IOException {
    cluster.addSite("west");
    cluster.addStorageNode("storage", "127.0.0.1");
    for (String name : QUEUE_NODES) {
      cluster.addQueueNode(name, "127.0.0.1");
    }
  }

  private void startSite(String queueOptions, String storageOptions) throws IOException {
    for (String name : QUEUE_NODES) {
      cluster.startNode(name, queueOptions);
    }
    QUEUE_NODES.forEach(name -> cluster.waitForLog(name, SERVING_MESSAGE, 1));
    cluster.startNode("storage", JAVA_OPTIONS + " " + storageOptions);
    cluster.waitUntilWritable();
  }

  /** Returns the JVM options that resolve the queue nodes' names with the file. */
  private String writeHostsFile(String fileName, String... queueAddresses) throws IOException {
    List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
    for (int index = 0; index < queueAddresses.length; index++) {
      lines.add(queueAddresses[index] + " " + QUEUE_NODES.get(index) + ".test");
    }
    Path file = directory.resolve(fileName);
    Files.move(Files.write(directory.resolve("hosts.tmp"), lines), file, ATOMIC_MOVE);
    return "-Dsun.net.inetaddr.ttl=0 -Djdk.net.hosts.file=" + file;
  }

  private Path getBlockedLookupsFile() {
    return directory.resolve("blocked-lookups");
  }

  private String getBlockingOption() {
    return "-D" + BlockingResolverProvider.FILE_PROPERTY + "=" + getBlockedLookupsFile();
  }

  private void assertWriteSucceeds() throws IOException {
    CommandResult result = cluster.writeRecord();
    assertThat(result.exitCode())
        .as("%sBlocked: %s", result.errors(), Files.readString(getBlockedLookupsFile()))
        .isZero();
  }

  private void assertWritesKeepSucceeding() throws IOException {
    long endNanos = System.nanoTime() + OBSERVATION_TIME.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      assertWriteSucceeds();
    }
  }
}
