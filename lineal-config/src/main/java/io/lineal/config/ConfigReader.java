package io.lineal.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Builds a {@link ClusterConfig} from its TOML file. */
final class ConfigReader {
  static final int FORMAT_VERSION = 1;

  private static final List<String> SETTING_TABLES =
      List.of(
          "storage",
          "replication",
          "failover",
          "queue",
          "redis",
          "feed",
          "restore",
          "reads",
          "writes");

  private final Path file;
  private final TopologyValidator validator;
  private final List<String> siteNames;

  // Sites and nodes with an id are not counted, so adding one changes no other's.
  private int nextDefaultSiteId;
  private int nextDefaultNodeId;

  private ConfigReader(Path file, TopologyValidator validator, List<String> siteNames) {
    this.file = file;
    this.validator = validator;
    this.siteNames = siteNames;
  }

  static ClusterConfig readConfig(Path file, boolean forceInsecure) {
    TomlSection root =
        TomlSection.read(file)
            .checkKeys(
                "format",
                "name",
                "partitions",
                "replicas",
                "insecure",
                "security_directory",
                "wan_proxy",
                "storage",
                "replication",
                "failover",
                "queue",
                "redis",
                "feed",
                "restore",
                "reads",
                "writes",
                "sites");
    var _ = root.findValue("format", ConfigReader::parseFormatVersion);
    String name = root.getValue("name", Checks::checkName);
    int partitionCount =
        root.getValue("partitions", createCountParser(ClusterConfig.MAX_PARTITION_COUNT));
    int replicaCount =
        root.findValue("replicas", createCountParser(ClusterConfig.MAX_REPLICA_COUNT))
            .orElse(ClusterConfig.DEFAULT_REPLICA_COUNT);
    boolean insecure =
        root.findValue("insecure", Units::parseBoolean).orElse(false) || forceInsecure;
    var securityDirectory =
        root.findValue("security_directory", text -> resolveDirectory(file, text));
    var wanProxy = root.findValue("wan_proxy", Address::parse);
    Settings settings = readSettings(root);

    List<TomlSection> siteSections = root.getSections("sites");
    List<String> siteNames =
        siteSections.stream().map(site -> site.getValue("name", Checks::checkName)).toList();
    var reader =
        new ConfigReader(
            file,
            new TopologyValidator(replicaCount, insecure, securityDirectory.isPresent()),
            siteNames);
    List<SiteConfig> sites = siteSections.stream().map(reader::readSite).toList();
    return root.getSection("queue")
        .createValidated(
            () ->
                new ClusterConfig(
                    name,
                    partitionCount,
                    replicaCount,
                    insecure,
                    securityDirectory,
                    wanProxy,
                    settings,
                    sites));
  }

  private static Settings readSettings(TomlSection root) {
    Settings settings = Settings.DEFAULTS;
    for (String table : SETTING_TABLES) {
      TomlSection section = root.getSection(table);
      for (String key : section.getKeys()) {
        Settings previous = settings;
        settings = section.getValue(key, text -> previous.withValue(table + "." + key, text));
      }
    }
    return settings;
  }

  private SiteConfig readSite(TomlSection section) {
    section.checkKeys("id", "name", "round_trips", "storage_nodes", "queue_nodes");
    int id = section.findValue("id", ConfigReader::parseId).orElseGet(() -> nextDefaultSiteId++);
    var storageNodes =
        section.getSections("storage_nodes").stream()
            .map(node -> readStorageNode(node, id))
            .toList();
    var queueNodes =
        section.getSections("queue_nodes").stream().map(node -> readQueueNode(node, id)).toList();
    var roundTrips = readRoundTrips(section.getSection("round_trips"));
    var name = section.getValue("name", Checks::checkName);
    return section.createValidated(
        () -> validator.addSite(new SiteConfig(id, name, storageNodes, queueNodes, roundTrips)));
  }

  private Map<String, Duration> readRoundTrips(TomlSection section) {
    List<String> keys = siteNames.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    section.checkKeys(keys.toArray(String[]::new));
    Map<String, Duration> roundTrips = new HashMap<>();
    for (String key : section.getKeys()) {
      roundTrips.put(siteNames.get(keys.indexOf(key)), section.getValue(key, Units::parseDuration));
    }
    return roundTrips;
  }

