package io.lineal.queue;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.queue.journal.LedgerStore;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.net.LedgerServer;
import io.lineal.security.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of a site's queue nodes: a ledger server and a ZooKeeper peer over one data directory. */
public final class QueueNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueueNode.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final QueueNodeSettings settings;
  private final Closer resources = Closer.create();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final PauseDetector pauses =
      new PauseDetector(System::nanoTime, EmbeddedZooKeeper.QUORUM_TIMEOUT);
  private final Thread mainThread;
  private volatile @Nullable EmbeddedZooKeeper servingZooKeeper;
  private volatile @Nullable RepairServer startedRepairServer;

  private QueueNode(QueueNodeSettings settings) throws IOException {
    this.settings = settings;
    try {
      ServerSocket listener = bindRepairPort();
      QueueIdentityFile identity =
          new QueueIdentityFile(
              settings.dataDirectory(),
              new QueueNodeIdentity(settings.site(), settings.getAddress().getQueueNodeId()));
      QueueDirectory directory = resources.register(new QueueDirectory(settings.dataDirectory()));
      mainThread = createThread("queue-node", () -> runNode(listener, directory, identity));
    } catch (IOException e) {
      resources.close();
      throw e;
    }
  }

  /** Returns at once. The node catches up with its peers in the background, and then serves. */
  public static QueueNode start(QueueNodeSettings settings) throws IOException {
    EmbeddedZooKeeper.setProperties(settings.tls());
    QueueNode node = new QueueNode(settings);
    node.mainThread.start();
    return node;
  }

  /** Returns whether the node at {@code address} has caught up and is part of a quorum. */
  public static boolean isReady(
      QueueNodeAddress address, SiteIdentity site, @Nullable NodeTls tls) {
    try (QueueNodePoller poller = new QueueNodePoller(tls)) {
      return poller.fetchHealth(address, site).filter(QueueNodeHealth::ready).isPresent();
    }
  }

  /** Returns what this node reports to a poll, or nothing while it opens its journal. */
  public Optional<QueueNodeHealth> findHealth() {
    return Optional.ofNullable(startedRepairServer).map(RepairServer::getHealth);
  }

  private ServerSocket bindRepairPort() throws IOException {
    InetSocketAddress address = settings.getListenAddress(settings.getAddress().repairPort());
    ServerSocket listener = resources.register(new ServerSocket());
    try {
      listener.bind(address);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on " + settings.listenHost() + ":" + address.getPort() + ": " + e, e);
    }
    return listener;
  }

  private void runNode(ServerSocket listener, QueueDirectory directory, QueueIdentityFile identity)
      throws IOException, InterruptedException {
    Thread pauseThread = createThread("queue-pause-detector", this::detectPauses);
    resources.register(() -> stopThread(pauseThread));
    pauseThread.start();
    LedgerStore store = resources.register(openStore(directory));
    if (store.hasReadErrors()) {
      directory.markUnreadable();
    }
    ZooKeeperFiles zooKeeperFiles = new ZooKeeperFiles(directory.getZooKeeperDirectory());
    DiskRegistry disks =
        new DiskRegistry(settings.dataDirectory(), settings.getAddress().getQueueNodeId());
    StartRegistry starts =
        new StartRegistry(settings.dataDirectory(), settings.getAddress().getQueueNodeId(), disks);
    CatchUp catchUp =
        new CatchUp(settings, directory, identity, disks, starts, store, zooKeeperFiles);
    PeerRepair repair = resources.register(new PeerRepair(settings, identity, disks, store));
    Supplier<PeerStatus> status = () -> getStatus(directory, disks, starts, store, repair, catchUp);
    StartValidator startValidator =
        new StartValidator(settings, identity, starts, () -> status.get().membership());
    RepairServer repairServer =
        new RepairServer(
            identity,
            disks,
            startValidator,
            store,
            catchUp,
            status,
            this::isServing,
            () -> servingZooKeeper,
            settings.tls());
    startedRepairServer = repairServer;
    Thread acceptThread = createThread("queue-repair-server", () -> repairServer.serve(listener));
    // The kernel keeps the port of a closed listener until a blocked accept has returned.
    resources.register(() -> stopThread(acceptThread));
    resources.register(listener);
    acceptThread.start();
    catchUp.run();
    store.discardDamagedFiles();

    EmbeddedZooKeeper zooKeeper =
        resources.register(
            startZooKeeper(zooKeeperFiles, disks, identity, catchUp.getMembership()));
    resources.register(startLedgerServer(store, disks, zooKeeper));
    servingZooKeeper = zooKeeper;
    LOG.info("Queue node {} has caught up and is serving", settings.nodeIndex());

    Maintenance maintenance =
        resources.register(
            new Maintenance(settings, identity, starts, store, zooKeeper, repair, status));
    for (long round = 0; !termination.isDone(); round++) {
      maintenance.runRound();
      zooKeeper.maintainFiles(round);
      Thread.sleep(MAINTENANCE_INTERVAL);
    }
  }

  private void detectPauses() throws InterruptedException {
    while (!termination.isDone()) {
      pauses.recordTick();
      Thread.sleep(PauseDetector.TICK_INTERVAL);
    }
  }

  private EmbeddedZooKeeper startZooKeeper(
      ZooKeeperFiles files,
      DiskRegistry disks,
      QueueIdentityFile identity,
      QueueMembership membership)
      throws IOException {
    // Q5: the lock defers registrations, which the peer would miss until it is the listener.
    synchronized (disks) {
      EmbeddedZooKeeper zooKeeper =
          new EmbeddedZooKeeper(
              settings,
              identity::getIdentity,
              disks.getDiskIds(),
              files,
              membership,
              termination::completeExceptionally);
      disks.setListener(
          diskIds -> {
            try {
              zooKeeper.setDiskIds(diskIds);
            } catch (IOException | InterruptedException | RuntimeException e) {
              termination.completeExceptionally(e);
              throw new IllegalStateException("cannot restart the ZooKeeper peer", e);
            }
          });
      return zooKeeper;
    }
  }

  private LedgerServer startLedgerServer(
      LedgerStore store, DiskRegistry disks, EmbeddedZooKeeper zooKeeper) throws IOException {
    QueueNodeAddress address = settings.getAddress();
    Supplier<@Nullable Hello> identity =
        () -> {
          SiteRecord site = zooKeeper.findSite();
          return site == null ? null : site.createHello(address.getQueueNodeId());
        };
    return new LedgerServer(
        settings.getListenAddress(address.bookiePort()),
        store,
        identity,
        disks::getDiskIds,
        settings.tls());
  }

  private LedgerStore openStore(QueueDirectory directory) throws IOException {
    return new LedgerStore(
        directory.getJournalDirectory(),
        description -> {
          LOG.warn("{}; its entries will be copied from other queue nodes", description);
          directory.markIncomplete();
        },
        termination::completeExceptionally);
  }

  private PeerStatus getStatus(
      QueueDirectory directory,
      DiskRegistry disks,
      StartRegistry starts,
      LedgerStore store,
      PeerRepair repair,
      CatchUp catchUp) {
    EmbeddedZooKeeper zooKeeper = servingZooKeeper;
    QueueMembership membership =
        zooKeeper == null ? catchUp.getMembership() : zooKeeper.getMembership();
    return new PeerStatus(
        directory.getState(),
        disks.getDiskIds(),
        starts.getPeerStartIds(),
        store.getProgress(),
        repair.getObservedProgress(),
        store.getInventory(),
        membership,
        zooKeeper != null && zooKeeper.isServingWith(membership));
  }

  private boolean isServing() {
    EmbeddedZooKeeper zooKeeper = servingZooKeeper;
    return zooKeeper != null
        && zooKeeper.isServing()
        && !pauses.wasRecentlyPaused()
        && !termination.isDone();
  }

  private Thread createThread(String name, Task task) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .unstarted(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException | RuntimeException | Error e) {
                termination.completeExceptionally(e);
              }
            });
  }

  private static void stopThread(Thread thread) {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  /** Returns once the node is closed, or throws the error that stopped it. */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException e) {
      throw new IOException("the queue node stopped: " + e.getCause(), e.getCause());
    }
  }

  @Override
  public synchronized void close() {
    termination.complete(null);
    stopThread(mainThread);
    try {
      resources.close();
    } catch (IOException e) {
      LOG.warn("Queue node {} did not close cleanly", settings.nodeIndex(), e);
    }
  }
}
