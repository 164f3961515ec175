package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class StatusCommandTest {
  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(
          ClusterOptions.forTemporaryDirectory()
              .withSiteCount(2)
              .withStorageNodeCount(1)
              .withQueueNodeCount(1));

  StatusCommandTest() throws IOException {}

  @Test
  void showsTheClusterOfAConfigurationFileAndThenItsDeadSite() throws IOException {
    Path file = cluster.getConfigFile();
    String httpAddress =
        cluster.getConfig().getStorageNodes().getLast().getHttpAddress().toString();
    waitUntilAsserted(
        () ->
            assertThat(runCommand("cluster", "status", "--config", file).assertSuccess().output())
                .containsPattern("us-east-storage-1 +ready .* " + httpAddress + " .* 0")
                .containsPattern("us-west-queue-1 +ready")
                .endsWith("Ready\n"));

    cluster.killNode("us-east-storage-1");

    waitUntilAsserted(
        () -> {
          CommandResult result = runCommand("status", "--config", file);
          assertThat(result.exitCode()).isOne();
          assertThat(result.output())
              .contains("us-east unknown", "Not ready", "us-west does not reach us-east");
        });
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(Duration.ofMinutes(1)).untilAsserted(assertion);
  }
}
