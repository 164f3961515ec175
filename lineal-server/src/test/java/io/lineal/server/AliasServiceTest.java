package io.lineal.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import io.lineal.protocol.alias.Aliases;
import io.lineal.server.alias.AliasService;
import io.lineal.server.alias.AliasSweeper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AliasServiceTest {
  private static final Write USER =
      Write.replace(Map.of("name", "Ada")).withTimeout(Limits.MAX_TIMEOUT);

  @TempDir private Path directory;

  @Test
  void sweepDeletesOnlyUnusedEntries() throws IOException, InterruptedException {
    try (TestCluster cluster = new TestCluster(TestConfigs.create(directory, 1, 1, 2))) {
      cluster.startAll();
      LinealClient client = cluster.getClient(0);
      assertThat(client.hasUsedAliases()).isFalse();
      List<String> names = List.of("kept", "deleted", "replaced", "expired");
      names.forEach(name -> client.write(name, USER.withAliases(name)));
      client.write("deleted", Write.delete().withTimeout(Limits.MAX_TIMEOUT));
      client.write("replaced", USER);
      Write expire = Write.expire(ExpiryChange.at(Instant.ofEpochSecond(1)));
      client.write("expired", expire.withTimeout(Limits.MAX_TIMEOUT));
      assertThat(listEntries(client, names)).isEqualTo(names);

      AliasSweeper sweeper =
          new AliasService(() -> FormatLevel.CURRENT).start(client, System::currentTimeMillis, 0);
      Thread thread =
          Thread.ofPlatform().start(() -> sweeper.sweepPeriodically(Duration.ofMillis(100)));
      try {
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreException(RefusedException.class)
            .until(() -> listEntries(client, names).equals(List.of("kept")));
      } finally {
        thread.interrupt();
        thread.join();
      }
    }
  }

  @Test
  void writeIsRefusedUntilTheUpgradeIsFinalized() throws IOException {
    try (TestCluster cluster =
        new TestCluster(TestConfigs.create(directory, 1, 1, 2), FormatLevel.PREVIOUS)) {
      cluster.startAll();
      LinealClient client = cluster.getClient(0);

      assertThatThrownBy(() -> client.write("user", USER.withAliases("email")))
          .isInstanceOfSatisfying(
              RefusedException.class,
              refusal -> assertThat(refusal.getStatus()).isEqualTo(Status.NOT_FINALIZED));
      assertThat(client.hasUsedAliases()).isFalse();
    }
  }

  private static List<String> listEntries(LinealClient client, List<String> aliases) {
    return aliases.stream()
        .filter(alias -> client.get(Aliases.createEntryKey(alias), ReadOptions.LATEST).isPresent())
        .toList();
  }
}
