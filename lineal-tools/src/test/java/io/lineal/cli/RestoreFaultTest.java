package io.lineal.cli;

import static io.lineal.cli.CommandResult.runAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import io.lineal.backup.Backup;
import io.lineal.backup.Restore;
import io.lineal.backup.RestorePoint;
import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Settings;
import io.lineal.protocol.Generations;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.admin.ReplicaCommand;
import io.lineal.protocol.admin.ReplicaCommand.CloseForRestore;
import io.lineal.protocol.admin.ReplicaCommand.DrainSite;
import io.lineal.protocol.admin.ReplicaCommand.FinishRestore;
import io.lineal.protocol.admin.ReplicaCommand.StartRestore;
import io.lineal.status.NodeStatus;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Restores and backups beside other clients, other commands and cut links, on two sites. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RestoreFaultTest {
  private static final int WEST = 0;
  private static final int EAST = 1;
  private static final ClusterOptions OPTIONS =
      ClusterOptions.forTemporaryDirectory()
          .withSiteCount(2)
          .withPartitionCount(2)
          .withStorageNodeCount(1)
          .withQueueNodeCount(1);
  private static final ClusterOptions TARGET_OPTIONS =
      OPTIONS.withSetting(Settings.GENERATION, "1");

  private final LocalCluster source = LocalCluster.start(OPTIONS);
  private final LinealClient sourceEast = connectClient(source, EAST);
  @TempDir private Path directory;

  RestoreFaultTest() throws IOException {}

  @AfterAll
  void closeSource() throws IOException {
    sourceEast.close();
    source.close();
  }

  @Test
  void refusesClusterThatAClientWritesToAndLeavesItOpen() throws IOException {
    Path backup = directory.resolve("week-01");
    setPassword(sourceEast, "user", "from backup");
    runAt(source, "backup", backup).assertSuccess();
    try (LocalCluster target = LocalCluster.start(TARGET_OPTIONS);
        LinealClient west = connectClient(target, WEST);
        LinealClient east = connectClient(target, EAST)) {
      checkRefusalOfDrainedSite(target, west, backup);
      failBeforeClosing(west, backup);
      setPassword(east, "user", "from client");
      runAt(target, "restore", backup, "--resume").assertFailure(1, "the cluster has records");
      write(east, "user", Write.delete());
      assertThat(west.get(Key.of("user"), ReadOptions.LATEST).isPresent()).isFalse();

      // The write is at the other site only, and follows the last check of the open cluster.
      target.getWan().setRoundTrip(WEST, EAST, Duration.ofMillis(400));
      LinealClient racing =
          runBeforeCommand(west, new CloseForRestore(), () -> setPassword(east, "user", "late"));
      assertThatThrownBy(() -> restore(racing, backup, /* resume= */ true))
          .hasMessageContaining("a client wrote to the cluster");

      assertThat(runAt(target, "get", "user", "--consistency", "latest").assertSuccess().output())
          .contains("late");
      runAt(target, "restore", backup, "--resume").assertFailure(1, "a client wrote");
    }
  }

  @Test
  void resumeOpensAClusterThatAClientWroteToJustBeforeTheKilledRestoreClosedIt() throws Exception {
    Path backup = directory.resolve("backup");
    runAt(source, "backup", backup).assertSuccess();
    try (LocalCluster target = LocalCluster.start(TARGET_OPTIONS.withSiteCount(1));
        LinealClient client = connectClient(target, WEST)) {
      Admin admin = client.getAdmin();
      LinealClient killed =
          runBeforeCommand(
              client,
              new CloseForRestore(),
              () -> {
                write(client, "user", Write.replace(Map.of("password", "late")));
                admin.runCommandAsync(admin.getNodeIds().getFirst(), new CloseForRestore()).join();
                throw new CancellationException();
              });
      assertThatThrownBy(() -> restore(killed, backup, /* resume= */ false))
          .isInstanceOf(CancellationException.class);
      await()
          .atMost(LocalCluster.START_TIMEOUT)
          .until(() -> runAt(target, "get", "user").errors().contains("has not finished"));

      runAt(target, "restore", backup, "--resume").assertFailure(1, "a client wrote");

      assertThat(runAt(target, "get", "user").assertSuccess().output()).contains("late");
    }
  }

  @Test
  void passesKeepMastersAndOpenOnlySitesThatHaveEveryRecord() throws Exception {
    Path backup = directory.resolve("week-02");
    Path olderBackup = directory.resolve("week-01");
    setPassword(sourceEast, "traveler", "first");
    write(sourceEast, "large", Write.replace(Map.of("photo", "none")).withMasterSite(WEST));
    setPassword(sourceEast, "erased", "first");
    write(sourceEast, "erased", Write.delete());
    runAt(source, "backup", olderBackup).assertSuccess();
    runAt(source, "backup", backup).assertSuccess();
    try (LocalCluster target = LocalCluster.start(TARGET_OPTIONS);
        LinealClient west = connectClient(target, WEST);
        LinealClient east = connectClient(target, EAST)) {
      checkGenerationOfNeighbor(target, backup, olderBackup);

      Path copy = Files.createDirectories(directory.resolve("elsewhere/week-02"));
      Files.move(olderBackup.resolve("000001"), copy.resolve("000001"));
      failBeforeClosing(west, copy);

      List<CommandResult> overlapping = new ArrayList<>();
      new Restore(
              west,
              RestorePoint.select(backup, null),
              _ -> overlapping.add(runAt(target, "restore", backup, "--resume")))
          .restoreRecords(directory, /* resume= */ false, /* keepClosed= */ true);
      overlapping.getFirst().assertFailure(1, "is running");
      runAt(target, "restore", copy, "--resume").assertFailure(1, "another restore has closed");
      runAt(target, "get", "traveler").assertFailure(1, "has not finished");

      for (int pass = 2; pass <= 4; pass++) {
        write(sourceEast, "traveler", Write.update(Map.of("pass", Integer.toString(pass))));
        runAt(source, "backup", backup).assertSuccess();
        runAt(target, "restore", backup, "--resume", "--keep-closed").assertSuccess();
      }
      checkRenumberedIncrement(target, backup);

      // The west masters this record, which takes about two seconds to reach the east.
      String photo = "x".repeat(200_000);
      write(sourceEast, "large", Write.replace(Map.of("photo", photo)).withMasterSite(WEST));
      runAt(source, "backup", backup).assertSuccess();
      target.getWan().setBandwidth(WEST, EAST, 100_000);
      List<String> lags = new ArrayList<>();
      restore(
          runBeforeCommand(
              west, new FinishRestore(), () -> lags.addAll(compareCursors(west, east))),
          backup,
          /* resume= */ true);

      assertThat(lags).isEmpty();
      assertThat(east.get(Key.of("large"), ReadOptions.ANY).getString("photo")).isEqualTo(photo);
      assertThat(east.get("traveler").getString("pass")).isEqualTo("4");
      assertThat(east.get("traveler").getMasterSite()).isEqualTo(EAST);
      assertThat(east.get("erased").isPresent()).isFalse();
      assertThat(east.get("erased").getVersion()).isEqualTo(Generations.getVersionBase(1) + 1);
    }
  }

  @Test
  void siteCommandsEndInAClosedCluster() throws IOException {
    try (LocalCluster target = LocalCluster.start(TARGET_OPTIONS);
        LinealClient east = connectClient(target, EAST)) {
      sendCommand(east, new StartRestore());
      waitForEastState(target, "RESTORING");
      runAt(target, "site", "drain", "--site", "us-east").assertFailure(1, "restore has finished");
      sendCommand(east, new DrainSite());
      waitForEastState(target, "DRAINING");

      for (String order : List.of("undrain", "rebuild", "add")) {
        assertThat(
                runAt(target, "site", order, "--site", "us-east", "--wait", "2m")
                    .assertSuccess()
                    .output())
            .contains("RESTORING");
      }
    }
  }

  @Test
  void fullBackupHasNoValueThatAnotherSiteDeletedBeforeItsStart() throws Exception {
    Path backup = directory.resolve("backup");
    try (LinealClient west = connectClient(source, WEST)) {
      setPassword(sourceEast, "forgotten", "erased-secret");
      assertThat(west.get(Key.of("forgotten"), ReadOptions.LATEST).isPresent()).isTrue();
      source.getWan().cutLink(WEST, EAST);
      write(sourceEast, "forgotten", Write.delete());
      CompletableFuture<?> healed =
          CompletableFuture.runAsync(
              this::healSource, CompletableFuture.delayedExecutor(6, TimeUnit.SECONDS));

      Backup.Result result = new Backup(west, backup, _ -> {}).writeIncrement();

      healed.join();
      assertThat(result.increment().manifest().missingSites()).isEmpty();
    }
    try (Stream<Path> files = Files.list(backup.resolve("000001"))) {
      for (Path file : files.toList()) {
        assertThat(file).content(StandardCharsets.ISO_8859_1).doesNotContain("erased-secret");
      }
    }
  }

  /** Such an attempt leaves its note. */
  private void failBeforeClosing(LinealClient client, Path backup) {
    LinealClient failing =
        runBeforeCommand(
            client,
            new CloseForRestore(),
            () -> {
              throw new CancellationException();
            });
    assertThatThrownBy(() -> restore(failing, backup, /* resume= */ false))
        .isInstanceOf(CancellationException.class);
  }

  /** A site has one storage node, which therefore gets the command for every partition. */
  private static void sendCommand(LinealClient client, ReplicaCommand command) {
    Admin admin = client.getAdmin();
    var _ = admin.runCommandAsync(admin.getNodeIds().getFirst(), command).join();
  }

  private static void waitForEastState(LocalCluster cluster, String expectedState) {
    await()
        .atMost(LocalCluster.START_TIMEOUT)
        .until(
            () ->
                runAt(cluster, "site", "status", "--site", "us-east")
                    .output()
                    .contains("2 " + expectedState));
  }

  private static void checkRefusalOfDrainedSite(
      LocalCluster target, LinealClient west, Path backup) {
    runAt(target, "site", "drain", "--site", "us-east").assertSuccess();

    runAt(target, "restore", backup).assertFailure(1, "is drained");

    assertThat(west.get(Key.of("user"), ReadOptions.LATEST).isPresent()).isFalse();
    runAt(target, "site", "undrain", "--site", "us-east").assertSuccess();
    Admin admin = west.getAdmin();
    await()
        .atMost(LocalCluster.START_TIMEOUT)
        .until(
            () ->
                NodeStatus.parseJson(admin.getNodeStatusAsync(admin.getLeader(0)).join())
                    .streamReplicas()
                    .allMatch(replica -> replica.siteCondition().drainedSites().isEmpty()));
  }

  private void healSource() {
    try {
      source.getWan().heal();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void checkGenerationOfNeighbor(LocalCluster target, Path backup, Path neighbor)
      throws IOException {
    Path note =
        Files.writeString(
            neighbor.resolve("restored-into-generation-1"),
            "cluster 0000000000000001, restored to the end of increment 000001\nfinished\n");
    runAt(target, "restore", backup).assertFailure(1, "restore.generation=2");
    Files.delete(note);
  }

  /** Replaces increment 4, which the cluster has, by a later one, and then brings it back. */
  private void checkRenumberedIncrement(LocalCluster target, Path backup) throws IOException {
    Path increment = backup.resolve("000004");
    Path original = Files.move(increment, directory.resolve("original"));
    setPassword(sourceEast, "renumbered", "first");
    runAt(source, "backup", backup).assertSuccess();

    runAt(target, "restore", backup, "--resume").assertFailure(1, "is not the increment");

    MoreFiles.deleteRecursively(increment);
    Files.move(original, increment);
  }

  /** Returns a text for each partition whose cursor differs between the sites of two clients. */
  private static List<String> compareCursors(LinealClient first, LinealClient second)
      throws IOException {
    List<String> expected = fetchCursors(first);
    return fetchCursors(second).stream().filter(cursor -> !expected.contains(cursor)).toList();
  }

  private static List<String> fetchCursors(LinealClient client) throws IOException {
    Admin admin = client.getAdmin();
    return NodeStatus.parseJson(admin.getNodeStatusAsync(admin.getNodeIds().getFirst()).join())
        .streamReplicas()
        .map(replica -> replica.partition() + ": " + replica.cursor())
        .toList();
  }

  private void restore(LinealClient client, Path backup, boolean resume)
      throws IOException, InterruptedException {
    new Restore(client, RestorePoint.select(backup, null), _ -> {})
        .restoreRecords(directory, resume, /* keepClosed= */ false);
  }

  /** Returns a view of {@code client} that runs {@code action} before it first sends a command. */
  private static LinealClient runBeforeCommand(
      LinealClient client, Object command, Executable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    Admin admin =
        Reflection.newProxy(
            Admin.class,
            (_, method, arguments) -> {
              if (arguments != null
                  && List.of(arguments).contains(command)
                  && !hasRun.getAndSet(true)) {
                action.execute();
              }
              return invokeMethod(client.getAdmin(), method, arguments);
            });
    return Reflection.newProxy(
        LinealClient.class,
        (_, method, arguments) ->
            method.getName().equals("getAdmin") ? admin : invokeMethod(client, method, arguments));
  }

  private static Object invokeMethod(Object target, Method method, Object @Nullable [] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private static void setPassword(LinealClient client, String key, String password) {
    write(client, key, Write.replace(Map.of("password", password)).withMasterSite(EAST));
  }

  private static void write(LinealClient client, String key, Write write) {
    client.write(Key.of(key), write.withTimeout(Limits.MAX_TIMEOUT));
  }

  private static LinealClient connectClient(LocalCluster cluster, int site) {
    return SiteClients.connectClient(cluster.getConfig().sites().get(site));
  }
}
