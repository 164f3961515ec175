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

  private final DataDirectory directory;
  private final ReplicaManager replicas;
  private final QueueClient queue;
  private final @Nullable NodeTls tls;
  private final Thread siteMarker =
      Thread.ofPlatform().daemon().name("site-marker").unstarted(this::markSiteAfterDirectory);
  private volatile boolean hasJoined;

  UpgradeService(
      DataDirectory directory, ReplicaManager replicas, QueueClient queue, @Nullable NodeTls tls) {
    this.directory = directory;
    this.replicas = replicas;
    this.queue = queue;
    this.tls = tls;
  }

  /** Is called once, when the node has joined its site's queue. */
  void start() {
    hasJoined = true;
    siteMarker.start();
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

  /** The directory is also marked without a command, in a new cluster and at an added site. */
  private void markSiteAfterDirectory() {
    try {
      while (!directory.isMarked() || !tryMarkSite()) {
        Thread.sleep(MARK_POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      LOG.debug("Stopped before the site was marked");
    }
  }

  private boolean tryMarkSite() {
    try {
      SiteMark.markSite(queue);
      return true;
    } catch (IOException e) {
      LOG.info("Cannot mark the site's queue now: {}", e.getMessage());
      return false;
    }
  }

  @Override
  public void close() {
    siteMarker.interrupt();
  }
}
