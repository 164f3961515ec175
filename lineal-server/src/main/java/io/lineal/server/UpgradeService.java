package io.lineal.server;

import io.lineal.protocol.Build;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.admin.UpgradeCommand;
import io.lineal.queue.QueueClient;
import io.lineal.queue.QueueMember;
import io.lineal.queue.QueueNodeAddress;
import io.lineal.queue.QueueNodeBuild;
import io.lineal.queue.SiteMark;
import io.lineal.security.NodeTls;
import io.lineal.server.placement.SiteMonitor;
import io.lineal.server.replica.DataDirectory;
import io.lineal.server.replica.ReplicaManager;
import io.lineal.status.BuildReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** U3: a storage node's part in an upgrade. Thread-safe. */
final class UpgradeService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeService.class);
  private static final Duration MARK_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);

  private final DataDirectory directory;
  private final ReplicaManager replicas;
  private final QueueClient queue;
  private final SiteMonitor monitor;
  private final @Nullable NodeTls tls;
  private final Thread siteMarker =
      Thread.ofPlatform().daemon().name("site-marker").unstarted(this::synchronizeMarks);
  private volatile boolean hasJoined;

  UpgradeService(
      DataDirectory directory, NodeRouter router, QueueClient queue, @Nullable NodeTls tls) {
    this.directory = directory;
    this.replicas = router.getReplicas();
    this.monitor = router.getEnvironment().monitor();
    this.queue = queue;
    this.tls = tls;
  }

  /** Is called once, when the node has joined its site's queue. */
  void start() throws IOException {
    if (queue.wasSiteMarked()) {
      directory.mark();
    }
    siteMarker.start();
    hasJoined = true;
  }

  /** Returns the newest formats that the directory is allowed to have. */
  FormatLevel getDirectoryLevel() {
    return directory.isMarked() ? FormatLevel.CURRENT : FormatLevel.PREVIOUS;
  }

  /** Blocks. */
  BuildReport runCommand(UpgradeCommand command) throws IOException {
    if (!hasJoined) {
      throw new IOException("this node has not joined its site's queue yet");
    }
    switch (command) {
      case UpgradeCommand.ListBuilds _ -> {}
      case UpgradeCommand.MarkDirectories _ -> directory.mark();
      case UpgradeCommand.RaiseFormatLevel _ -> {
        if (!directory.isMarked()) {
          throw new IllegalArgumentException(
              "the node's directory is not marked; run 'lineal upgrade finalize'");
        }
        directory.getFormatLevel().raiseTo(FormatLevel.CURRENT);
      }
    }
    // Unlike the cached members, an update that changes nothing has every node that was added.
    List<QueueNodeAddress> queueNodes =
        queue.updateMembership(members -> members).members().stream()
            .map(QueueMember::address)
            .toList();
    return new BuildReport(
        Build.getVersion(),
        directory.getFormatLevel().get(),
        directory.isMarked(),
        replicas.listUnraisedPartitions(),
        queueNodes.stream()
            .gather(Gatherers.mapConcurrent(queueNodes.size(), this::describeQueueNode))
            .toList());
  }

  private BuildReport.QueueNode describeQueueNode(QueueNodeAddress node) {
    Optional<QueueNodeBuild> build = QueueNodeBuild.fetchBuild(node, queue.getSiteIdentity(), tls);
    return new BuildReport.QueueNode(
        node.getQueueNodeId(),
        build.isPresent(),
        build.map(QueueNodeBuild::version).orElse(null),
        build.filter(QueueNodeBuild::isMarked).isPresent());
  }

  /**
   * Copies the directory's mark to the site, or the reverse. Without a command, a replica marks its
   * directory in a new cluster and at an added site, and a node may have no replica.
   */
  private void synchronizeMarks() {
    try {
      while (!tryCopyMark()) {
        Thread.sleep(MARK_POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      LOG.debug("Stopped before the site was marked");
    }
  }

  /** Returns true once both have the mark. */
  private boolean tryCopyMark() {
    try {
      if (directory.isMarked()) {
        SiteMark.markSite(queue);
        return true;
      }
      // A site that does not serve yet may be a new or a rebuilt one of a finalized cluster.
      boolean isServing = monitor.getView().topology().hasReadableReplica();
      if (SiteMark.isSiteMarked(queue)) {
        directory.mark();
        return true;
      }
      if (isServing) {
        directory.getFormatLevel().recordUnmarkedSite();
      }
      return false;
    } catch (IOException e) {
      LOG.debug("Cannot compare the marks of the directory and the site now: {}", e.getMessage());
      return false;
    }
  }

  @Override
  public void close() {
    siteMarker.interrupt();
    try {
      siteMarker.join(STOP_TIMEOUT.toMillis()); // It must not write to a closed directory.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
