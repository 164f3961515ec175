package io.lineal.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.config.QueueNodeConfig;
import io.lineal.config.SiteConfig;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.queue.KeyUsage;
import io.lineal.queue.QueueClient;
import io.lineal.queue.QueueNodeAddress;
import io.lineal.queue.QueueNodeHealth;
import io.lineal.queue.QueueNodePoller;
import io.lineal.queue.journal.JournalStatistics;
import io.lineal.security.NodeTls;
import io.lineal.status.QueueNodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Polls the queue nodes of a site, which have no HTTP port, so that storage nodes can report them.
 * It polls in the background, because a status request must not wait for a frozen queue node.
 */
final class QueueMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);
  private static final double NANOS_PER_SECOND = 1e9;

  private record Poll(
      QueueNodeAddress address, Optional<QueueNodeHealth> health, Optional<KeyUsage> keyUsage) {}

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("queue-monitor").daemon().factory());
  private final SiteConfig site;
  private final QueueClient queue;
  private final Keyring keyring;
  private final QueueNodePoller poller;
  private volatile List<Poll> polls = List.of();

  QueueMonitor(SiteConfig site, QueueClient queue, @Nullable NodeTls tls, Keyring keyring) {
    this.keyring = keyring;
    this.queue = queue;
    this.site = site;
    this.poller = new QueueNodePoller(tls);
    var _ =
        executor.scheduleWithFixedDelay(this::pollNodes, 0, POLL_INTERVAL.toMillis(), MILLISECONDS);
  }

  /** Returns the last poll, with the current connections; before the first poll, an empty list. */
  List<QueueNodeStatus> getStatuses() {
    return polls.stream().map(this::createStatus).toList();
  }

  @Override
  public void close() {
    executor.execute(poller::close);
    executor.shutdown();
  }

  private void pollNodes() {
    List<QueueNodeAddress> nodes = queue.listNodes();
    poller.retainNodes(nodes);
    polls = nodes.stream().map(this::pollNode).toList();
  }

  private Poll pollNode(QueueNodeAddress address) {
    Optional<QueueNodeHealth> health = poller.fetchHealth(address, queue.getSiteIdentity());
    return new Poll(
        address,
        health,
        health
            .filter(_ -> !keyring.getCurrentKeys().keys().isEmpty())
            .flatMap(_ -> poller.fetchKeyUsage(address, queue.getSiteIdentity())));
  }

  /** A node that was added after this process read its configuration is named by its address. */
  private String getName(QueueNodeAddress address) {
    return site.queueNodes().stream()
        .filter(node -> QueueAddresses.convertNode(node).equals(address))
        .map(QueueNodeConfig::name)
        .findAny()
        .orElse(address.getQueueNodeId());
  }

  private QueueNodeStatus createStatus(Poll poll) {
    String name = getName(poll.address());
    boolean connected = queue.isConnected(poll.address());
    Optional<QueueNodeHealth> health = poll.health();
    if (health.isEmpty()) {
      return new QueueNodeStatus(name, false, connected, null, null);
    }
    JournalStatistics journal = health.get().journal();
    return new QueueNodeStatus(
        name,
        health.get().ready(),
        connected,
        new QueueNodeStatus.Journal(
            journal.sizeBytes(),
            journal.diskFreeBytes(),
            journal.writeCount(),
            journal.writeNanos() / NANOS_PER_SECOND),
        poll.keyUsage().map(QueueMonitor::describeKeyUsage).orElse(null));
  }

  private static QueueNodeStatus.Encryption describeKeyUsage(KeyUsage usage) {
    return new QueueNodeStatus.Encryption(
        usage.masterKeyIds().stream().map(MasterKey::formatId).toList(), usage.staleBytes());
  }
}
