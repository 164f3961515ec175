package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Address;
import io.lineal.protocol.Generations;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Resumes what src/test/fixtures/create_unfinished_restore.py left with release 0.2.0. */
final class RestoreUpgradeTest {
  private static final String ARCHIVE = "src/test/fixtures/0.2.0/unfinished-restore.tar.gz";

  /** The fixture's ZooKeeper records hold its ports. */
  private static final Address FIRST_ADDRESS = new Address("127.0.0.1", 17_700);

  @TempDir private Path directory;

  @Test
  void resumesRestoreWhoseNoteNamesAReplacedIncrement() throws IOException, InterruptedException {
    ReleaseFixture.runProcess(
        List.of("tar", "--no-same-owner", "-xzpf", ARCHIVE, "-C", directory.toString()));
    try (DatagramSocket _ = reservePorts();
        LocalCluster cluster =
            LocalCluster.start(ClusterOptions.forDirectory(directory.resolve("cluster")))) {
      try {
        checkRestore(cluster);
      } finally {
        cluster.stop();
      }
    }
  }

  private void checkRestore(LocalCluster cluster) {
    Path target = cluster.getDirectory();
    runCommand("get", "kept", "--directory", target, "--timeout", "10s")
        .assertFailure(1, "has not finished");

    runCommand(
            "restore",
            directory.resolve("backup"),
            "--resume",
            "--directory",
            target,
            "--timeout",
            "10s")
        .assertSuccess();

    try (LinealClient client = SiteClients.connectClient(cluster.getConfig().sites().getFirst())) {
      assertThat(Stream.of("kept", "updated", "renumbered", "deleted", "inserted"))
          .extracting(key -> client.get(key).toMap().get("password"))
          .containsExactly("first", "second", "second", null, "third");
      assertThat(client.get("kept").getVersion()).isEqualTo(Generations.getVersionBase(1) + 1);
    }
  }

  /** Another checkout on this machine may be running this test. */
  private static DatagramSocket reservePorts() {
    return await()
        .atMost(Duration.ofMinutes(10))
        .ignoreExceptions()
        .until(() -> new DatagramSocket(FIRST_ADDRESS.toSocketAddress()), Objects::nonNull);
  }
}
