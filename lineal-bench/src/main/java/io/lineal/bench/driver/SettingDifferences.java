package io.lineal.bench.driver;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Compares a cluster with a production one, which has TLS, default settings and no pinning. */
final class SettingDifferences {
  private SettingDifferences() {}

  static List<String> listDifferences(ClusterConfig config, boolean pinned) {
    List<String> differences = new ArrayList<>();
    if (pinned) {
      differences.add("pinned threads");
    }
    if (config.securityDirectory().isEmpty()) {
      differences.add("no TLS");
    }
    Map<String, String> defaults = Settings.DEFAULTS.toMap();
    for (Map.Entry<String, String> setting : config.settings().toMap().entrySet()) {
      if (!setting.getValue().equals(defaults.get(setting.getKey()))) {
        differences.add(setting.getKey() + "=" + setting.getValue());
      }
    }
    return differences;
  }
}