  private StorageNodeConfig readStorageNode(TomlSection section, int site) {
    section.checkKeys(
        "id",
        "name",
        "host",
        "listen_host",
        "native_port",
        "http_port",
        "resp_port",
        "resp_port_count",
        "standalone_resp_port",
        "threads",
        "data_directory");
    int id = section.findValue("id", ConfigReader::parseId).orElseGet(() -> nextDefaultNodeId++);
    StorageNodeConfig node =
        new StorageNodeConfig(
            id,
            site,
            section.getValue("name", Checks::checkName),
            section.getValue("host", Checks::checkNodeHost),
            readPort(section, "native_port"),
            readPort(section, "http_port"),
            readPort(section, "resp_port"),
            section
                .findValue(
                    "resp_port_count", createCountParser(StorageNodeConfig.MAX_RESP_PORT_COUNT))
                .orElse(StorageNodeConfig.DEFAULT_RESP_PORT_COUNT),
            section.getValue("data_directory", text -> resolveDirectory(file, text)),
            readListenHost(section),
            section
                .findValue("standalone_resp_port", createCountParser(Address.MAX_PORT))
                .orElse(StorageNodeConfig.NO_PORT),
            section
                .findValue("threads", createCountParser(Settings.MAX_THREADS))
                .orElse(StorageNodeConfig.DEFAULT_THREAD_COUNT));
    return section.createValidated(() -> validator.addNode(node));
  }

  private QueueNodeConfig readQueueNode(TomlSection section, int site) {
    section.checkKeys(
        "name",
        "host",
        "listen_host",
        "bookie_port",
        "zookeeper_port",
        "quorum_port",
        "election_port",
        "repair_port",
        "http_port",
        "group",
        "data_directory");
    QueueNodeConfig node =
        new QueueNodeConfig(
            site,
            section.getValue("name", Checks::checkName),
            section.getValue("host", Checks::checkNodeHost),
            readPort(section, "bookie_port"),
            readPort(section, "zookeeper_port"),
            readPort(section, "quorum_port"),
            readPort(section, "election_port"),
            readPort(section, "repair_port"),
            section.getValue("data_directory", text -> resolveDirectory(file, text)),
            readListenHost(section),
            section
                .findValue("http_port", createCountParser(Address.MAX_PORT))
                .orElse(StorageNodeConfig.NO_PORT),
            section
                .findValue("group", createCountParser(QueueNodeConfig.MAX_GROUP))
                .orElse(QueueNodeConfig.DEFAULT_GROUP));
    return section.createValidated(() -> validator.addNode(node));
  }

  private static Path resolveDirectory(Path file, String text) {
    if (text.isBlank() || text.startsWith("~")) {
      throw new ConfigException(
          "expected an absolute path or one relative to this file, but found '%s'".formatted(text));
    }
    return file.toAbsolutePath().resolveSibling(text).normalize();
  }

  private static String readListenHost(TomlSection section) {
    return section
        .findValue("listen_host", Checks::checkNodeHost)
        .orElseGet(() -> section.getValue("host", Checks::checkNodeHost));
  }

  private static int readPort(TomlSection section, String key) {
    return section.getValue(key, createCountParser(Address.MAX_PORT));
  }

  private static Function<String, Integer> createCountParser(int maximum) {
    return text -> {
      int value = Units.parseInteger(text);
      Checks.checkRange("the value", value, 1, maximum);
      return value;
    };
  }

  private static int parseId(String text) {
    int id = Units.parseInteger(text);
    Checks.checkRange("the value", id, 0, StorageNodeConfig.MAX_ID);
    return id;
  }

  private static int parseFormatVersion(String text) {
    if (Units.parseInteger(text) != FORMAT_VERSION) {
      throw new ConfigException(
          String.format(
              Locale.ROOT, "this release reads format %d, but found %s", FORMAT_VERSION, text));
    }
    return FORMAT_VERSION;
  }
}
