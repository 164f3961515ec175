package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs the record commands against two sites of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RecordCommandsTest {
  private record Result(int exitCode, String out, String err) {
    JsonNode parseJson() throws IOException {
      return new ObjectMapper().readTree(out);
    }
  }

  private final LocalCluster cluster;
  private final String secondSite;

  RecordCommandsTest() throws IOException {
    cluster =
        LocalCluster.start(
            ClusterOptions.forTemporaryDirectory()
                .withSiteCount(2)
                .withStorageNodeCount(1)
                .withQueueNodeCount(1));
    secondSite = cluster.getConfig().sites().get(1).name();
  }

  @AfterAll
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void onlyTheOwnerCanReadDataDirectories() throws IOException {
    for (NodeConfig node : cluster.getConfig().getNodes()) {
      assertThat(Files.getPosixFilePermissions(node.dataDirectory()))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void sessionSeesItsWriteAtAnotherSite() throws IOException {
    String token =
        runCommand("set", "traveller", "password=a=b", "name=Ada", "--json")
            .parseJson()
            .get("session")
            .asText();
    Result read =
        runCommand(
            "get", "traveller", "--site", secondSite, "--session", token, "--fields", "password");
    assertThat(read.out().lines().skip(1)).containsExactly("  password=a=b");
    assertThat(read.exitCode()).isZero();
  }

  @Test
  void failedConditionAndAbsentRecordExitWithOne() throws IOException {
    assertThat(runCommand("set", "account", "name=Ada", "--if-absent").exitCode()).isZero();
    Result mismatch = runCommand("delete", "account", "--if-version", "7", "--json");
    assertThat(mismatch.exitCode()).isEqualTo(1);
    assertThat(mismatch.parseJson().get("error").asText()).isEqualTo("condition_failed");

    assertThat(runCommand("delete", "account", "--if-version", "1").exitCode()).isZero();
    Result absent = runCommand("get", "account", "--json");
    assertThat(absent.exitCode()).isEqualTo(1);
    assertThat(absent.parseJson().get("version").asLong()).isEqualTo(2);
  }

  @Test
  void failedConditionReturnsATokenWithItsVersion() throws IOException {
    String token = runCommand("set", "shown", "a=1", "--json").parseJson().get("session").asText();

    JsonNode mismatch = runCommand("set", "shown", "a=2", "--if-absent", "--json").parseJson();

    assertThat(mismatch.path("error").asText()).isEqualTo("condition_failed");
    assertThat(mismatch.path("session").asText()).isEqualTo(token);
  }

  @Test
  void keyThatStartsLikeAShortOptionNeedsTheEndOfOptions() {
    for (String key : List.of("-h3kQ9", "-V3kQ9", "-hV")) {
      assertThat(runCommand("delete", key).exitCode()).as(key).isEqualTo(2);
      CommandResult result =
          CommandResult.runCommand(
              "set", "--directory", cluster.getDirectory(), "--timeout", "10s", "--", key, "a=1");
      assertThat(result.assertSuccess().output()).startsWith(key);
    }
  }

  @Test
  void incrementsAndSetsIfAbsentFromBothSites() throws IOException {
    assertThat(runCommand("increment", "post", "likes").out()).contains("value 1");
    Result remote =
        runCommand("increment", "post", "likes", "-70000", "--site", secondSite, "--json");
    assertThat(remote.parseJson().get("value").asLong()).isEqualTo(-69_999);
    assertThat(runCommand("set-if-absent", "post", "owner=Ada").out()).doesNotContain("unchanged");
    assertThat(runCommand("set-if-absent", "post", "owner=Grace", "--site", secondSite).out())
        .contains("unchanged");

    assertThat(runCommand("increment", "post", "owner").err()).contains("not a 64-bit decimal");
    assertThat(runCommand("increment", "post", "likes", Long.toString(Long.MIN_VALUE)).err())
        .contains("overflow");
    assertThat(runCommand("get", "post").out().lines().skip(1))
        .containsExactly("  likes=-69999", "  owner=Ada");
  }

  @Test
  void invalidArgumentsExitWithTwo() {
    assertThat(runCommand("set", "key", "name").exitCode()).isEqualTo(2);
    assertThat(runCommand("set", "key", "a=b", "--if-absent", "--if-present").exitCode())
        .isEqualTo(2);
    assertThat(runCommand("move", "key", "nowhere").exitCode()).isEqualTo(2);
    assertThat(runCommand("get", "key", "--session", "corrupt").err())
        .startsWith("invalid session token");
  }

  @Test
  void locateShowsMoveAtEveryReplica() {
    assertThat(runCommand("set", "moved", "name=Ada").exitCode()).isZero();
    assertThat(runCommand("move", "moved", secondSite).exitCode()).isZero();
    await()
        .untilAsserted(
            () ->
                assertThat(runCommand("locate", "moved").out().lines())
                    .hasSize(3)
                    .allMatch(line -> line.endsWith("version 2  master " + secondSite)));
  }

  @Test
  void importedRecordsAreScannedAndExported(@TempDir Path directory) throws IOException {
    Path input =
        Files.writeString(
            directory.resolve("in.csv"), "id,name\nrow:1,Ada\ninvalid\nrow:2,Grace\n");
    Result imported =
        runCommand("import", input.toString(), "--key-column", "id", "--master-site", secondSite);
    assertThat(imported.out()).startsWith("2 imported, 0 skipped as existing, 1 invalid");
    assertThat(imported.err()).contains("line 3");
    assertThat(imported.exitCode()).isEqualTo(1);
    assertThat(scanKeys()).containsOnlyOnce("row:1", "row:2");

    Path output = directory.resolve("out.csv");
    assertThat(runCommand("export", output.toString(), "--fields", "name").exitCode()).isZero();
    assertThat(Files.readAllLines(output)).contains("row:2," + secondSite + ",,Grace,");
    assertThat(runCommand("export", output.toString(), "--fields", "name").err())
        .contains("--overwrite");
  }

  private List<String> scanKeys() throws IOException {
    JsonNode page = runCommand("scan", "--limit", "1", "--json").parseJson();
    List<String> keys = new ArrayList<>(page.findValuesAsText("key"));
    while (page.hasNonNull("cursor")) {
      page =
          runCommand("scan", "--limit", "1", "--json", "--cursor", page.get("cursor").asText())
              .parseJson();
      keys.addAll(page.findValuesAsText("key"));
    }
    return keys;
  }

  private Result runCommand(String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.addAll(
        List.of("--directory", cluster.getDirectory().toString(), "--timeout", "10s"));
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Lineal.createCommandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(allArguments.toArray(String[]::new));
    return new Result(exitCode, out.toString(), err.toString());
  }
}
