package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.admin.LocalClusterFiles;
import io.lineal.client.LinealClient;
import io.lineal.client.Session;
import io.lineal.client.Write;
import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code site add} and {@code site remove} under load, on a secured cluster of real processes. */
class SiteMembershipCommandTest {
  private static final String STAYING_SITE = "us-east";
  private static final int WRITER_COUNT = 8;
  private static final int RECORD_COUNT = 40;

  private final AtomicBoolean stopping = new AtomicBoolean();
  private SecuredCluster secured;
  private Path directory;

  @BeforeEach
  void startCluster() throws IOException {
    secured = new SecuredCluster(2, 2, 1);
    directory = secured.getCluster().getDirectory();
  }

  @AfterEach
  void stopCluster() throws IOException {
    secured.close();
  }

  /** One test, because each step needs the state that the previous one took long to reach. */
  @Test
  void sitesAreAddedAndRemovedWithoutAFailedRequest() throws Exception {
    try (LinealClient client = connectTo(STAYING_SITE);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Session session = client.createSession();
      writeRecords(session, /* masterSite= */ 0);
      String token = session.getToken().encode();
      assertThat(runBackup()).contains("000001: full");
      List<Future<Long>> counts =
          IntStream.range(0, WRITER_COUNT)
              .mapToObj(
                  index -> executor.submit(() -> writeUntilStopped(client, "counter" + index)))
              .toList();
      try {
        changeSites(client);
      } finally {
        stopping.set(true);
      }
      try (LinealClient added = connectTo("us-west")) {
        for (int index = 0; index < WRITER_COUNT; index++) {
          String expected = counts.get(index).get().toString();
          assertThat(added.get("counter" + index).toMap()).containsEntry("count", expected);
        }
        assertThat(added.restoreSession(token).get("user0").toMap()).containsEntry("master", "2");
      }
    }
    assertThat(runBackup()).contains("000002: incremental");
    secured.runCommand("verify").assertSuccess();
    checkBenchmarkWithGapsInSiteIds();
    checkRestarts();
  }

  private void changeSites(LinealClient client) {
    secured.runCommand("site", "add").assertFailure(2, "--site");
    assertThat(runSiteCommand("add", "sa-east")).contains("sa-east (id = 2): SERVING");
    writeRecords(client.createSession(), /* masterSite= */ 2);
    assertThat(runSiteCommand("add", "sa-east")).contains("SERVING");
    assertThat(runSiteCommand("remove", "us-west")).contains("us-west (id = 0): REMOVED");
    assertThat(secured.getSecurityDirectory().getRevocationFile())
        .content()
        .contains("us-west-storage-1", "us-west-storage-2", "us-west-queue-1")
        .doesNotContain("us-east");
    assertThat(runSiteCommand("add", "us-west")).contains("us-west (id = 3): SERVING");
    checkIdentityThatNeedsAllSitesPreventsRemoval();
    assertThat(runSiteCommand("remove", "sa-east")).contains("REMOVED");

    await().until(() -> client.getSiteNames().equals(List.of("", STAYING_SITE, "", "us-west")));
    secured.runCommand("move", "user0", "sa-east").assertFailure(2, "[us-east, us-west]");
    secured.runCommand("set", "user0", "a=b", "--sites", "3").assertFailure(1, "siteCount is 3");
  }

  private void checkIdentityThatNeedsAllSitesPreventsRemoval() {
    secured.runCommand("identity", "add", "billing", "--default-sites", "3").assertSuccess();
    secured
        .runCommand("site", "remove", "--site", "sa-east")
        .assertFailure(1, "default_sites of identity billing");
    secured.runCommand("identity", "remove", "billing").assertSuccess();
  }

  /** Ignores the exit code, which also depends on latencies. */
  private void checkBenchmarkWithGapsInSiteIds() throws IOException {
    Path workload =
        Files.writeString(
            directory.resolve("workload.toml"),
            """
            record_count = 500
            duration_seconds = 3
            warmup_seconds = 0
            [sites]
            weights = [0.5, 0.5]
            remote_write_fraction = 0.3
            [operations]
            read_latest = 0.3
            update = 0.4
            conditional_update = 0.2
            insert = 0.1
            """);
    CommandResult result =
        secured.runCommand("bench", "--workload", workload, "--rate=300", "--json");
    JsonNode report = new ObjectMapper().readTree(result.output());
    assertThat(report.path("violation_count").asLong(-1)).as(result.errors()).isZero();
    assertThat(report.at("/counts/commits").asLong()).isPositive();

    CommandResult faultResult =
        secured.runCommand(
            "bench",
            "--workload",
            workload,
            "--rate=300",
            "--duration=10",
            "--fault=cut-link",
            "--fault-duration=1s",
            "--json");
    JsonNode faultReport = new ObjectMapper().readTree(faultResult.output());
    assertThat(faultReport.at("/load/violation_count").asLong(-1))
        .as(faultResult.errors())
        .isZero();
    assertThat(faultResult.errors()).contains("us-west <-> us-east");
  }

  private void checkRestarts() throws IOException {
    LocalCluster cluster = LocalCluster.attach(directory);
    cluster.stop();
    secured.runCommand("cluster", "start").assertSuccess();
    secured.runCommand("verify").assertSuccess();
    assertThat(runSiteCommand("remove", "us-west")).contains("REMOVED");
    secured.runCommand("site", "remove", "--site", STAYING_SITE).assertFailure(1, "no other site");

    LocalCluster.attach(directory).stop();
    Path file = cluster.getConfigFile();
    Files.writeString(file, Files.readString(file).replace("[[sites]]\nid = 1\n", "[[sites]]\n"));
    secured
        .runCommand("cluster", "start")
        .assertFailure(1, "site us-east has id = 0 in the configuration");
  }

  private long writeUntilStopped(LinealClient client, String key) {
    long count = 0;
    while (!stopping.get()) {
      client.write(key, Write.increment("count", 1).withSiteCount(1 + (int) (count % 2)));
      client.write(key + ":" + count++, Write.replace(Map.of("name", "Ada")).ifAbsent());
      assertThat(client.get("user" + count % RECORD_COUNT).isPresent()).isTrue();
    }
    return count;
  }

  private static void writeRecords(Session session, int masterSite) {
    Write write =
        Write.replace(Map.of("master", Integer.toString(masterSite))).withMasterSite(masterSite);
    IntStream.range(0, RECORD_COUNT).forEach(index -> session.write("user" + index, write));
  }

  private String runSiteCommand(String command, String site) {
    return secured
        .runCommand("site", command, "--site", site, "--wait", "4min", "--timeout", "10s")
        .assertSuccess()
        .output();
  }

  private String runBackup() {
    return secured
        .runCommand(
            "backup", directory.resolve("backup"), "--site", STAYING_SITE, "--timeout", "10s")
        .assertSuccess()
        .output();
  }

  private LinealClient connectTo(String site) throws IOException {
    return secured
        .createBuilder(
            LocalClusterFiles.readConfig(directory).getSite(site).storageNodes().getFirst(),
            secured.readAdminToken())
        .connect();
  }
}
