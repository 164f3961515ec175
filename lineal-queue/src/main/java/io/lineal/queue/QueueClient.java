package io.lineal.queue;

import static java.util.Objects.requireNonNull;

import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import io.lineal.queue.MetadataStore.Value;
import io.lineal.security.NodeTls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A storage node's connection to its site's queue. Thread-safe; use one per process. */
public final class QueueClient implements LogProvider, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueueClient.class);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(3);

  /** The first of the logs that hold no data, above the 16,384 possible partitions. */
  private static final int WARM_UP_PARTITION = 1 << 20;

  private final MetadataStore metadata;
  private final LedgerClient ledgers;
  private final List<QueueNodeAddress> configuredNodes;
  private final SharedValue<QueueMembership> membership;
  private volatile @Nullable SiteRecord site;

  /**
   * Does not wait for the queue nodes, which may start later. A null {@code tls} means plaintext.
   */
  public QueueClient(List<QueueNodeAddress> nodes, @Nullable NodeTls tls) throws IOException {
    ledgers = new LedgerClient(tls);
    metadata = new MetadataStore(nodes, tls);
    configuredNodes = List.copyOf(nodes);
    membership =
        createSharedValue(
            QueueMembership.PATH, QueueMembership.FORMAT, QueueMembership.createUnstored(nodes));
  }

  /**
   * Stores {@code identity} in a new queue, or compares it with the stored one. Blocks. No log
   * opens before this has succeeded.
   *
   * @param rememberedIncarnation what an earlier call returned, or null on a node's first start
   * @return the queue's incarnation, for the caller to persist
   * @throws IOException if the queue is unreachable; the caller retries
   */
  public UUID joinCluster(ClusterIdentity identity, @Nullable UUID rememberedIncarnation)
      throws IOException, QueueMismatchException {
    Deadline deadline = new Deadline("reading the site's identity", JOIN_TIMEOUT);
    Optional<Value> value = metadata.read(SiteRecord.PATH, deadline);
    while (value.isEmpty()) {
      if (rememberedIncarnation != null) {
        throw QueueMismatchException.forLostQueue(
            "it is empty, but this node has used incarnation " + rememberedIncarnation);
      }
      byte[] proposal = new SiteRecord(identity, UUID.randomUUID()).encode();
      metadata.compareAndSet(SiteRecord.PATH, MetadataStore.ABSENT, proposal, deadline);
      value = metadata.read(SiteRecord.PATH, deadline);
    }
    SiteRecord stored = SiteRecord.decode(value.get().data());
    if (!stored.identity().equals(identity)) {
      throw new QueueMismatchException(
          "the queue was created for " + stored.identity() + ", not for " + identity);
    }
    if (rememberedIncarnation != null && !rememberedIncarnation.equals(stored.incarnation())) {
      throw QueueMismatchException.forLostQueue(
          "its incarnation is " + stored.incarnation() + ", not " + rememberedIncarnation);
    }
    metadata.compareAndSet(stored.getLogsPath(), MetadataStore.ABSENT, new byte[0], deadline);
    QueueMembership members =
        membership.createIfAbsent(
            QueueMembership.createInitial(1, configuredNodes, identity.partitionCount()));
    metadata.setNodes(members.listAddresses());
    warmUp(createWarmUpLog(stored));
    site = stored;
    return stored.incarnation();
  }

  /** Returns the result of {@link #joinCluster}, which must have succeeded. */
  @Override
  public UUID getIncarnation() {
    return requireNonNull(site).incarnation();
  }

  /**
   * Returns the value at {@code path} of the site's ZooKeeper; {@code initial} until it is read.
   */
  public <T> SharedValue<T> createSharedValue(
      String path, SharedValue.Format<T> format, T initial) {
    return new SharedValue<>(metadata, path, format, initial);
  }

  /** Learns of new queue nodes and of logs that are to move. Blocks; the caller repeats it. */
  public QueueMembership refreshMembership() throws IOException {
    QueueMembership current = membership.refresh();
    metadata.setNodes(current.listAddresses());
    return current;
  }

  /** Returns the members as they were last read. Does not block. */
  public List<QueueNodeAddress> listNodes() {
    return membership.getCached().listAddresses();
  }

  /** See {@link SharedValue#update}. */
  public QueueMembership updateMembership(UnaryOperator<QueueMembership> change)
      throws IOException {
    return membership.update(change);
  }

  /**
   * Repeats the warm-up of {@link #joinCluster}, which ends early if other nodes run it at the same
   * time. Blocks.
   */
  public void repeatWarmUp() throws QueueMismatchException {
    warmUp(createWarmUpLog(requireNonNull(site)));
  }

  /**
   * Nothing moves a warm-up log off the nodes that are removed, so each set of nodes has its own.
   */
  private PartitionLedgers createWarmUpLog(SiteRecord joinedSite) {
    int partition = WARM_UP_PARTITION + Math.floorMod(listNodes().hashCode(), WARM_UP_PARTITION);
    return new PartitionLedgers(metadata, ledgers, membership::getCached, joinedSite, partition);
  }

  /** Loads the classes and opens the connections that the first failover would otherwise await. */
  private static void warmUp(PartitionLedgers log) throws QueueMismatchException {
    try {
      log.openNextEpoch(Long.MAX_VALUE);
      PartitionLedgers.Epoch epoch = log.openNextEpoch(Long.MAX_VALUE);
      Deadline deadline = new Deadline("the warm-up append", JOIN_TIMEOUT);
      deadline.await(epoch.ledger().writeAsync(0, EntryCodec.encode(new byte[0])));
      long position = epoch.chain().ledgers().getLast().startPosition();
      log.readEntries(epoch.chain(), position, position, 1);
      log.trim(epoch.chain().getEpoch(), position);
    } catch (IOException | LogTrimmedException e) {
      // Storage nodes that start together fence each other here.
      LOG.debug("The warm-up ended early", e);
    }
  }

  @Override
  public PartitionLog getLog(int partition, Executor ownerThread) {
    OwnerThread owner = new OwnerThread(ownerThread);
    return (firstNeededPosition, onOpened, onFailure) ->
        owner.runBlocking(
            () -> openWriter(partition, firstNeededPosition, owner), onOpened, onFailure);
  }

  private PartitionLog.Writer openWriter(int partition, long firstNeededPosition, OwnerThread owner)
      throws IOException, LogTrimmedException, QueueMismatchException {
    SiteRecord joinedSite = site;
    if (joinedSite == null) {
      throw new IOException("this node has not yet verified the identity of the site's queue");
    }
    PartitionLedgers log =
        new PartitionLedgers(metadata, ledgers, membership::getCached, joinedSite, partition);
    return new LedgerWriter(
        log, log.openNextEpoch(firstNeededPosition), LedgerClient.MAX_ENTRY_COUNT, owner);
  }

  @Override
  public void close() {
    metadata.close();
    ledgers.close();
  }
}
