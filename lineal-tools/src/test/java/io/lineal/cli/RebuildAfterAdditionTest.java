package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.cluster.FileTrees;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code site rebuild} of a site whose disk copies are older than another site's addition. */
class RebuildAfterAdditionTest extends SiteLossFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  RebuildAfterAdditionTest() {
    super(/* siteCount= */ 1);
  }

  @Test
  void rebuildRegistersTheAddedSite() throws IOException {
    String westName = secured.getSite().name();
    killWest();
    for (NodeConfig node : westNodes) {
      copyDirectory(node.dataDirectory(), getCopyPath(node));
    }
    startWest();
    cluster.waitUntilReady(TIMEOUT);
    secured.runCommand("site", "add", "--site", "north", "--wait", "4m").assertSuccess();
    cluster = LocalCluster.attach(cluster.getDirectory());
    runUntilOutputContains("", "set", "user", "name=Ada", "--sites", "2", "--site", westName);
    killWest();
    for (NodeConfig node : westNodes) {
      FileTrees.deleteTree(node.dataDirectory());
      Files.move(getCopyPath(node), node.dataDirectory());
    }
    startWest();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(secured.runCommand("site", "status", "--site", westName).output())
                    .contains("LOST"));

    secured.runCommand("site", "rebuild", "--site", westName, "--wait", "4m").assertSuccess();

    runUntilOutputContains("Ada", "get", "user", "--site", westName);
  }

  private void runUntilOutputContains(String expected, Object... arguments) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(secured.runCommand(arguments).assertSuccess().output())
                    .contains(expected));
  }

  private static Path getCopyPath(NodeConfig node) {
    return node.dataDirectory().resolveSibling(node.name() + ".copy");
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
