package io.lineal.queue;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.security.NodeTls;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.jspecify.annotations.Nullable;

/** This node's ZooKeeper peer. */
final class EmbeddedZooKeeper implements Closeable {
  private static final int TICK_MILLIS = 100;

  /** A leader that is silent for this many ticks is replaced. */
  private static final int SYNC_LIMIT_TICKS = 8;

  private static final int INIT_LIMIT_TICKS = 30;
  private static final int FAST_LEADER_ELECTION = 3;
  private static final int UNLIMITED_CONNECTIONS = 0;
  private static final int DEFAULT_BACKLOG = -1;

  /** ZooKeeper takes these only as system properties, and reads them when its classes load. */
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "zookeeper.admin.enableServer", "false",
          "zookeeper.jmx.log4j.disable", "true",
          // Small logs and frequent snapshots keep a ZooKeeperImage small.
          "zookeeper.preAllocSize", "256",
          "zookeeper.snapCount", "2000",
          "zookeeper.nio.numSelectorThreads", "1",
          "zookeeper.nio.numWorkerThreads", "2",
          "zookeeper.commitProcessor.numWorkerThreads", "1",
          // By default a peer without a quorum backs off to one vote a minute.
          "zookeeper.fastleader.maxNotificationInterval", "400",
          "zookeeper.cnxTimeout", "1000");

  private final ZKDatabase database;
  private final QuorumPeer peer;
  private volatile byte @Nullable [] masterKey;

  /** Must precede any use of ZooKeeper's server classes. */
  static void setProperties(@Nullable NodeTls tls) {
    if (tls != null) {
      ZooKeeperTls.configureServer(tls);
    }
    PROPERTIES.forEach(System.getProperties()::putIfAbsent);
  }

  EmbeddedZooKeeper(QueueNodeSettings settings, Path directory) throws IOException {
    QueueNodeAddress address = settings.getAddress();
    boolean secure = settings.tls() != null;
    ServerCnxnFactory connections = ServerCnxnFactory.createFactory();
    try {
      connections.configure(
          new InetSocketAddress(address.host(), address.zooKeeperPort()),
          UNLIMITED_CONNECTIONS,
          DEFAULT_BACKLOG,
          secure);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on " + address.host() + ":" + address.zooKeeperPort() + ": " + e, e);
    }
    FileTxnSnapLog files = new SyncedSnapLog(directory.toFile());
    database = new ZKDatabase(files);
    peer = new QuorumPeer();
    peer.setMyid(settings.nodeIndex() + 1L);
    peer.setTxnFactory(files);
    peer.setZKDatabase(database);
    peer.setCnxnFactory(connections);
    peer.setSslQuorum(secure);
    peer.setElectionType(FAST_LEADER_ELECTION);
    peer.setTickTime(TICK_MILLIS);
    peer.setInitLimit(INIT_LIMIT_TICKS);
    peer.setSyncLimit(SYNC_LIMIT_TICKS);
    peer.setMaxSessionTimeout(ZooKeeperSession.TIMEOUT_MILLIS);
    peer.setQuorumVerifier(new QuorumMaj(createMembers(settings.nodes())), false);
    peer.initConfigInZKDatabase();
    peer.initialize();
    peer.start();
  }

  private static Map<Long, QuorumServer> createMembers(List<QueueNodeAddress> nodes) {
    Map<Long, QuorumServer> members = new HashMap<>();
    for (QueueNodeAddress node : nodes) {
      long id = members.size() + 1L;
      members.put(
          id,
          new QuorumServer(
              id,
              new InetSocketAddress(node.host(), node.quorumPort()),
              new InetSocketAddress(node.host(), node.electionPort())));
    }
    return members;
  }

  /** Returns whether this peer leads or follows a quorum. */
  boolean isServing() {
    ZooKeeperServer server = peer.getActiveServer();
    return server != null && server.isRunning();
  }

  static @Nullable SiteRecord findSite(DataTree tree) throws IOException {
    DataNode node = tree.getNode(SiteRecord.PATH);
    return node == null ? null : SiteRecord.decode(node.getData());
  }

  /** Returns the key that clients of this incarnation present, or null if there is none yet. */
  byte @Nullable [] findMasterKey() {
    try {
      SiteRecord site = masterKey == null ? findSite(database.getDataTree()) : null;
      if (site != null) {
        masterKey = DigestManager.generateMasterKey(site.getLedgerPassword());
      }
      return masterKey;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns each log's first entry, or none while this peer may hold uncommitted changes. */
  List<EntryAddress> readTrimPoints() throws IOException {
    DataTree tree = database.getDataTree();
    SiteRecord site = findSite(tree);
    if (site == null || !isServing()) {
      return List.of();
    }
    List<EntryAddress> trimPoints = new ArrayList<>();
    try {
      for (String name : tree.getChildren(site.getLogsPath(), null, null)) {
        LedgerChain chain =
            LedgerChain.decode(tree.getNode(site.getLogsPath() + "/" + name).getData());
        trimPoints.add(chain.getAddress(Integer.parseInt(name), chain.firstPosition()));
      }
    } catch (KeeperException.NoNodeException noLogYet) {
      return List.of();
    }
    return isServing() ? trimPoints : List.of();
  }

  @Override
  public void close() throws IOException {
    peer.shutdown();
  }

  /** ZooKeeper does not flush its first snapshot, and refuses to start if a power loss drops it. */
  private static final class SyncedSnapLog extends FileTxnSnapLog {
    SyncedSnapLog(File directory) throws IOException {
      super(directory, directory);
    }

    @Override
    public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
        throws IOException {
      return super.save(tree, sessions, true);
    }
  }
}
