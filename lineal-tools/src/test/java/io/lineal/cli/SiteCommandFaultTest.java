package io.lineal.cli;

import static io.lineal.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The site and prefix commands with an outdated file, a cut, and a site that was never added. */
class SiteCommandFaultTest extends SiteLossFixture {
  private static final String PREFIX = "session:";

  SiteCommandFaultTest() {
    super(/* siteCount= */ 3);
  }

  /** One test, because the cluster takes long to start. */
  @Test
  void commandsReportOnlyWhatTheyHaveDone() throws IOException {
    checkOutdatedFile();
    checkPrefixRemovalDuringCut();
    startSiteWithoutAddingIt();
    secured
        .runCommand("site", "drain", "--site", "sa-east", "--wait", "1s")
        .assertFailure(1, "not every partition has accepted the order");
    checkTakeoverAndRemoval();
  }

  private void checkOutdatedFile() throws IOException {
    Path file = cluster.getDirectory().resolve("outdated.toml");
    Files.writeString(
        file,
        Files.readString(cluster.getConfigFile())
            .replace("us-west", "swapped")
            .replace("us-east", "us-west")
            .replace("swapped", "us-east"));
    Path tokenFile = secured.getSecurityDirectory().getAdminTokenFile();
    String mismatch = "the configured addresses of us-east are those of us-west";

    runCommand("site", "drain", "--site", "us-east", "--config", file, "--token-file", tokenFile)
        .assertFailure(2, mismatch);
    CommandResult status = runCommand("status", "--config", file, "--token-file", tokenFile);

    assertThat(status.output()).contains("Not ready", mismatch);
    assertThat(fetchSiteStatus("us-west")).doesNotContain("DRAIN");
  }

  /** The west orders no insert under the outer prefix, so it can be cut off during a change. */
  private void checkPrefixRemovalDuringCut() throws IOException {
    setPrefix("token:", "us-east");
    cluster.getWan().cutSite(WEST);
    setPrefix("token:eu:", "eu-west");

    secured
        .runCommand("prefix", "remove", "token:eu:", "--site", "us-west", "--wait", "4s")
        .assertFailure(1, "not finished");
    secured
        .runCommand("site", "add", "--site", "us-east", "--wait", "2s")
        .assertFailure(1, "waiting for the writes of us-west");

    cluster.getWan().heal();
    setPrefix(PREFIX, "us-west");
  }

  private void startSiteWithoutAddingIt() throws IOException {
    SiteConfig site = cluster.createSite("sa-east");
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                fetchSiteStatus(site.name())
                    .contains(cluster.getConfig().partitionCount() + " JOINING"));
  }

  private void checkTakeoverAndRemoval() throws IOException {
    cluster.getWan().cutSite(WEST);
    secured
        .runCommand("site", "takeover", "--site", "us-west", "--yes", "--wait", "2m")
        .assertSuccess();
    // Only the command can have told the west, which is still cut off.
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> fetchSiteStatus("us-west").contains("RETIRED"));
    killWest();

    secured.runCommand("site", "remove", "--site", "us-west").assertSuccess();

    assertThat(secured.runCommand("prefix", "list").assertSuccess().output())
        .contains("token:eu:")
        .doesNotContain(PREFIX);
  }

  private void setPrefix(String prefix, String site) {
    secured
        .runCommand("prefix", "set", prefix, "--insert-site", site, "--site", "us-east")
        .assertSuccess();
  }

  private String fetchSiteStatus(String site) {
    return secured.runCommand("site", "status", "--site", site).output();
  }
}
