package io.lineal.cli;

import io.lineal.admin.Json;
import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.encryption.MasterKey;
import io.lineal.encryption.MasterKeyFile;
import io.lineal.encryption.MasterKeys;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Key;
import io.lineal.protocol.alias.Aliases;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.SecurityDirectory;
import io.lineal.security.audit.KeyDigester;
import io.lineal.transfer.load.RestoreAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "encryption",
    description = "Turns encryption at rest on or off, and rotates the master key, in master.keys.")
final class EncryptionCommand {
  /** Nodes read their files every second, and poll the queue nodes every three. */
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Spec private CommandSpec spec;

  @Command(
      name = "add-key",
      description = "Adds a key that only decrypts. Distribute the file before 'activate-key'.")
  void addKey(@Mixin SecurityTarget target) throws IOException {
    try (SecurityAdmin admin = target.openAdmin()) {
      MasterKeyFile file = getDirectory(target.readConfig()).getMasterKeyFile();
      MasterKey key = MasterKey.generate();
      saveKeys(admin, file, readKeys(file).withKeys(List.of(key)), "added master key " + key);
    }
  }

  @Command(
      name = "activate-key",
      description = "Encrypts with the newest key, once every storage node has it.")
  void activateKey(@Mixin ClusterSelector cluster) throws IOException, InterruptedException {
    ClusterConfig config = readConfig(cluster);
    try (SecurityAdmin admin = new SecurityAdmin(config)) {
      MasterKeyFile file = getDirectory(config).getMasterKeyFile();
      List<MasterKey> keys = readKeys(file).keys();
      if (keys.isEmpty()) {
        throw new IOException(file + " does not exist; run 'lineal encryption add-key' first");
      }
      checkFormatLevel(cluster);
      MasterKey key = keys.getLast();
      awaitSites(
          cluster,
          site ->
              site.encryption().keysByNode().entrySet().stream()
                  .filter(node -> !node.getValue().contains(key.toString()))
                  .map(node -> node.getKey() + " lacks master key " + key)
                  .toList());
      saveKeys(admin, file, new MasterKeys(keys, key), "activated master key " + key);
    }
  }

  @Command(
      name = "retire-keys",
      description =
          "Moves the keys before the active one to private/retired.keys, once no node needs them.")
  void retireKeys(@Mixin ClusterSelector cluster) throws IOException, InterruptedException {
    ClusterConfig config = readConfig(cluster);
    try (SecurityAdmin admin = new SecurityAdmin(config)) {
      MasterKeyFile file = getDirectory(config).getMasterKeyFile();
      MasterKeys keys = readKeys(file);
      int activeIndex = keys.listIds().indexOf(keys.getActiveKeyId());
      if (activeIndex <= 0) {
        throw new IOException(file + " has no key before an active one");
      }
      List<MasterKey> retired = keys.keys().subList(0, activeIndex);
      awaitSites(cluster, site -> findUses(site, retired));
      // Backups may need them, so they are stored before they are removed.
      MasterKeyFile retiredFile = getDirectory(config).getRetiredKeyFile();
      admin.writeMasterKeys(
          retiredFile, readKeys(retiredFile).withKeys(retired), "kept master keys " + retired);
      saveKeys(
          admin,
          file,
          new MasterKeys(keys.keys().subList(activeIndex, keys.keys().size()), keys.activeKey()),
          "retired master keys " + retired);
    }
  }

  @Command(
      name = "disable",
      description = "Makes all keys only decrypt. All data becomes plaintext.")
  void disableEncryption(@Mixin SecurityTarget target) throws IOException {
    try (SecurityAdmin admin = target.openAdmin()) {
      MasterKeyFile file = getDirectory(target.readConfig()).getMasterKeyFile();
      MasterKeys keys = readKeys(file);
      if (keys.activeKey() == null) {
        throw new IOException(file + " has no active key");
      }
      saveKeys(admin, file, new MasterKeys(keys.keys(), null), "disabled encryption");
    }
  }

  private record KeyDigest(String key, String masterKey, String keyHmac) {}

  @Command(
      name = "hash-keys",
      description =
          "Prints what stands for record keys in the audit log, under each current or retired master key.")
  void hashKeys(
      @Mixin SecurityTarget target,
      @Option(names = "--aliases", description = "The arguments are aliases.") boolean areAliases,
      @Parameters(paramLabel = "KEY", arity = "1..*", description = "The keys of records.")
          List<String> keys)
      throws IOException {
    SecurityDirectory directory = getDirectory(target.readConfig());
    MasterKeys masterKeys =
        directory
            .getMasterKeyFile()
            .readKeys()
            .withKeys(directory.getRetiredKeyFile().readKeys().keys());
    if (masterKeys.keys().isEmpty()) {
      throw new IOException(directory.getMasterKeyFile() + " does not exist");
    }
    List<KeyDigest> digests = new ArrayList<>();
    for (MasterKey masterKey : masterKeys.keys()) {
      KeyDigester digester = new KeyDigester(masterKey);
      for (String text : keys) {
        Key key = areAliases ? Aliases.createEntryKey(text) : Key.of(text);
        digests.add(new KeyDigest(text, masterKey.toString(), digester.computeDigest(key)));
      }
    }
    Json.print(spec.commandLine().getOut(), Map.of("digests", digests));
    spec.commandLine().getOut().flush();
  }

  private static List<String> findUses(SiteOverview site, List<MasterKey> keys) {
    SiteEncryption encryption = site.encryption();
    return encryption.complete()
            && keys.stream().noneMatch(key -> encryption.listUsedKeys().contains(key.toString()))
        ? List.of()
        : List.of(site.name() + " may still need them: " + encryption.describe());
  }

  /** Throws unless all storage nodes answer, and {@code findObstacles} finds none at any site. */
  private static void awaitSites(
      ClusterSelector cluster, Function<SiteOverview, List<String>> findObstacles)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      List<String> obstacles = new ArrayList<>();
      for (SiteOverview site : SiteOverview.collectAll(cluster)) {
        obstacles.addAll(site.hasAllStatuses() ? findObstacles.apply(site) : site.problems());
      }
      if (obstacles.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > STATUS_TIMEOUT.toNanos()) {
        throw new IOException("nothing was changed: " + String.join("; ", obstacles));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static void checkFormatLevel(ClusterSelector cluster)
      throws IOException, InterruptedException {
    try (LinealClient client = cluster.connectToSelectedSite()) {
      if (new RestoreAdmin(client.getAdmin()).fetchFormatLevel() != FormatLevel.CURRENT) {
        throw new IOException(
            "encryption needs the current format level; run 'lineal upgrade finalize' first");
      }
    }
  }

  private void saveKeys(SecurityAdmin admin, MasterKeyFile file, MasterKeys keys, String action)
      throws IOException {
    admin.writeMasterKeys(file, keys, action);
    spec.commandLine()
        .getOut()
        .printf("%s: %s. Copy it to every storage node%n", file, action)
        .flush();
  }

  private static MasterKeys readKeys(MasterKeyFile file) throws IOException {
    if (file.isScript()) {
      throw new IOException(file + " is a script; change the keys that it prints instead");
    }
    return file.readKeys();
  }

  private static ClusterConfig readConfig(ClusterSelector cluster) throws IOException {
    var _ = cluster.readAllSites();
    return cluster.readConfig().orElseThrow();
  }

  private static SecurityDirectory getDirectory(ClusterConfig config) {
    return SecurityDirectory.find(config)
        .orElseThrow(() -> new ConfigException("the configuration has no security_directory"));
  }
}
