package io.lineal.cli;

import static io.lineal.cli.SecuredCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.cluster.FileTrees;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.encryption.MasterKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches every file of a secured cluster and of its backups for markers in keys and values. */
final class EncryptionAtRestTest {
  private static final String KEY_MARKER = "Xq7Zw4RtKb";
  private static final String NAME_MARKER = "pW3uJd8sVe";
  private static final String VALUE_MARKER = "h9Lmc2NyGa";

  @TempDir private Path backups;

  @Test
  void noFileHasAMarkerUntilEncryptionIsDisabled() throws Exception {
    try (SecuredCluster secured = new SecuredCluster(1, 2, 1)) {
      LocalCluster cluster = secured.getCluster();
      StorageNodeConfig node = secured.getSite().storageNodes().getLast();
      Path backup = backups.resolve("encrypted");
      writeMarkers(secured, "first");
      runOnCluster(secured, "backup", backup).assertSuccess();
      awaitStatus(secured, "all data is under it");

      secured.runCommand("encryption", "add-key").assertSuccess();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> runOnCluster(secured, "encryption", "activate-key").assertSuccess());
      awaitStatus(secured, "log entries under");
      MasterKeys keys = secured.getSecurityDirectory().getMasterKeyFile().readKeys();
      secured.waitForAuditLine("'action':'load_master_keys'", "active: " + keys.activeKey());
      writeMarkers(secured, "second");
      runOnCluster(secured, "backup", backup).assertSuccess();
      cluster.killNode(node.name());
      assertThat(findMarkedFiles(cluster.getDirectory())).isEmpty();

      cluster.wipeNode(node.name());
      verifyNodeStopsWithoutKeys(secured, node);
      cluster.startNode(node.name());
      cluster.waitUntilReady(LocalCluster.START_TIMEOUT);
      runOnCluster(secured, "encryption", "retire-keys").assertFailure(1, "may still need them");
      verifyBackupNeedsItsKeys(secured, backup);
      await().atMost(TIMEOUT).until(() -> hasSegments(node));
      assertThat(findMarkedFiles(cluster.getDirectory())).isEmpty();
      assertThat(findMarkedFiles(backups)).isEmpty();

      // The control: the same search finds the markers in each kind of file.
      secured.runCommand("encryption", "disable").assertSuccess();
      awaitStatus(secured, "active key none; remaining");
      writeMarkers(secured, "third");
      runOnCluster(secured, "backup", backups.resolve("plaintext")).assertSuccess();
      assertThat(findMarkedFiles(backups)).isNotEmpty();
      for (NodeConfig marked : List.of(node, secured.getSite().queueNodes().getFirst())) {
        await().atMost(TIMEOUT).until(() -> !findMarkedFiles(marked.dataDirectory()).isEmpty());
      }
    }
  }

  /** With an empty directory, only the site's logs show that the node needs a key. */
  private static void verifyNodeStopsWithoutKeys(SecuredCluster secured, StorageNodeConfig node)
      throws IOException {
    Path file = secured.getSecurityDirectory().getMasterKeyFile().path();
    Path original = Files.move(file, file.resolveSibling("original.keys"));
    secured.getCluster().startNode(node.name());

    await().atMost(TIMEOUT).until(() -> !secured.getCluster().isRunning(node.name()));
    Files.move(original, file);

    assertThat(secured.readLog(node)).contains("is encrypted with master key", file + " has none");
  }

  private void verifyBackupNeedsItsKeys(SecuredCluster secured, Path backup) throws IOException {
    Path otherKeys =
        Files.writeString(backups.resolve("other.keys"), MasterKeys.generate().formatSecrets());
    runOnCluster(secured, "delete", KEY_MARKER + "first").assertSuccess();

    runOnCluster(secured, "restore", backup, "--prefix", KEY_MARKER, "--master-keys", otherKeys)
        .assertFailure(1, "is encrypted with master key");
    runOnCluster(secured, "restore", backup, "--prefix", KEY_MARKER, "--temp-directory", backups)
        .assertSuccess();

    assertThat(runOnCluster(secured, "get", KEY_MARKER + "first").output()).contains(VALUE_MARKER);
  }

  /** The default timeout of 2 s is too short for a busy machine. */
  private static CommandResult runOnCluster(SecuredCluster secured, Object... arguments) {
    return secured.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--timeout", "10s")).toArray());
  }

  private static void writeMarkers(SecuredCluster secured, String suffix) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                secured
                    .runCommand("set", KEY_MARKER + suffix, NAME_MARKER + "=" + VALUE_MARKER)
                    .assertSuccess());
  }

  private static void awaitStatus(SecuredCluster secured, String text) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(secured.runCommand("status").output()).contains(text));
  }

  private static boolean hasSegments(StorageNodeConfig node) throws IOException {
    return listFiles(node.dataDirectory().resolve("store")).stream()
        .anyMatch(file -> file.toString().endsWith(".segment") && file.toFile().length() > 0);
  }

  private static List<Path> findMarkedFiles(Path root) throws IOException {
    List<Path> marked = new ArrayList<>();
    for (Path file : listFiles(root)) {
      try {
        String text = Files.readString(file, ISO_8859_1);
        if (List.of(KEY_MARKER, NAME_MARKER, VALUE_MARKER).stream().anyMatch(text::contains)) {
          marked.add(file);
        }
      } catch (NoSuchFileException _) {
        // Its node has just deleted it.
      }
    }
    return marked;
  }

  private static List<Path> listFiles(Path root) throws IOException {
    List<Path> files = new ArrayList<>();
    var _ =
        FileTrees.sumFiles(
            root,
            (file, attributes) -> {
              if (attributes.isRegularFile()) {
                files.add(file);
              }
              return 0;
            });
    return files;
  }
}
