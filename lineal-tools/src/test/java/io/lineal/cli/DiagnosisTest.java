package io.lineal.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Write;
import io.lineal.config.NodeConfig;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Hot keys and slow requests of two secured sites, through HTTP and the commands. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class DiagnosisTest {
  /** The sampler's longest interval is 63 requests, so each key gets several samples. */
  private static final int REQUEST_COUNT = 300;

  private static final String REMOTE_KEY = "session:remote";

  @AutoClose private final SecuredCluster secured = new SecuredCluster(2, 1, 1);
  private final String reader = secured.addIdentity("reader", "--rights", "read");
  private final String writer = secured.addIdentity("writer", "--rights", "write,admin");
  private final String profile =
      secured.addIdentity("profile", "--rights", "read", "--key-prefixes", "user:");

  DiagnosisTest() throws IOException {}

  @BeforeAll
  void writeRemoteRecord() throws IOException {
    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      client.write(REMOTE_KEY, Write.update(Map.of("name", "Ada")).withMasterSite(1));
      client.update(REMOTE_KEY, Map.of("password_field", "password_value"));
      for (String key :
          List.of("session:native", "user:redis", "user:http", "session:hidden", "user:visible")) {
        client.write(key, Write.update(Map.of("name", "Ada")).withMasterSite(0));
      }
    }
  }

  @Test
  void absentKeyIsShownOnlyToAnAdmin(@TempDir Path directory) throws IOException {
    readNatively("user:absent", ReadOptions.ANY);
    Path tokenFile = Files.writeString(directory.resolve("token"), reader);

    for (String scope : List.of("node", "cluster")) {
      String target = "/v1/hot-keys?scope=" + scope;
      assertThat(sendGet(secured.readAdminToken(), target)).contains("user:absent");
      assertThat(sendGet(reader, target)).contains("\"keys\"").doesNotContain("user:absent");
    }
    assertThat(secured.runCommand("hot-keys").assertSuccess().output()).contains("user:absent");
    assertThat(secured.runCommand("hot-keys", "--token-file", tokenFile).assertSuccess().output())
        .doesNotContain("user:absent");
  }

  @Test
  void hotKeysCoverAllInterfacesAndReachNoLogOrMetric() throws IOException {
    readNatively("session:native", ReadOptions.ANY);
    List<String> commands = new ArrayList<>(List.of("AUTH " + reader));
    commands.addAll(Collections.nCopies(REQUEST_COUNT, "HLEN user:redis"));
    secured.sendRedis(commands.toArray(String[]::new));
    String keys = String.join(",", Collections.nCopies(REQUEST_COUNT / 3, "\"user:http\""));
    for (int round = 0; round < 3; round++) {
      secured.sendHttp(
          "Bearer " + reader, "POST /v1/multi-get?consistency=any", "{\"keys\":[" + keys + "]}");
    }

    String[] expectedKeys = {"session:native", "user:redis", "user:http"};
    assertThat(sendGet(reader, "/v1/hot-keys")).contains(expectedKeys);
    assertThat(sendGet(reader, "/v1/hot-keys?scope=cluster"))
        .contains(expectedKeys)
        .contains("us-east-storage-1");
    assertThat(secured.runCommand("hot-keys").assertSuccess().output())
        .contains(expectedKeys)
        .contains("reads/s");
    assertThat(
            sendGet(reader, "/metrics")
                + sendGet(reader, "/v1/cluster")
                + sendGet(reader, "/v1/history"))
        .doesNotContain(expectedKeys)
        .doesNotContain(REMOTE_KEY);
    for (NodeConfig node : secured.getCluster().getConfig().getNodes()) {
      assertThat(Files.readString(secured.getCluster().getLogFile(node.name()), ISO_8859_1))
          .doesNotContain(expectedKeys)
          .doesNotContain(REMOTE_KEY);
    }
  }

  /** Uses writes, because most {@code LATEST} reads are confirmed in batches that name no key. */
  @Test
  void masterCountsTheRequestsThatOtherSitesForward() throws IOException {
    Write write = Write.update(Map.of("password_field", "password_value")).withMasterSite(1);
    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      for (int round = 0; round < 10; round++) {
        IntStream.range(0, REQUEST_COUNT / 10)
            .mapToObj(_ -> client.writeAsync(Key.of(REMOTE_KEY), write))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }

    assertThat(secured.runCommand("hot-keys", "--site", "us-east").assertSuccess().output())
        .contains(REMOTE_KEY);
  }

  @Test
  void slowRequestNamesTheMasterSiteButNoField() throws IOException {
    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      // A period keeps only its slowest requests, which can be those of another test.
      await()
          .atMost(SecuredCluster.TIMEOUT)
          .untilAsserted(
              () -> {
                client.write(
                    REMOTE_KEY,
                    Write.update(Map.of("password_field", "password_value")).withMasterSite(1));
                assertThat(secured.runCommand("slow-requests").assertSuccess().output())
                    .containsPattern(
                        "ms \\(.*forward [\\d.]+.*\\) +update by admin to us-east +ok +"
                            + REMOTE_KEY);
              });
    }

    assertThat(sendGet(reader, "/v1/slow-requests?scope=cluster"))
        .contains("\"forwarded_to\":\"us-east\"", REMOTE_KEY)
        .doesNotContain("password");
    assertThat(secured.runCommand("slow-requests", "--json").assertSuccess().output())
        .contains("\"wait_millis\"", REMOTE_KEY)
        .doesNotContain("password");
    assertThat(sendGet(reader, "/v1/slow-requests?min_ms=60000")).contains("\"requests\":[]");
  }

  @Test
  void identitySeesOnlyTheKeysOfItsPrefixes(@TempDir Path directory) throws IOException {
    readNatively("session:hidden", ReadOptions.ANY);
    readNatively("user:visible", ReadOptions.ANY);
    Path tokenFile = Files.writeString(directory.resolve("token"), profile);

    for (String scope : List.of("node", "cluster")) {
      assertThat(sendGet(profile, "/v1/hot-keys?scope=" + scope))
          .contains("user:visible")
          .doesNotContain("session:");
      assertThat(sendGet(profile, "/v1/slow-requests?scope=" + scope))
          .contains("\"requests\"")
          .doesNotContain("session:");
    }
    assertThat(secured.runCommand("hot-keys", "--token-file", tokenFile).assertSuccess().output())
        .contains("user:visible")
        .doesNotContain("session:");
    assertThat(
            secured.runCommand("slow-requests", "--token-file", tokenFile).assertSuccess().output())
        .doesNotContain("session:");
  }

  @Test
  void keysNeedTheReadRight(@TempDir Path directory) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), writer);

    for (String name : List.of("hot-keys", "slow-requests")) {
      assertThat(sendGet(writer, "/v1/" + name)).startsWith("HTTP/1.1 403");
      assertThat(sendGet(writer, "/v1/" + name + "?scope=cluster")).startsWith("HTTP/1.1 403");
      assertThat(sendGet(reader, "/v1/" + name + "?limit=201")).startsWith("HTTP/1.1 400");
      secured.runCommand(name, "--token-file", tokenFile).assertFailure(1, "lacks the read right");
    }
  }

  @Test
  void verifyReportsToTheNodesButARestrictedIdentityCannot() throws IOException {
    secured.runCommand("verify", "--timeout", "10s").assertSuccess();

    assertThat(sendGet(reader, "/v1/status"))
        .contains("\"differing_key_count\":0,\"complete\":true,\"periodic\":false");
    try (LinealClient client = secured.createBuilder(profile).connect()) {
      List<String> words = List.of("report-verification", "0", "0", "true", "true");
      assertThatThrownBy(client.getAdmin().runCommandAsync(secured.getNode().id(), words)::join)
          .hasMessageContaining("cannot compare replicas");
    }
  }

  @Test
  void identityWithoutTheAdminRightVerifiesButCannotReport(@TempDir Path directory)
      throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), reader);

    assertThat(secured.runCommand("verify", "--token-file", tokenFile).assertSuccess().errors())
        .containsOnlyOnce("that needs the admin right");
    try (LinealClient client = secured.createBuilder(reader).connect()) {
      List<String> words = List.of("report-verification", "0", "77", "true", "true");
      assertThatThrownBy(client.getAdmin().runCommandAsync(secured.getNode().id(), words)::join)
          .hasMessageContaining("lacks the admin right");
    }
    assertThat(sendGet(reader, "/v1/status")).doesNotContain("\"differing_key_count\":77");
  }

  private void readNatively(String key, ReadOptions options) {
    try (LinealClient client = secured.createBuilder(reader).connect()) {
      IntStream.range(0, REQUEST_COUNT)
          .mapToObj(_ -> client.getAsync(Key.of(key), options))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private String sendGet(String token, String target) throws IOException {
    return secured.sendHttp("Bearer " + token, "GET " + target, "");
  }
}
