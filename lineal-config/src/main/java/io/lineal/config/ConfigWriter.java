package io.lineal.config;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.tomlj.Toml;

/** Formats a {@link ClusterConfig} as the TOML that {@link ConfigReader} reads. */
final class ConfigWriter {
  private final StringBuilder text = new StringBuilder();
  private final Path baseDirectory;

  private ConfigWriter(Path baseDirectory) {
    this.baseDirectory = baseDirectory;
  }

  /** Data directories beside {@code file} become relative, so that the tree can be moved. */
  static String formatConfig(ClusterConfig config, Path file) {
    ConfigWriter writer = new ConfigWriter(file.toAbsolutePath().resolveSibling("").normalize());
    writer.appendValue("format", ConfigReader.FORMAT_VERSION);
    writer.appendString("name", config.name());
    writer.appendValue("partitions", config.partitionCount());
    writer.appendValue("replicas", config.replicaCount());
    writer.appendValue("insecure", config.insecure());
    config.securityDirectory().ifPresent(path -> writer.appendPath("security_directory", path));
    config.wanProxy().ifPresent(proxy -> writer.appendString("wan_proxy", proxy.toString()));
    writer.text.append('\n');
    Map<String, String> settings = config.settings().toMap();
    // Release 0.2 stops at an unknown key.
    settings.remove(
        Settings.AUDIT_STREAM_SIZE, Settings.DEFAULTS.toMap().get(Settings.AUDIT_STREAM_SIZE));
    settings.forEach(writer::appendString);
    config.sites().forEach(writer::appendSite);
    return writer.text.toString();
  }

  private void appendSite(SiteConfig site) {
    text.append("\n[[sites]]\n");
    appendValue("id", site.id());
    appendString("name", site.name());
    new TreeMap<>(site.roundTrips())
        .forEach(
            (name, roundTrip) ->
                appendString("round_trips.\"" + name + "\"", Units.formatDuration(roundTrip)));
    for (StorageNodeConfig node : site.storageNodes()) {
      appendNode("storage_nodes", node);
      appendValue("id", node.id());
      appendValue("native_port", node.nativePort());
      appendValue("http_port", node.httpPort());
      appendValue("resp_port", node.respPort());
      appendValue("resp_port_count", node.respPortCount());
      node.findStandaloneRespAddress()
          .ifPresent(address -> appendValue("standalone_resp_port", address.port()));
      if (node.threadCount() != StorageNodeConfig.DEFAULT_THREAD_COUNT) {
        appendValue("threads", node.threadCount());
      }
    }
    for (QueueNodeConfig node : site.queueNodes()) {
      appendNode("queue_nodes", node);
      if (node.group() != QueueNodeConfig.DEFAULT_GROUP) {
        appendValue("group", node.group());
      }
      appendValue("bookie_port", node.bookiePort());
      appendValue("zookeeper_port", node.zookeeperPort());
      appendValue("quorum_port", node.quorumPort());
      appendValue("election_port", node.electionPort());
      appendValue("repair_port", node.repairPort());
      node.findHttpAddress().ifPresent(address -> appendValue("http_port", address.port()));
    }
  }

  private void appendNode(String table, NodeConfig node) {

    text.append("\n[[sites.").append(table).append("]]\n");
    appendString("name", node.name());
    appendString("host", node.host());
    if (!node.listenHost().equals(node.host())) {
      appendString("listen_host", node.listenHost());
    }
    appendPath("data_directory", node.dataDirectory());
  }

  private void appendPath(String key, Path path) {
    Path directory = path.toAbsolutePath();
    appendString(
        key,
        (directory.startsWith(baseDirectory) ? baseDirectory.relativize(directory) : directory)
            .toString());
  }

  private void appendString(String key, String value) {
    appendValue(key, "\"" + Toml.tomlEscape(value) + "\"");
  }

  private void appendValue(String key, Object value) {
    text.append(key).append(" = ").append(value).append('\n');
  }
}
