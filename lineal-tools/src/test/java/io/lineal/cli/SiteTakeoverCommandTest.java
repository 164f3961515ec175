package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.Write;
import io.lineal.cluster.FileTrees;
import io.lineal.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;

/** {@code site takeover}, on three small sites of real processes. */
class SiteTakeoverCommandTest extends SiteLossFixture {
  private static final Write WRITE = Write.replace(Map.of("name", "Ada"));
  private static final List<String> KEYS =
      IntStream.range(0, 20).mapToObj(index -> "user" + index).toList();

  SiteTakeoverCommandTest() {
    super(/* siteCount= */ 3);
  }

  /** One test, because each step needs the state that the previous one took long to reach. */
  @Test
  void deadSiteIsTakenOverThenRetiresAndRejoins() throws IOException {
    try (LinealClient east =
        secured
            .createBuilder(
                cluster.getConfig().getSite(EAST).storageNodes().getFirst(),
                secured.readAdminToken())
            .connect()) {
      for (String key : KEYS) {
        repeatUntilPassed(() -> east.write(key, WRITE.withMasterSite(WEST).withSiteCount(3)));
      }
      checkRefusals();
      killWest();
      checkTakeover(east);
      checkToolsWorkWithoutTheSite();
      checkRetirementAndRejoin(east.getClusterId());
      repeatUntilPassed(
          () -> east.write(KEYS.getFirst(), WRITE.withMasterSite(WEST).withSiteCount(3)));
      secured.runCommand("verify").assertSuccess();
      checkTakeoverRetiresRejoinedSite();
    }
  }

  /** The order must name the incarnation that follows the rejoined one. */
  private void checkTakeoverRetiresRejoinedSite() throws IOException {
    cluster.getWan().cutSite(WEST);

    secured.runCommand("site", "takeover", "--site", "us-west", "--yes").assertSuccess();

    assertThat(secured.runCommand("site", "status", "--site", "us-west").output())
        .contains(cluster.getConfig().partitionCount() + " RETIRED");
  }

  @Test
  void siteThatWasTakenOverCanBeRemoved() throws IOException {
    killWest();
    // The command cannot tell a dead site from one that serves where the command cannot reach it.
    secured
        .runCommand("site", "takeover", "--site", "us-west", "--yes")
        .assertFailure(1, "the takeover is refused: this command cannot retire us-west");
    assertThat(secured.runCommand("site", "status", "--site", "us-east").assertSuccess().output())
        .doesNotContain("us-west fenced", "taken over");
    runTakeover("us-west").assertSuccess();

    secured.runCommand("site", "remove", "--site", "us-west").assertSuccess();

    secured.runCommand("cluster", "status").assertSuccess();
    secured.runCommand("verify").assertSuccess();
    assertThat(secured.runCommand("site", "status").assertSuccess().output()).startsWith("us-east");
  }

  private void checkRefusals() {
    secured.runCommand("site", "takeover", "--yes").assertFailure(2, "--site");
    runTakeover("nowhere").assertFailure(2, "nowhere");
    secured
        .runCommand("site", "takeover", "--site", "us-west")
        .assertFailure(2, "run this command again with --yes");
    secured
        .runCommand("site", "takeover", "--site", "us-west", "--site-is-stopped")
        .assertFailure(2, "run this command again with --yes");
    runTakeover("us-west").assertFailure(1, "refused: a surviving site still hears from us-west");
  }

  private void checkTakeover(LinealClient east) {
    assertThat(runTakeover("us-west").assertSuccess().output().lines())
        .hasSize(cluster.getConfig().partitionCount())
        .allMatch(line -> line.matches("partition \\d+  us-west taken over by .* may be lost"));
    for (String key : KEYS) {
      assertThat(east.get(key).toMap()).containsEntry("name", "Ada");
      assertThat(east.write(key, WRITE.withSiteCount(2)).version()).isGreaterThan(VERSION_STEP);
      assertThat(east.write("new " + key, WRITE).version()).isEqualTo(VERSION_STEP + 1);
    }
    runTakeover("us-west").assertSuccess();
  }

  private void checkToolsWorkWithoutTheSite() {
    CommandResult backup =
        secured.runCommand("backup", cluster.getDirectory().resolve("backup"), "--site", "us-east");
    assertThat(backup.assertSuccess().output()).contains("restorable from");
    secured.runCommand("verify").assertSuccess();
    assertThat(secured.runCommand("site", "status", "--site", "us-east").output())
        .contains("us-west taken over by");
  }

  private void checkRetirementAndRejoin(long clusterId) throws IOException {
    startWest();
    repeatUntilPassed(
        () ->
            assertThat(secured.runCommand("site", "status", "--site", "us-west").output())
                .contains("RETIRED")
                .doesNotContain("SERVING"));
    killWest();
    for (NodeConfig node : westNodes) {
      FileTrees.deleteTree(node.dataDirectory());
    }
    cluster.getWan().cutSite(WEST);
    startWest();
    repeatUntilPassed(
        () -> secured.runCommand("site", "status", "--site", "us-west").assertSuccess());
    checkRebuildSendsClusterId(clusterId);
    cluster.getWan().heal();
    CommandResult rebuild =
        secured.runCommand("site", "rebuild", "--site", "us-west", "--wait", "4m");
    assertThat(rebuild.assertSuccess().output().lines())
        .filteredOn(line -> line.contains("may be lost"))
        .hasSize(cluster.getConfig().partitionCount());
  }

  /** Like a site with an outdated file, the empty west has reached no other site. */
  private void checkRebuildSendsClusterId(long clusterId) {
    repeatUntilPassed(
        () -> {
          secured
              .runCommand("site", "rebuild", "--site", "us-west", "--wait", "1s")
              .assertFailure(1, "not finished");
          try (LinealClient west =
              secured
                  .createBuilder(
                      cluster.getConfig().getSite(WEST).storageNodes().getFirst(),
                      secured.readAdminToken())
                  .connect()) {
            assertThat(west.getClusterId()).isEqualTo(clusterId);
          }
        });
  }

  private CommandResult runTakeover(String siteNames) {
    return secured.runCommand(
        "site", "takeover", "--site", siteNames, "--yes", "--site-is-stopped", "--wait", "4m");
  }

  /** A site that has just started refuses connections and requests. */
  private static void repeatUntilPassed(ThrowingRunnable check) {
    await()
        .atMost(SecuredCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(LinealException.class)
        .untilAsserted(check);
  }
}
