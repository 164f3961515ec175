package io.lineal.queue;

import io.lineal.security.NodeTls;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's ZooKeeper peer: a voter, or an observer if the membership gives it no vote. */
final class EmbeddedZooKeeper implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedZooKeeper.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final int ROUNDS_PER_PURGE = 120;
  private static final int ROUNDS_PER_CHECKPOINT = 4;
  private static final int TICK_MILLIS = 100;

  /** A leader that is silent for this many ticks is replaced. */
  private static final int SYNC_LIMIT_TICKS = 8;

  static final Duration QUORUM_TIMEOUT =
      Duration.ofMillis(TICK_MILLIS).multipliedBy(SYNC_LIMIT_TICKS);

  private static final int INIT_LIMIT_TICKS = 30;
  private static final int FAST_LEADER_ELECTION = 3;
  private static final int UNLIMITED_CONNECTIONS = 0;
  private static final int DEFAULT_BACKLOG = -1;

  /**
   * An observer has an ID of its own, so that a voter that is ahead of it never counts its vote.
   */
  private static final long OBSERVER_ID_OFFSET = 1_000_000;

  /** ZooKeeper takes these only as system properties, and reads them when its classes load. */
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "zookeeper.admin.enableServer",
          "false",
          "zookeeper.jmx.log4j.disable",
          "true",
          // Small logs and frequent snapshots keep a ZooKeeperImage small.
          "zookeeper.preAllocSize",
          "256",
          "zookeeper.snapCount",
          "2000",
          "zookeeper.snapSizeLimitInKb",
          "8192",
          "zookeeper.nio.numSelectorThreads",
          "1",
          "zookeeper.nio.numWorkerThreads",
          "2",
          "zookeeper.commitProcessor.numWorkerThreads",
          "1",
          // By default a peer without a quorum backs off to one vote a minute.
          "zookeeper.fastleader.maxNotificationInterval",
          "400",
          "zookeeper.cnxTimeout",
          "1000");

  private record Run(QuorumPeer peer, ZooKeeperDatabase database, QueueMembership membership) {}

  private final QueueMetadataCache metadataCache = new QueueMetadataCache();
  private final QueueNodeSettings settings;
  private final Supplier<QueueNodeIdentity> identity;
  private final ZooKeeperFiles files;
  private final Consumer<Throwable> onFailure;
  private Map<String, Long> diskIds;
  private boolean closed;
  private long electionStartNanos = System.nanoTime();
  private volatile Run run;
  private volatile @Nullable SiteRecord site;

  /** Must precede any use of ZooKeeper's server classes. */
  static void setProperties(@Nullable NodeTls tls) {
    if (tls != null) {
      ZooKeeperTls.configureServer(tls);
    }
    PROPERTIES.forEach(System.getProperties()::putIfAbsent);
    System.setProperty(
        "zookeeper.authProvider." + ZooKeeperClientCheck.SCHEME,
        ZooKeeperClientCheck.class.getName());
  }

  /** {@code onFailure} receives an I/O error after which the peer acknowledges nothing more. */
  EmbeddedZooKeeper(
      QueueNodeSettings settings,
      Supplier<QueueNodeIdentity> identity,
      Map<String, Long> diskIds,
      ZooKeeperFiles files,
      QueueMembership membership,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.settings = settings;
    this.identity = identity;
    this.diskIds = diskIds;
    this.files = files;
    this.onFailure = onFailure;
    run = startPeer(membership);
  }

  QueueMembership getMembership() {
    return run.membership();
  }

  /** Q3: restarts the peer if {@code membership} has other voters. */
  synchronized void setMembership(QueueMembership membership)
      throws IOException, InterruptedException {
    Run previous = run;
    if (listServerIds(membership).equals(listServerIds(previous.membership()))) {
      run = new Run(previous.peer(), previous.database(), membership);
      return;
    }
    LOG.info(
        "Restarting ZooKeeper with the voters {}",
        membership.listVoters().stream().map(voter -> voter.address().getQueueNodeId()).toList());
    restartPeer(membership);
  }

  /** Q5: restarts the peer, because its leader may hold votes of a superseded disk. */
  synchronized void setDiskIds(Map<String, Long> diskIds) throws IOException, InterruptedException {
    if (!closed) {
      LOG.info("Restarting ZooKeeper with the disk IDs {}", diskIds);
      this.diskIds = diskIds;
      restartPeer(run.membership());
    }
  }

  private void restartPeer(QueueMembership membership) throws IOException, InterruptedException {
    stopPeer();
    if (!run.peer().join(STOP_TIMEOUT)) {
      throw new IOException("the ZooKeeper peer did not stop within " + STOP_TIMEOUT);
    }
    run = startPeer(membership);
  }

  /** The files are verified first, while the history in memory can still repair them. */
  private void stopPeer() throws IOException {
    try {
      run.database().verifyFiles();
      run.database().saveCheckpoint();
    } finally {
      run.database().getStorage().ignoreFailures();
      run.peer().shutdown();
    }
  }

  /** Repairs, checkpoints and purges the files when due. {@code round} counts the calls. */
  synchronized void maintainFiles(long round) throws IOException {
    boolean isPurgeDue = round % ROUNDS_PER_PURGE == 0;
    if (isPurgeDue) {
      files.purgeOldFiles();
    }
    if (isPurgeDue || files.isSuspect()) {
      run.database().verifyFiles();
    }
    if (round % ROUNDS_PER_CHECKPOINT == 0) {
      run.database().saveCheckpoint();
    }
  }

  private Run startPeer(QueueMembership membership) throws IOException {
    QueueMember self = findSelf(membership);
    QueueNodeAddress address = self.address();
    boolean secure = settings.tls() != null;
    ServerCnxnFactory connections = ServerCnxnFactory.createFactory();
    try {
      connections.configure(
          settings.getListenAddress(address.zooKeeperPort()),
          UNLIMITED_CONNECTIONS,
          DEFAULT_BACKLOG,
          secure);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on " + settings.listenHost() + ":" + address.zooKeeperPort() + ": " + e,
          e);
    }
    ZooKeeperStorage storage = new ZooKeeperStorage(files, onFailure);
    ZooKeeperDatabase database = new ZooKeeperDatabase(storage, files, identity);
    QuorumPeer peer = new ZooKeeperPeer(identity, diskIds, storage);
    peer.setMyid(getServerId(self));
    peer.setLearnerType(getLearnerType(self));
    peer.setTxnFactory(storage);
    peer.setZKDatabase(database);
    peer.setCnxnFactory(connections);
    peer.setSslQuorum(secure);
    // Off in ZooKeeper's launcher, but on in a new QuorumPeer. Its reachability check races with a
    // closing connection, and the exception ends the thread that sends this peer's votes.
    peer.setMultiAddressEnabled(false);
    peer.setElectionType(FAST_LEADER_ELECTION);
    peer.setTickTime(TICK_MILLIS);
    peer.setInitLimit(INIT_LIMIT_TICKS);
    peer.setSyncLimit(SYNC_LIMIT_TICKS);
    peer.setMaxSessionTimeout(ZooKeeperSession.TIMEOUT_MILLIS);
    peer.setQuorumVerifier(new QuorumMaj(createServers(membership)), false);
    peer.initConfigInZKDatabase();
    peer.initialize();
    peer.start();
    return new Run(peer, database, membership);
  }

  private QueueMember findSelf(QueueMembership membership) throws IOException {
    return membership
        .findMember(settings.getAddress().getQueueNodeId())
        .orElseThrow(() -> new IOException("this node was removed from the site"));
  }

  /** Returns the voters and this node. Voters accept observers that they do not list. */
  private Set<Long> listServerIds(QueueMembership membership) throws IOException {
    return Stream.concat(membership.listVoters().stream(), Stream.of(findSelf(membership)))
        .map(EmbeddedZooKeeper::getServerId)
        .collect(Collectors.toSet());
  }

  private Map<Long, QuorumServer> createServers(QueueMembership membership) throws IOException {
    Map<Long, QuorumServer> servers = new HashMap<>();
    for (QueueMember voter : membership.listVoters()) {
      long id = getServerId(voter);
      servers.put(id, new ZooKeeperPeer.RemoteServer(id, voter.address(), getLearnerType(voter)));
    }
    QueueMember self = findSelf(membership);
    servers.put(
        getServerId(self),
        new QuorumServer(
            getServerId(self),
            ZooKeeperPeer.removeName(settings.getListenAddress(self.address().quorumPort())),
            ZooKeeperPeer.removeName(settings.getListenAddress(self.address().electionPort())),
            getLearnerType(self)));
    return servers;
  }

  private static long getServerId(QueueMember member) {
    return member.id() + (member.voter() ? 0 : OBSERVER_ID_OFFSET);
  }

  private static QuorumPeer.LearnerType getLearnerType(QueueMember member) {
    return member.voter() ? QuorumPeer.LearnerType.PARTICIPANT : QuorumPeer.LearnerType.OBSERVER;
  }

  /** Returns whether this peer leads, follows or observes a quorum. */
  boolean isServing() {
    return isServing(run);
  }

  /** Returns whether this peer serves with the voters of {@code membership}. */
  boolean isServingWith(QueueMembership membership) {
    Run current = run;
    return current.membership().equals(membership) && isServing(current);
  }

  private static boolean isServing(Run run) {
    ZooKeeperServer server = run.peer().getActiveServer();
    return server != null && server.isRunning();
  }

  /**
   * Closes the election's connections if it has had no result for a while. ZooKeeper gives them no
   * timeout, so one that a cut or a vanished host has left silent would stay in use.
   */
  void resetStalledElection() {
    long nowNanos = System.nanoTime();
    QuorumPeer peer = run.peer();
    if (peer.getPeerState() != QuorumPeer.ServerState.LOOKING) {
      electionStartNanos = nowNanos;
    } else if (nowNanos - electionStartNanos > ELECTION_TIMEOUT.toNanos()) {
      electionStartNanos = nowNanos;
      peer.getQuorumCnxManager().softHalt();
    }
  }

  boolean isLeading() {
    return run.peer().getPeerState() == QuorumPeer.ServerState.LEADING;
  }

  /** Returns the site's record, or null if no storage node has stored one yet. */
  @Nullable SiteRecord findSite() {
    try {
      if (site == null) {
        site = QueueMetadata.findSite(run.database().getDataTree());
      }
      return site;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns null while this peer may hold uncommitted changes. */
  @Nullable QueueMetadata readMetadata() throws IOException {
    Run current = run;
    if (!isServing(current)) {
      return null;
    }
    QueueMetadata metadata = metadataCache.readMetadata(current.database().getDataTree());
    return isServing(current) ? metadata : null;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    stopPeer();
  }
}
