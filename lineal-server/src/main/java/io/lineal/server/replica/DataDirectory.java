package io.lineal.server.replica;

import static java.util.Objects.requireNonNull;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Settings;
import io.lineal.config.StorageNodeConfig;
import io.lineal.files.DurableFiles;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.SiteNames;
import io.lineal.server.diagnosis.MonitoringEvents;
import io.lineal.server.process.KernelClock;
import io.lineal.store.PartitionPaths;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locked data directory of a storage node. It remembers whose data it holds, so that it is
 * never served as that of another cluster, site or node, or against another queue (F8).
 */
public final class DataDirectory implements AutoCloseable {

  /** Version 1 has the same layout, but builds that cannot read today's files would open it. */
  private static final String UPGRADABLE_FORMAT = "1";

  private static final String MARKED_FORMAT =
      Integer.toString(getFormatVersion(FormatLevel.CURRENT));

  private static final String FORMAT = "format";
  private static final String LEVEL = "format_level";
  private static final String SITE = "site";

  /** The names by site ID when the directory was created. */
  private static final String SITES = "sites";

  private static final String STORE_DIRECTORY = "store";
  private static final String QUEUE_ID = "queue_incarnation";

  private final Path root;
  private final FileChannel lockFile;
  private final MonitoringEvents monitoringEvents;
  private final ClockSynchronization clockSynchronization;
  private final Properties identity = new Properties();
  private final NodeFormatLevel formatLevel = new NodeFormatLevel(this);

  private DataDirectory(Path root, FileChannel lockFile) {
    this.root = root;
    this.lockFile = lockFile;
    this.monitoringEvents = MonitoringEvents.load(root.resolve("monitoring.json"));
    this.clockSynchronization =
        new ClockSynchronization(
            root.resolve("clock-synchronized"), KernelClock::isSynchronized, formatLevel);
  }

