package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.ConditionFailedException;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.Session;
import io.lineal.client.Write;
import io.lineal.client.WriteResult;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.protocol.Key;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What a user sees across five sites of real processes, with the default round trips. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FiveSitesTest {
  private static final int BASE_PORT = 14_500;
  private static final int RACE_COUNT = 8;

  private LocalCluster cluster;
  private List<LinealClient> clients = List.of();

  @BeforeAll
  void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            ClusterOptions.forTemporaryDirectory()
                .withStorageNodeCount(1)
                .withQueueNodeCount(1)
                .withPartitionCount(5)
                .withBasePort(BASE_PORT));
    clients = cluster.getConfig().sites().stream().map(SiteClients::connectClient).toList();
  }

  @AfterAll
  void removeCluster() throws IOException {
    clients.forEach(LinealClient::close);
    cluster.close();
    assertThat(cluster.getDirectory()).doesNotExist();
  }

  @Test
  void aSessionSeesAPasswordAndAPrivacySettingAtEverySite() {
    Session first = clients.get(0).createSession();
    first.update("traveller", Map.of("password", "new"));
    Session second = clients.get(3).restoreSession(first.getToken().encode());
    second.update("traveller", Map.of("profile", "private"));
    String token = second.getToken().encode();

    var reads =
        clients.stream()
            .map(
                client ->
                    client.restoreSession(token).getAsync(Key.of("traveller"), ReadOptions.ANY))
            .toList();

    assertThat(reads)
        .map(read -> read.join().toMap())
        .containsOnly(Map.of("password", "new", "profile", "private"));
  }

  @Test
  void writesAreLocalWithinFiveWritesAfterAMove() throws IOException {
    int homeSite = 1;
    int newSite = 4;
    Write write = Write.update(Map.of("a", "0"));
    clients.get(homeSite).write("mover", write.withMasterSite(homeSite));
    LinealClient client = clients.get(newSite);

    assertThat(client.write("mover", write).masterSite()).isEqualTo(homeSite);
    for (int count = 2; count <= 4; count++) {
      client.write("mover", write);
    }

    // Only a local write can succeed at a site that is cut off.
    cluster.getWan().cutSite(newSite);
    try {
      assertThat(client.write("mover", write).masterSite()).isEqualTo(newSite);
    } finally {
      cluster.getWan().heal();
      cluster.waitUntilReady(Duration.ofMinutes(1));
    }
  }

  @Test
  void racingInsertsAndConditionalWritesHaveOneWinner() {
    for (int index = 0; index < RACE_COUNT; index++) {
      Key key = Key.of("race-" + index);
      long version = raceFromEverySite(key, Write::ifAbsent);
      assertThat(raceFromEverySite(key, write -> write.ifVersion(version))).isGreaterThan(version);
    }
  }

  /** Asserts that one write wins and that every site reads it, and returns its version. */
  private long raceFromEverySite(Key key, UnaryOperator<Write> condition) {
    List<CompletableFuture<WriteResult>> writes =
        clients.stream()
            .map(client -> client.writeAsync(key, condition.apply(Write.update(getFields(client)))))
            .toList();
    List<Integer> winners = new ArrayList<>();
    for (int site = 0; site < writes.size(); site++) {
      try {
        writes.get(site).join();
        winners.add(site);
      } catch (CompletionException e) {
        assertThat(e).hasCauseInstanceOf(ConditionFailedException.class);
      }
    }
    assertThat(winners).hasSize(1);
    assertThat(clients.stream().map(client -> client.getAsync(key, ReadOptions.LATEST)).toList())
        .map(read -> read.join().toMap())
        .containsOnly(getFields(clients.get(winners.getFirst())));
    return writes.get(winners.getFirst()).join().version();
  }

  private static Map<String, String> getFields(LinealClient client) {
    return Map.of("site", Integer.toString(client.getSite()));
  }
}
