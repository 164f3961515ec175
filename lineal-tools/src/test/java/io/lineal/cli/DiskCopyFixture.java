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

/** A first site that starts on copies of its disks from before the site north was added. */
abstract class DiskCopyFixture extends SiteLossFixture {
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  DiskCopyFixture(int siteCount) {
    super(siteCount);
  }

  void copyDisksAndAddSite() throws IOException {
    killWest();
    for (NodeConfig node : westNodes) {
      copyDirectory(node.dataDirectory(), getCopyPath(node));
    }
    startWest();
    cluster.waitUntilReady(TIMEOUT);
    secured.runCommand("site", "add", "--site", "north", "--wait", "4m").assertSuccess();
    cluster = LocalCluster.attach(cluster.getDirectory());
  }

  void startWestOnCopies() throws IOException {
    killWest();
    for (NodeConfig node : westNodes) {
      FileTrees.deleteTree(node.dataDirectory());
      Files.move(getCopyPath(node), node.dataDirectory());
    }
    startWest();
  }

  void runUntilOutputContains(String expected, Object... arguments) {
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