  /**
   * Creates or reopens the directory of {@code node}. The exception names the cause of a refusal.
   */
  public static DataDirectory open(ClusterConfig config, StorageNodeConfig node)
      throws IOException {
    Path root = Files.createDirectories(node.dataDirectory());
    DataDirectory directory =
        new DataDirectory(
            root,
            FileChannel.open(
                root.resolve("node.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    try {
      directory.acquireLock();
      directory.verifyIdentity(describeNode(config, node));
      directory.verifySiteIds(config);
      DurableFiles.createDirectories(directory.getMarkerDirectory());
      if (directory.identity.containsKey(LEVEL)) {
        directory.formatLevel.raiseTo(FormatLevel.CURRENT);
      } else if (directory.getQueueId() != null) {
        // A directory is marked before it records a marked site's queue, and by each finalization.
        directory.formatLevel.recordUnmarkedSite();
      }
      return directory;
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  public static int getFormatVersion(FormatLevel level) {
    return level.select(2, 3);
  }

  public NodeFormatLevel getFormatLevel() {
    return formatLevel;
  }

  /** U3: returns true if the previous release refuses this directory. */
  public boolean isMarked() {
    return MARKED_FORMAT.equals(identity.getProperty(FORMAT));
  }

  /** U3: makes the previous release refuse this directory. It does not raise the level. */
  public void mark() throws IOException {
    updateIdentity(Map.of(FORMAT, MARKED_FORMAT));
  }

  void saveCurrentLevel() throws IOException {
    updateIdentity(Map.of(FORMAT, MARKED_FORMAT, LEVEL, "current"));
  }

  public MonitoringEvents getMonitoringEvents() {
    return monitoringEvents;
  }

  public ClockSynchronization getClockSynchronization() {
    return clockSynchronization;
  }

  public Path getCommittedPositionsFile() {
    return root.resolve("committed-positions");
  }

  public Path getStoreDirectory() {
    return root.resolve(STORE_DIRECTORY);
  }

  public static Path getStoreDirectory(StorageNodeConfig node) {
    return node.dataDirectory().resolve(STORE_DIRECTORY);
  }

  /** Throws, without changing a file, if {@code node} has a store that must be converted first. */
  public static void checkStoresConverted(ClusterConfig config, StorageNodeConfig node)
      throws IOException {
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      PartitionPaths paths = PartitionPaths.of(getStoreDirectory(node), partition);
      if (paths.hasVersion1Store() && !Files.exists(paths.getDamageMarker())) {
        throw new IOException(
            "%s is a store of release 0.1.0; run 'lineal convert-stores --config FILE --node %s' of the lineal-tools archive, and start the node again"
                .formatted(paths.store(), node.name()));
      }
    }
  }

  /** Returns the ID of the queue whose log the stores reflect, or null before the first contact. */
  public @Nullable UUID getQueueId() {
    String text = identity.getProperty(QUEUE_ID);
    return text == null ? null : UUID.fromString(text);
  }

  public void saveQueueId(UUID queueId) throws IOException {
    updateIdentity(Map.of(QUEUE_ID, queueId.toString()));
  }

  List<Integer> listPartitions() throws IOException {
    try (Stream<Path> markers = Files.list(getMarkerDirectory())) {
      return markers
          .map(marker -> marker.getFileName().toString())
          .filter(name -> name.matches("\\d+"))
          .map(Integer::valueOf)
          .toList();
    }
  }

  void addPartition(int partition) throws IOException {
    Files.write(getMarkerDirectory().resolve(Integer.toString(partition)), Bytes.EMPTY);
    DurableFiles.sync(getMarkerDirectory());
  }

  void removePartition(int partition) throws IOException {
    Files.deleteIfExists(getMarkerDirectory().resolve(Integer.toString(partition)));
  }

  @Override
  public void close() throws IOException {
    monitoringEvents.close();
    lockFile.close();
  }

  private static Map<String, String> describeNode(ClusterConfig config, StorageNodeConfig node) {
    Map<String, String> values = new LinkedHashMap<>();
    values.put(FORMAT, Integer.toString(getFormatVersion(FormatLevel.PREVIOUS)));
    values.put("cluster", config.name());
    values.put(SITES, String.join(",", config.getSiteNames()));
    values.put("partitions", Integer.toString(config.partitionCount()));
    values.put(Settings.GENERATION, Integer.toString(config.settings().generation()));
    values.put(SITE, config.getSite(node.site()).name());
    values.put("node", node.name());
    return values;
  }

  private void acquireLock() throws IOException {
    String message = "data directory " + root + " is in use by another running node";
    try {
      if (lockFile.tryLock() == null) {
        throw new IOException(message);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(message, e);
    }
  }

  private void verifyIdentity(Map<String, String> expected) throws IOException {
    if (!Files.exists(getIdentityFile())) {
      if (Files.exists(getStoreDirectory())) {
        throw new IOException(
            "data directory %s has records but no %s; restore that file, or empty the directory"
                .formatted(root, getIdentityFile().getFileName()));
      }
      updateIdentity(expected);
      return;
    }
    loadIdentity();
    boolean isUpgrade = UPGRADABLE_FORMAT.equals(identity.getProperty(FORMAT));
    for (Map.Entry<String, String> entry : expected.entrySet()) {
      String actual = identity.getProperty(entry.getKey());
      boolean mayDiffer =
          entry.getKey().equals(SITES)
              || (entry.getKey().equals(FORMAT) && (isUpgrade || isMarked()));
      if (!entry.getValue().equals(actual) && !mayDiffer) {
        throw new IOException(
            "data directory %s was created with %s = %s, but this node has %s = %s"
                .formatted(root, entry.getKey(), actual, entry.getKey(), entry.getValue()));
      }
    }
    if (isUpgrade) {
      updateIdentity(Map.of(FORMAT, requireNonNull(expected.get(FORMAT))));
    }
  }

  private void loadIdentity() throws IOException {
    try (Reader reader = Files.newBufferedReader(getIdentityFile())) {
      identity.load(reader);
      var _ = getQueueId();
    } catch (CharacterCodingException _) {
      throw createDamageError("it is not UTF-8");
    } catch (IllegalArgumentException e) {
      throw createDamageError(String.valueOf(e.getMessage()));
    }
    for (String key : List.of(FORMAT, "cluster", SITE, "node")) {
      if (!identity.containsKey(key)) {
        throw createDamageError("it lacks the key '" + key + "'");
      }
    }
  }

  private IOException createDamageError(String cause) {
    return new IOException(
        "%s is damaged: %s; restore that file, or empty the data directory to copy the node's replicas again"
            .formatted(getIdentityFile(), cause));
  }

  private void verifySiteIds(ClusterConfig config) throws IOException {
    Optional<String> conflict =
        SiteNames.findConflict(
            config.getSiteNames(),
            List.of(identity.getProperty(SITES, "").split(",", -1)),
            identity.getProperty(SITE));
    if (conflict.isPresent()) {
      throw new IOException("data directory %s: %s".formatted(root, conflict.get()));
    }
  }

  /** Changes {@code identity} only once the file has {@code changes}. */
  private synchronized void updateIdentity(Map<String, String> changes) throws IOException {
    Properties updated = new Properties();
    updated.putAll(identity);
    updated.putAll(changes);
    if (!updated.equals(identity)) {
      StringWriter text = new StringWriter();
      updated.store(text, "Written by Lineal. Do not edit.");
      DurableFiles.writeString(getIdentityFile(), text.toString());
      identity.putAll(changes);
    }
  }

  private Path getIdentityFile() {
    return root.resolve("identity.properties");
  }

  private Path getMarkerDirectory() {
    return root.resolve("partitions");
  }
}
