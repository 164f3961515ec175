package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.admin.PrefixAdmin;
import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The {@code prefix} commands, on three small sites of real processes. */
class PrefixCommandTest {
  private static final Write INSERT = Write.replace(Map.of("user", "42")).ifAbsent();

  private final List<LinealClient> clients = new ArrayList<>();
  private SecuredCluster secured;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    secured = new SecuredCluster(3, 1, 1);
    cluster = secured.getCluster();
    for (StorageNodeConfig node : cluster.getConfig().getStorageNodes()) {
      clients.add(secured.createBuilder(node, secured.readAdminToken()).connect());
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    clients.forEach(LinealClient::close);
    secured.close();
  }

  /** One test, because the cluster takes long to start. */
  @Test
  void prefixesNameTheInsertSite() throws IOException {
    checkRefusals();
    checkOneWinnerDuringHandovers();
    checkDrain();
    checkOutageOfOtherSites();
    checkCountLimit();
  }

  private void checkRefusals() throws IOException {
    assertThat(listPrefixes()).containsExactly("no prefix is set");
    setPrefix("", "us-west").assertFailure(2, "expected 1 to 64");
    setPrefix("x".repeat(65), "us-west").assertFailure(2, "expected 1 to 64");
    setPrefix("token:", "mars").assertFailure(2, "'mars' is unknown");
    Path tokenFile = cluster.getDirectory().resolve("writer.token");
    Files.writeString(tokenFile, secured.addIdentity("writer", "--rights", "read,write"));
    secured
        .runCommand("prefix", "remove", "token:", "--token-file", tokenFile)
        .assertFailure(1, "lacks the admin right");
  }

  private void checkOneWinnerDuringHandovers() {
    CompletableFuture<Void> changes =
        CompletableFuture.runAsync(
            () -> {
              setPrefix("token:west:", "us-east").assertSuccess();
              setPrefix("token:", "eu-west").assertSuccess();
              secured.runCommand("prefix", "remove", "token:west:").assertSuccess();
              setPrefix("token:", "us-east").assertSuccess();
              setPrefix("token:west:", "us-west").assertSuccess();
            });
    int keyCount = 0;
    while (!changes.isDone()) {
      String key = "token:west:" + keyCount++;
      List<CompletableFuture<Boolean>> outcomes =
          clients.stream().map(client -> tryInsert(client, key)).toList();
      assertThat(outcomes).map(CompletableFuture::join).as(key).containsOnlyOnce(true);
    }
    changes.join();

    assertThat(keyCount).isGreaterThan(1);
    assertThat(listPrefixes())
        .containsExactly("\"token:\"  inserts at us-east", "\"token:west:\"  inserts at us-west");
  }

  private void checkDrain() {
    secured.runCommand("site", "drain", "--site", "us-west").assertSuccess();
    assertThat(listPrefixes().getLast()).contains("; set to us-west").doesNotContain("at us-west");

    secured.runCommand("site", "undrain", "--site", "us-west").assertSuccess();
    await()
        .atMost(SecuredCluster.TIMEOUT)
        .until(() -> listPrefixes().getLast().endsWith("inserts at us-west"));
  }

  /** The west restarts too, so it must have stored its prefix. */
  private void checkOutageOfOtherSites() throws IOException {
    for (StorageNodeConfig node : cluster.getConfig().getStorageNodes()) {
      cluster.killNode(node.name());
    }
    cluster.startNode(secured.getNode().name());
    cluster.waitUntilNodeListens(secured.getNode().name(), SecuredCluster.TIMEOUT);
    secured.runCommand("site", "confirm", "--site", "us-west").assertFailure(2, "--yes");
    secured.runCommand("site", "confirm", "--site", "us-west", "--yes").assertSuccess();
    assertThat(listPrefixes()).hasSize(2);
    String token = secured.readAdminToken();
    LinealClient west = clients.getFirst();

    for (int index = 0; index < 10; index++) {
      String key = "token:west:alone" + index;
      assertThat(west.get(key, ReadOptions.LATEST).getVersion()).isZero();
      assertThat(west.write(key, INSERT).version()).isEqualTo(1);
      assertThat(
              secured.sendHttp(
                  "Bearer " + token, "PUT /v1/records/" + key + "-http", "{\"user\":\"42\"}"))
          .contains("\"version\":1");
      assertThat(secured.sendRedis("AUTH " + token, "HSET " + key + "-redis user 42"))
          .containsExactly("+OK", ":1");
    }
    assertThatThrownBy(() -> west.write("token:east", INSERT)).isInstanceOf(RefusedException.class);
    secured
        .runCommand("prefix", "remove", "token:", "--wait", "1s")
        .assertFailure(1, "not finished");
  }

  private void checkCountLimit() throws IOException {
    PrefixAdmin admin = new PrefixAdmin(clients.getFirst(), SecuredCluster.TIMEOUT);
    for (int index = listPrefixes().size(); index < Limits.MAX_PREFIX_COUNT; index++) {
      admin.setPrefix("token:west:" + index, "us-west");
    }

    setPrefix("token:west:excess", "us-west").assertFailure(2, "expected 1 to 32");
  }

  private static CompletableFuture<Boolean> tryInsert(LinealClient client, String key) {
    return client
        .writeAsync(Key.of(key), INSERT)
        .thenApply(_ -> true)
        .exceptionally(
            failure -> {
              assertThat(LinealException.unwrap(failure))
                  .isInstanceOf(ConditionFailedException.class);
              return false;
            });
  }

  private CommandResult setPrefix(String prefix, String site) {
    return secured.runCommand("prefix", "set", prefix, "--insert-site", site);
  }

  private List<String> listPrefixes() {
    return secured.runCommand("prefix", "list").assertSuccess().output().lines().toList();
  }
}
