package io.lineal.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingDifferencesTest {
  @Test
  void listsOnlyWhatDiffersFromProduction(@TempDir Path directory) throws IOException {
    ClusterConfig config =
        LocalCluster.planConfig(ClusterOptions.forTemporaryDirectory(), directory);
    Map<String, String> overrides =
        Map.of("failover.suspicion_timeout", "200ms", "storage.batch_interval", "1ms");

    assertThat(SettingDifferences.listDifferences(config.withOverrides(overrides), true))
        .contains(
            "pinned threads",
            "no TLS",
            "failover.suspicion_timeout=200ms",
            "storage.batch_interval=1ms");
    assertThat(SettingDifferences.listDifferences(config, false))
        .noneMatch(difference -> difference.matches("pinned.*|storage.batch_interval.*"));
  }
}
