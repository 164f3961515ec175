package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.admin.SiteAdmin;
import io.lineal.admin.SiteReport.State;
import io.lineal.backup.RestorePoint;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.cluster.FileTrees;
import io.lineal.config.NodeConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.encryption.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;

/** The {@code site} commands, on two small sites of real processes. */
class SiteCommandTest extends SiteLossFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final String KEY = "user";

  /** Its slot is 0, so the west is its insert site. */
  private static final String LOST_KEY = "{3560}lost";

  private static final Map<String, String> FIELDS = Map.of("name", "Ada");
  private static final Write WRITE = Write.replace(FIELDS);

  SiteCommandTest() {
    super(/* siteCount= */ 2);
  }

  /** One test, because each step needs the state that the previous one took long to reach. */
  @Test
  void siteIsDrainedThenDestroyedAndRebuilt() throws IOException {
    checkRefusals();

    try (LinealClient east =
        secured.createBuilder(getStorageNode(EAST), secured.readAdminToken()).connect()) {
      checkDrain(east);
      checkRebuild(east);
      checkNextBackupLacksTheLostInsert();
    }
    checkOldDisksRetire();
  }

  private void checkRefusals() throws IOException {
    secured.runCommand("site", "drain").assertFailure(2, "--site");
    Path tokenFile = cluster.getDirectory().resolve("writer.token");
    Files.writeString(tokenFile, secured.addIdentity("writer", "--rights", "read,write"));
    runAtWest("drain", "--token-file", tokenFile).assertFailure(1, "lacks the admin right");
    secured.waitForAuditLine("'allowed':false,'identity':'writer'", "'drain-site'");
  }

  private void checkDrain(LinealClient east) throws IOException {
    writeUntilAcknowledged(east, KEY, WRITE.withMasterSite(WEST));

    JsonNode report = runAtWest("drain").parseJson();

    assertThat(report.findValuesAsText("state")).containsOnly("DRAINED");
    assertThat(report.findValuesAsText("insert_site")).containsOnly("us-east");
    killWest();
    assertThat(writeUntilAcknowledged(east, KEY, WRITE).masterSite()).isEqualTo(EAST);
    assertThat(writeUntilAcknowledged(east, "new user", WRITE).masterSite()).isEqualTo(EAST);
    Path backup = cluster.getDirectory().resolve("drained-backup");
    assertThat(
            secured
                .runCommand("backup", backup, "--site", "us-east", "--timeout", "10s")
                .assertSuccess()
                .output())
        .contains("restorable from");
    startWest();
    waitUntilWestIs(State.DRAINED);
    runAtWest("undrain").assertSuccess();
  }

  private void checkRebuild(LinealClient east) throws IOException {
    long version =
        writeUntilAcknowledged(east, KEY, WRITE.withMasterSite(WEST).withSiteCount(2)).version();
    backUpInsertThatOnlyWestHas();
    killWest();
    for (NodeConfig node : westNodes) {
      Files.move(node.dataDirectory(), getOldDirectory(node));
    }
    cluster.startNode(getStorageNode(EAST).name());
    startWest();
    waitUntilWestIs(State.LOST);
    assertThat(runAtWest("status").output()).contains("LOST");

    JsonNode report = runAtWest("rebuild").parseJson();

    assertThat(report.findValuesAsText("state")).containsOnly("SERVING");
    assertThat(report.findValues("losses")).map(JsonNode::size).containsOnly(1);
    VersionedRecord record =
        awaitIgnoringRefusals()
            .until(() -> east.get(KEY, ReadOptions.ANY), found -> found.getVersion() > version);
    assertThat(record.getVersion()).isEqualTo(version + VERSION_STEP);
    assertThat(record.toMap()).isEqualTo(FIELDS);
    awaitIgnoringRefusals()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> east.write(KEY, WRITE.ifVersion(version)))
                    .isInstanceOf(ConditionFailedException.class));
    assertThat(writeUntilAcknowledged(east, KEY, WRITE).version())
        .isGreaterThan(record.getVersion());
  }

  /** The east's storage node stays down, so that it imports nothing. */
  private void backUpInsertThatOnlyWestHas() throws IOException {
    try (LinealClient west = secured.createBuilder(secured.readAdminToken()).connect()) {
      awaitIgnoringRefusals()
          .until(
              () -> new SiteAdmin(west).fetchReport().partitions().getFirst(),
              partition -> "us-west".equals(partition.insertSite()));
      writeUntilAcknowledged(west, "{3560}kept", WRITE.withSiteCount(2));
      cluster.killNode(getStorageNode(EAST).name());
      writeUntilAcknowledged(west, LOST_KEY, WRITE);
    }
    runBackup().assertFailure(1, "a site is unreachable");
    assertThat(listRestoredKeys()).contains(LOST_KEY);
  }

  private void checkNextBackupLacksTheLostInsert() throws IOException {
    assertThat(runBackup().output()).contains("000002: full");
    assertThat(listRestoredKeys()).contains(KEY).doesNotContain(LOST_KEY);
  }

  private CommandResult runBackup() {
    return secured.runCommand("backup", getBackupDirectory(), "--timeout", "10s");
  }

  private List<String> listRestoredKeys() throws IOException {
    List<String> keys = new ArrayList<>();
    RestorePoint.select(getBackupDirectory(), null)
        .withKeyring(Keyring.load(secured.getSecurityDirectory().getMasterKeyFile()))
        .readRecords(cluster.getDirectory(), record -> keys.add(record.getKey().toString()));
    return keys;
  }

  private Path getBackupDirectory() {
    return cluster.getDirectory().resolve("backup");
  }

  private StorageNodeConfig getStorageNode(int site) {
    return cluster.getConfig().sites().get(site).storageNodes().getFirst();
  }

  private void checkOldDisksRetire() throws IOException {
    killWest();
    for (NodeConfig node : westNodes) {
      FileTrees.deleteTree(node.dataDirectory());
      Files.move(getOldDirectory(node), node.dataDirectory());
    }
    startWest();
    waitUntilWestIs(State.RETIRED);

    runAtWest("rebuild").assertFailure(1, "from before its last rebuild");
  }

  /** A starting site refuses connections, and then has no leaders. */
  private void waitUntilWestIs(State expected) {
    awaitIgnoringRefusals()
        .until(
            () -> {
              try (LinealClient west = secured.createBuilder(secured.readAdminToken()).connect()) {
                return new SiteAdmin(west).fetchReport().partitions();
              }
            },
            partitions -> partitions.stream().allMatch(partition -> partition.state() == expected));
  }

  private CommandResult runAtWest(Object... arguments) {
    return secured.runCommand(
        Stream.of(
                Stream.of("site"),
                Stream.of(arguments),
                Stream.of("--site", "us-west", "--timeout", "10s", "--json"))
            .flatMap(words -> words)
            .toArray());
  }

  private static WriteResult writeUntilAcknowledged(LinealClient client, String key, Write write) {
    return awaitIgnoringRefusals().until(() -> client.write(key, write), Objects::nonNull);
  }

  private static ConditionFactory awaitIgnoringRefusals() {
    return await().atMost(TIMEOUT).ignoreExceptionsInstanceOf(LinealException.class);
  }

  private static Path getOldDirectory(NodeConfig node) {
    return node.dataDirectory().resolveSibling(node.name() + ".old");
  }
}
