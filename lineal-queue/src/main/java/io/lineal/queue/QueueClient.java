package io.lineal.queue;

import static java.util.Objects.requireNonNull;

import io.lineal.config.QueueNodeConfig;
import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MissingKeyException;
import io.lineal.net.HostResolver;
import io.lineal.protocol.FormatLevel;
import io.lineal.queue.MetadataStore.Value;
import io.lineal.queue.ledger.LedgerClient;
import io.lineal.queue.ledger.QuorumWriter;
import io.lineal.queue.net.Channels;
import io.lineal.security.NodeTls;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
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

  /** A log that was opened under one queue ID must never reach a queue with another. */
  private record ClientKey(SiteRecord site, EventLoop loop) {}

  private final MetadataStore metadata;
  private final HostResolver resolver;
  private final @Nullable NodeTls tls;
  private final Keyring keyring;
  private final EventLoop ownLoop = Channels.createLoop("queue-client");
  private final Map<ClientKey, LoopClient> clients = new ConcurrentHashMap<>();
  private final CommittedPositions committedPositions = new CommittedPositions();
  private final ConfiguredNodes configuredNodes;
  private final SharedValue<QueueMembership> membership;
  private volatile @Nullable SiteRecord site;
  private volatile boolean wasSiteMarked;
  private volatile @Nullable QueueNodeList offeredNodes;

  /**
   * Does not wait for the queue nodes, which may start later. A null {@code tls} means plaintext.
   */
  public QueueClient(
      SiteIdentity siteIdentity, ConfiguredNodes nodes, @Nullable NodeTls tls, Keyring keyring)
      throws IOException {
    this(siteIdentity, nodes, tls, keyring, HostResolver.SYSTEM);
  }

  QueueClient(
      SiteIdentity siteIdentity,
      ConfiguredNodes nodes,
      @Nullable NodeTls tls,
      Keyring keyring,
      HostResolver resolver)
      throws IOException {
    this.tls = tls;
    this.keyring = keyring;
    this.resolver = resolver;
    metadata = new MetadataStore(nodes.addresses(), siteIdentity, tls);
    configuredNodes = nodes;
    membership =
        createSharedValue(
            QueueMembership.PATH, QueueMembership.FORMAT, QueueMembership.createUnstored(nodes));
  }

  /**
   * Stores {@code identity} in a new queue, or compares it with the stored one. Blocks. No log
   * opens before this has succeeded.
   *
   * @param rememberedQueueId what an earlier call returned, or null on a node's first start
   * @return the queue ID, for the caller to persist
   * @throws MissingKeyException if a log needs a master key that this node lacks
   * @throws IOException if the queue is unreachable, or is new and has a node that is not ready;
   *     the caller retries
   */
  public UUID joinCluster(ClusterIdentity identity, @Nullable UUID rememberedQueueId)
      throws IOException, QueueMismatchException {
    Deadline deadline = new Deadline("reading the site's identity", JOIN_TIMEOUT);
    Optional<Value> value = metadata.readSiteRecord(rememberedQueueId, deadline);
    while (value.isEmpty()) {
      if (rememberedQueueId != null) {
        throw QueueMismatchException.forLostQueue(
            "it is empty, but this node has used queue ID " + rememberedQueueId);
      }
      QueueLayout.checkNewSite(configuredNodes);
      checkAllNodesReady();
      // U3: the previous release would take ZooKeeper files with groups for damaged ones. A site
      // that is encrypted from its first entry is closed to it too.
      FormatLevel level =
          QueueMembership.createUnstored(configuredNodes).usesGroups()
                  || keyring.getCurrentKeys().activeKey() != null
              ? FormatLevel.CURRENT
              : FormatLevel.PREVIOUS;
      byte[] proposal = new SiteRecord(identity, UUID.randomUUID()).encode(level);
      metadata.compareAndSet(SiteRecord.PATH, MetadataStore.ABSENT, proposal, deadline);
      value = metadata.read(SiteRecord.PATH, deadline);
    }
    SiteRecord stored = SiteRecord.decode(value.get().data());
    if (!stored.identity().isSameSite(identity)) {
      throw new QueueMismatchException(
          "the queue was created for " + stored.identity() + ", not for " + identity);
    }
    if (rememberedQueueId != null && !rememberedQueueId.equals(stored.queueId())) {
      throw QueueMismatchException.forLostQueue(
          "its queue ID is " + stored.queueId() + ", not " + rememberedQueueId);
    }
    metadata.setSite(SiteIdentity.of(stored));
    metadata.compareAndSet(stored.getLogsPath(), MetadataStore.ABSENT, new byte[0], deadline);
    QueueMembership members =
        membership.createIfAbsent(
            QueueMembership.createInitial(1, configuredNodes, identity.partitionCount()));
    metadata.setNodes(members.listAddresses());
    logChangedGroups(members);
    for (int partition = 0;
        SiteRecord.isMarked(value.get().data()) && partition < identity.partitionCount();
        partition++) {
      createLedgers(stored, partition, ownLoop, keyring).checkMasterKeys();
    }
    wasSiteMarked = SiteRecord.isMarked(value.get().data());
    warmUp(createWarmUpLog(stored));
    site = stored;
    return stored.queueId();
  }

  /** Returns true if the site had the {@link SiteMark} when this client joined it. */
  public boolean wasSiteMarked() {
    return wasSiteMarked;
  }

  private void logChangedGroups(QueueMembership stored) {
    for (QueueMember member : stored.members()) {
      int index = configuredNodes.addresses().indexOf(member.address());
      if (index >= 0 && configuredNodes.groups().get(index) != member.group()) {
        LOG.warn(
            "Queue node {} stays in group {}, although the configuration has group = {}. To change its group, remove it and add it again",
            member.address().getQueueNodeId(),
            member.group(),
            configuredNodes.groups().get(index));
      }
    }
  }

  /**
   * Throws unless every configured queue node is ready (Q6). Once the site's record exists, {@link
   * CatchUp} treats an empty disk as a lost one. Two nodes of one ensemble that had never served
   * would then be a lost majority, and never serve.
   */
  private void checkAllNodesReady() throws IOException {
    for (QueueNodeAddress node : configuredNodes.addresses()) {
      if (!QueueNode.isReady(node, metadata.getSite(), tls)) {
        throw new IOException(
            "a new site needs all its queue nodes, and " + node.getQueueNodeId() + " is not ready");
      }
    }
  }

  /**
   * Keeps the positions that this node knows to be committed in {@code file}, across restarts.
   * Called once, after {@link #joinCluster} and before any log is opened.
   */
  public void persistCommittedPositions(Path file) throws IOException {
    committedPositions.openFile(file, getQueueId());
  }

  @Override
  public void recordCommitted(int partition, long position) {
    committedPositions.raisePosition(partition, position);
  }

  /** Returns the positions that this node knows to be committed, for the site's other nodes. */
  public LogPositions getCommittedPositions() {
    return committedPositions.copyPositions(getQueueId());
  }

  /**
   * Adds another storage node's {@link #getCommittedPositions}. Returns false, and changes nothing,
   * unless this client has joined the same queue. Does not block.
   */
  public boolean mergeCommittedPositions(LogPositions reported) {
    SiteRecord joinedSite = site;
    return joinedSite != null && committedPositions.mergePositions(reported, joinedSite.queueId());
  }

  /** Returns the result of {@link #joinCluster}, which must have succeeded. */
  @Override
  public UUID getQueueId() {
    return requireNonNull(site).queueId();
  }

  /**
   * Returns the value at {@code path} of the site's ZooKeeper; {@code initial} until it is read.
   */
  public <T> SharedValue<T> createSharedValue(
      String path, SharedValue.Format<T> format, T initial) {
    return new SharedValue<>(metadata, path, format, initial);
  }

  /**
   * Learns of new queue nodes and of logs that are to be relocated. Blocks; the caller repeats it.
   */
  public QueueMembership refreshMembership() throws IOException {
    QueueNodeList offered = offeredNodes;
    if (offered != null && offered.version() > membership.getCached().version()) {
      metadata.setNodes(offered.addresses());
    }
    QueueMembership current = membership.refresh();
    metadata.setNodes(current.listAddresses());
    return current;
  }

  /**
   * Has {@link #refreshMembership} ask {@code nodes} if they are newer than the known members,
   * which may all have been replaced. The sessions still verify the queue's identity. Does not
   * block.
   */
  public void offerNodes(QueueNodeList nodes) {
    offeredNodes = nodes;
  }

  /** Returns the members as they were last read. Does not block. */
  public List<QueueNodeAddress> listNodes() {
    return membership.getCached().listAddresses();
  }

  /** Returns the site, with its queue ID once this client has joined it. */
  public SiteIdentity getSiteIdentity() {
    return metadata.getSite();
  }

  /** See {@link SharedValue#update}, and {@link QueueLayout#checkChange} for a refusal. */
  public QueueMembership updateMembership(UnaryOperator<QueueMembership> change)
      throws IOException {
    return membership.update(current -> QueueLayout.checkChange(current, change.apply(current)));
  }

  /** Adds a node, or ends its drain. Only a site with the {@link SiteMark} can have groups. */
  public void addNode(QueueNodeAddress address, int group) throws IOException {
    if (group != QueueNodeConfig.DEFAULT_GROUP
        && metadata
            .read(SiteRecord.PATH, new Deadline("reading the site's identity", JOIN_TIMEOUT))
            .filter(value -> SiteRecord.isMarked(value.data()))
            .isEmpty()) {
      throw new IllegalArgumentException(
          "group = "
              + group
              + " needs the current format level; run 'lineal upgrade finalize' first");
    }
    var _ = updateMembership(current -> current.addNode(address, group));
  }

  /**
   * Repeats the warm-up of {@link #joinCluster}, which ends early if other nodes run it at the same
   * time. Blocks.
   */
  public void repeatWarmUp() throws QueueMismatchException {
    warmUp(createWarmUpLog(requireNonNull(site)));
  }

  /**
   * Derives the warm-up log's partition number from the set of queue nodes. That log is never
   * relocated, so a changed set needs a new one.
   */
  private PartitionLedgers createWarmUpLog(SiteRecord joinedSite) {
    int partition = WARM_UP_PARTITION + Math.floorMod(listNodes().hashCode(), WARM_UP_PARTITION);
    return createLedgers(joinedSite, partition, ownLoop, Keyring.createEmpty());
  }

  /** Loads the classes that the first failover would otherwise await. */
  private static void warmUp(PartitionLedgers log) throws QueueMismatchException {
    try {
      log.openNextEpoch(Long.MAX_VALUE);
      LedgerChain chain = log.openNextEpoch(Long.MAX_VALUE);
      new Deadline("the warm-up append", JOIN_TIMEOUT)
          .await(
              log.getClient()
                  .submit(client -> appendOnce(client, log.getLastLedgerId(chain), chain)));
      long position = chain.ledgers().getLast().startPosition();
      log.readEntries(chain, position, position, 1);
      log.trim(chain.getEpoch(), position);
    } catch (IOException | LogTrimmedException e) {
      // Storage nodes that start together fence each other here.
      LOG.debug("The warm-up ended early", e);
    }
  }

  private static CompletableFuture<Long> appendOnce(
      LedgerClient client, long ledgerId, LedgerChain chain) {
    CompletableFuture<Long> committed = new CompletableFuture<>();
    QuorumWriter writer =
        client.createWriter(
            ledgerId,
            chain.ensemble().queueNodeIds(),
            new QuorumWriter.Listener() {
              @Override
              public void onCommitted(long entryId, long recoveryEntryId) {
                committed.complete(entryId);
              }

              @Override
              public void onFailed(IOException cause) {
                committed.completeExceptionally(cause);
              }
            });
    writer.append(LedgerEntryCodec.encode(new byte[0]));
    return committed.whenComplete((_, _) -> writer.close());
  }

  @Override
  public PartitionLog getLog(int partition, Executor ownerThread, EventLoop loop) {
    Supplier<@Nullable PartitionLedgers> ledgersIfJoined =
        new Supplier<>() {
          private @Nullable SiteRecord cachedSite;
          private @Nullable PartitionLedgers ledgers;

          @Override
          @SuppressWarnings("ReferenceEquality") // Only a join replaces the record.
          public @Nullable PartitionLedgers get() {
            SiteRecord joinedSite = site;
            if (joinedSite != null && joinedSite != cachedSite) {
              cachedSite = joinedSite;
              ledgers = createLedgers(joinedSite, partition, loop, keyring);
            }
            return ledgers;
          }
        };

    // This connects the loop at once, so that a standby is ready for a failover.
    var _ = ledgersIfJoined.get();
    return new QueueLog(ledgersIfJoined, new OwnerThread(ownerThread));
  }

  /** Returns a log whose sockets are on this client's own thread. */
  PartitionLog getLog(int partition, Executor ownerThread) {
    return getLog(partition, ownerThread, ownLoop);
  }

  private PartitionLedgers createLedgers(
      SiteRecord joinedSite, int partition, EventLoop loop, Keyring logKeyring) {
    LoopClient client =
        clients.computeIfAbsent(
            new ClientKey(joinedSite, loop),
            _ -> new LoopClient(loop, joinedSite, membership::getCached, resolver, tls));
    return new PartitionLedgers(
        metadata,
        client,
        membership::getCached,
        committedPositions,
        joinedSite,
        partition,
        logKeyring);
  }

  /** Returns true if every loop that has a log has a verified, live connection to {@code node}. */
  public boolean isConnected(QueueNodeAddress node) {
    return site != null
        && clients.values().stream()
            .allMatch(
                client -> client.getReachableNodes().getNodeIds().contains(node.getQueueNodeId()));
  }

  @Override
  public void close() {
    committedPositions.close();
    metadata.close();
    clients.values().forEach(LoopClient::close);
    Channels.stopLoop(ownLoop);
  }
}
