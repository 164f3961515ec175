package io.lineal.queue;

import io.lineal.queue.journal.Inventory;
import io.lineal.queue.journal.LedgerIds;
import io.lineal.queue.journal.LedgerStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F5: at every start, before its ledger server or its ZooKeeper peer listens, a node copies the
 * entries, fences and ZooKeeper history of its peers, until {@link CatchUpRule} is satisfied.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final long RETRY_INTERVAL_MILLIS = 100;
  private static final int ROUNDS_PER_WARNING = 50;

  private record Peer(
      QueueNodeAddress address, SiteIdentity site, PeerStatus status, ZooKeeperHistory history) {}

  private final QueueNodeSettings settings;
  private final QueueDirectory directory;
  private final QueueIdentityFile identity;
  private final DiskRegistry disks;
  private final StartRegistry starts;
  private final LedgerStore store;
  private final ZooKeeperFiles zooKeeperFiles;
  private final long initialProgress;
  private final String queueNodeId;
  private final List<String> mismatches = new ArrayList<>();
  private volatile ZooKeeperHistory ownHistory = ZooKeeperHistory.EMPTY;
  private volatile QueueMembership membership;
  private boolean hasRenewedDiskId;
  private boolean hasUnreadableFile;

  /** Verifies the node's ZooKeeper files, so it precedes any answer to a peer. */
  CatchUp(
      QueueNodeSettings settings,
      QueueDirectory directory,
      QueueIdentityFile identity,
      DiskRegistry disks,
      StartRegistry starts,
      LedgerStore store,
      ZooKeeperFiles zooKeeperFiles)
      throws IOException {
    this.settings = settings;
    this.directory = directory;
    this.identity = identity;
    this.disks = disks;
    this.starts = starts;
    this.store = store;
    this.zooKeeperFiles = zooKeeperFiles;
    initialProgress = store.getProgress();
    if ((disks.isDamaged() || starts.isDamaged()) && directory.getState() == DiskState.ORIGINAL) {
      directory.markCopied();
    }
    hasUnreadableFile =
        directory.isStampUnreadable()
            || identity.isUnreadable()
            || disks.isUnreadable()
            || starts.isUnreadable();
    if (hasUnreadableFile) {
      directory.markUnverified();
    }
    loadOwnHistory();
    queueNodeId = settings.getAddress().getQueueNodeId();
    membership = selectMembership(ownHistory);
  }

  /** Returns the membership of the latest history that was found so far. Thread-safe. */
  QueueMembership getMembership() {
    return membership;
  }

  private QueueMembership selectMembership(ZooKeeperHistory history) {
    return Objects.requireNonNullElseGet(
        history.metadata().membership(), () -> QueueMembership.createUnstored(settings.nodes()));
  }

  /** Returns the verified history that this node has now, for a peer. Thread-safe. */
  ZooKeeperHistory readHistory() throws IOException {
    return directory.getState() == DiskState.CURRENT ? zooKeeperFiles.loadHistory() : ownHistory;
  }

  /** A failure changes no file, because a later attempt may be able to read them. */
  private void loadOwnHistory() throws IOException {
    boolean isFirstAttempt = !zooKeeperFiles.isSuspect();
    try {
      ownHistory = zooKeeperFiles.loadHistory();
    } catch (IOException e) {
      if (isFirstAttempt) {
        LOG.warn("The ZooKeeper files will be copied from other queue nodes: {}", e.toString());
      }
    }
    directory.setHistoryLost(zooKeeperFiles.isSuspect() || zooKeeperFiles.isEmpty());
    SiteIdentity storedSite = ownHistory.metadata().findCommittedSite();
    if (storedSite != null) {
      // A directory of 0.1.0 names no node, so it may have been another's.
      if (getSite().queueId() == null
          && !zooKeeperFiles.hasCheckpoint()
          && directory.getState() == DiskState.ORIGINAL) {
        directory.markCopied();
      }
      identity.saveSite(storedSite);
    }
  }

  void run() throws IOException, InterruptedException {
    for (int round = 1; ; round++) {
      if (zooKeeperFiles.isSuspect()) {
        loadOwnHistory();
      }
      List<Peer> answers = queryPeers();
      SiteIdentity site = selectSite(answers);
      List<Peer> peers = answers.stream().filter(peer -> peer.site().matches(site)).toList();
      List<ZooKeeperHistory> histories = new ArrayList<>(List.of(ownHistory));
      peers.forEach(peer -> histories.add(peer.history()));
      ZooKeeperHistory latest = Collections.max(histories, ZooKeeperHistory.ORDER);
      membership = selectMembership(latest);
      Map<String, DiskState> states = getDiskStates(peers);
      Optional<Long> unknownLedgerId = findUnknownLedger(latest.metadata(), peers);
      // Q4: an empty node adopts a queue ID only if enough peers to serve with report it.
      if (!site.equals(getSite()) && mayServe(latest.metadata(), states)) {
        identity.saveSite(site);
      }
      if (hasUnreadableFile && mayServe(latest.metadata(), states)) {
        discardUnreadableFiles();
      }
      if (site.equals(getSite()) && !hasUnreadableFile) {
        exchangeDiskIds(peers, latest.metadata());
        states =
            getDiskStates(
                copyFromPeers(peers, latest.metadata()).stream()
                    .filter(this::hasCurrentDiskIds)
                    .toList());
        if (unknownLedgerId.isEmpty()
            && !needsNewDiskId()
            && mayServe(latest.metadata(), states)
            && (hasRenewedDiskId || tryClaimStart(latest.metadata(), states))) {
          starts.replaceIfLost();
          long acceptedEpoch =
              histories.stream()
                  .mapToLong(history -> history.checkpoint().acceptedEpoch())
                  .max()
                  .orElse(0);
          zooKeeperFiles.install(latest.withAcceptedEpoch(acceptedEpoch));
          directory.markCurrent();
          return;
        }
      }
      if (round % ROUNDS_PER_WARNING == 0) {
        logCause(states, unknownLedgerId);
      }
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    }
  }

  /** This waits until the catch-up can end, so that a restart recovers from a transient error. */
  private void discardUnreadableFiles() throws IOException {
    directory.invalidateStamp();
    identity.replaceIfUnreadable();
    disks.allowOverwrite();
    hasUnreadableFile = false;
  }

  /**
   * Returns a ledger that proves {@code latest} to be outdated. A quorum on that history would
   * discard the later one of a node that is down.
   */
  private Optional<Long> findUnknownLedger(QueueMetadata latest, List<Peer> peers) {
    Stream<Inventory> inventories =
        Stream.concat(
            Stream.of(store.getInventory()), peers.stream().map(peer -> peer.status().inventory()));
    return inventories
        .flatMap(inventory -> latest.findUnknownLedger(inventory).stream())
        .findFirst();
  }

  /** Q5: learns the IDs that {@code peers} know, and registers this disk if it replaces another. */
  private void exchangeDiskIds(List<Peer> peers, QueueMetadata metadata) throws IOException {
    long registeredId = 0;
    for (Peer peer : peers) {
      registeredId = Math.max(registeredId, peer.status().getDiskId(queueNodeId));
      disks.registerDisks(peer.status().diskIds());
    }
    if (registeredId > disks.getOwnId()) {
      hasRenewedDiskId = false;
      if (directory.getState() == DiskState.ORIGINAL) {
        LOG.warn("Another disk has served as queue node {} since this one", queueNodeId);
        directory.markCopied();
      }
      if (directory.getState() == DiskState.COPIED && isLaterDiskRunning()) {
        throw new DiskRegistry.SupersededException(queueNodeId);
      }
    }
    // A disk that cannot finish its catch-up must not supersede one that could serve.
    if (needsNewDiskId() && mayServe(metadata, getDiskStates(peers))) {
      disks.renewOwnId(registeredId);
      hasRenewedDiskId = true;
    }
    if (hasRenewedDiskId) {
      peers.forEach(this::registerOwnDisk);
    }
  }

  /**
   * Returns true if a process with a later disk answers at this node's address. Without this check,
   * two processes that restart on exit would supersede each other in turn.
   */
  private boolean isLaterDiskRunning() {
    return fetchStatusAtOwnAddress()
        .filter(status -> status.getDiskId(queueNodeId) > disks.getOwnId())
        .isPresent();
  }

  /**
   * Q5: returns true once enough of the peers in {@code states} have accepted this start. A
   * block-level clone keeps the disk ID if it cannot be told from the original, so both would vote
   * as one node.
   *
   * @throws DiskRegistry.SupersededException if another process serves with this disk ID
   */
  private boolean tryClaimStart(QueueMetadata metadata, Map<String, DiskState> states)
      throws IOException {
    if (fetchStatusAtOwnAddress()
        .filter(status -> status.diskState() == DiskState.CURRENT)
        .isPresent()) {
      throw new DiskRegistry.SupersededException(queueNodeId);
    }
    StartClaim claim = starts.createOwnClaim();
    List<String> unreachedIds =
        membership.listAddresses().stream()
            .map(QueueNodeAddress::getQueueNodeId)
            .filter(peerId -> !peerId.equals(queueNodeId) && !states.containsKey(peerId))
            .toList();
    Map<String, DiskState> acceptors = new TreeMap<>();
    StartClaim.Verdict verdict = StartClaim.Verdict.ACCEPTED;
    for (QueueNodeAddress address : membership.listAddresses()) {
      DiskState state = states.get(address.getQueueNodeId());
      if (state != null && verdict == StartClaim.Verdict.ACCEPTED) {
        try {
          verdict =
              new RepairClient(address, getSite(), settings.tls()).claimStart(claim, unreachedIds);
          acceptors.put(address.getQueueNodeId(), state);
        } catch (IOException e) {
          LOG.debug("Cannot claim this start at queue node {}", address.getQueueNodeId(), e);
        }
      }
    }
    return switch (verdict) {
      case ACCEPTED -> mayServe(metadata, acceptors);
      case SERVING -> throw new DiskRegistry.SupersededException(queueNodeId);
      case DIVERGED -> {
        LOG.warn("A clone of this disk has started as queue node {} since this one", queueNodeId);
        directory.markCopied();
        yield false;
      }
    };
  }

  private Optional<PeerStatus> fetchStatusAtOwnAddress() {
    try {
      return Optional.of(
          new RepairClient(settings.getAddress(), getSite(), settings.tls()).fetchStatus());
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  private boolean needsNewDiskId() {
    return directory.getState() != DiskState.ORIGINAL && !hasRenewedDiskId;
  }

  private void registerOwnDisk(Peer peer) {
    RepairClient client = new RepairClient(peer.address(), getSite(), settings.tls());
    try {
      client.registerDisk(queueNodeId, disks.getOwnId());
    } catch (IOException e) {
      LOG.debug("Cannot register this disk with queue node {}", client, e);
    }
  }

  /** Returns false if the peer's disk is superseded, or its status precedes this disk's new ID. */
  private boolean hasCurrentDiskIds(Peer peer) {
    String peerId = peer.address().getQueueNodeId();
    return peer.status().getDiskId(peerId) >= disks.getDiskId(peerId)
        && (!hasRenewedDiskId || peer.status().getDiskId(queueNodeId) == disks.getOwnId());
  }

  private SiteIdentity getSite() {
    return identity.getIdentity().site();
  }

  /** Returns the queue ID that most of {@code peers} have. None differs from a known own one. */
  private SiteIdentity selectSite(List<Peer> peers) {
    List<SiteIdentity> sites =
        peers.stream().map(Peer::site).filter(site -> site.queueId() != null).toList();
    return sites.stream()
        .max(Comparator.comparingInt(site -> Collections.frequency(sites, site)))
        .orElseGet(this::getSite);
  }

  /** Returns the states by queue node ID. */
  private static Map<String, DiskState> getDiskStates(List<Peer> peers) {
    Map<String, DiskState> states = new TreeMap<>();
    peers.forEach(peer -> states.put(peer.address().getQueueNodeId(), peer.status().diskState()));
    return states;
  }

  /**
   * Applies {@link CatchUpRule} to each quorum that this node belongs to: the voters and its
   * ensembles.
   */
  private boolean mayServe(QueueMetadata metadata, Map<String, DiskState> states) {
    // The voters of a new site are only a guess, and any silent node may hold an existing queue.
    if (metadata.site() == null && states.size() + 1 < membership.members().size()) {
      return false;
    }
    List<String> voters =
        membership.listVoters().stream().map(voter -> voter.address().getQueueNodeId()).toList();
    Set<List<String>> quorums = new HashSet<>(metadata.listEnsembles(queueNodeId));
    if (voters.contains(queueNodeId)) {
      quorums.add(voters);
    } else if (membership.findMember(queueNodeId).isEmpty()
        || !CatchUpRule.isHistoryKnown(voters.size(), selectStates(voters, states))) {
      return false;
    }
    boolean hasHistory = metadata.site() != null || !store.getInventory().isEmpty();
    return quorums.stream()
        .allMatch(
            quorum ->
                CatchUpRule.isSatisfied(
                    quorum.size(), directory.getState(), selectStates(quorum, states), hasHistory));
  }

  private static List<DiskState> selectStates(List<String> quorum, Map<String, DiskState> states) {
    return quorum.stream().filter(states::containsKey).map(states::get).toList();
  }

  private void logCause(Map<String, DiskState> peerStates, Optional<Long> unknownLedgerId) {
    mismatches.forEach(mismatch -> LOG.warn("Ignoring a queue node: {}", mismatch));
    if (membership.findMember(queueNodeId).isEmpty()) {
      LOG.warn("Not serving: {} is not a member of the site. Run 'lineal node add'.", queueNodeId);
      return;
    }
    unknownLedgerId.ifPresent(
        ledgerId ->
            LOG.warn(
                "The journals have epoch {} of partition {}, which the ZooKeeper files of the reachable queue nodes lack",
                LedgerIds.getEpoch(ledgerId),
                LedgerIds.getPartition(ledgerId)));
    LOG.warn(
        "Not serving: this node's disk is {} and those of the reachable queue nodes are {}. {}",
        directory.getState(),
        peerStates,
        peerStates.size() + 1 < membership.members().size()
            ? "Start the site's other queue nodes."
            : "A majority has lost its data, so acknowledged writes may be missing;"
                + " restore their data directories.");
  }

  /**
   * An empty node also asks its configured peers: its membership may be that of an earlier queue.
   */
  private List<Peer> queryPeers() {
    Set<QueueNodeAddress> addresses = new LinkedHashSet<>(membership.listAddresses());
    if (getSite().queueId() == null) {
      addresses.addAll(settings.nodes().addresses());
    }
    mismatches.clear();
    List<Peer> peers = new ArrayList<>();
    for (QueueNodeAddress address : addresses) {
      try {
        if (!address.getQueueNodeId().equals(queueNodeId)) {
          peers.add(queryPeer(address));
        }
      } catch (QueueNodeIdentity.MismatchException e) {
        mismatches.add(String.valueOf(e.getMessage()));
      } catch (IOException e) {
        LOG.debug("Cannot query queue node {}", address.getQueueNodeId(), e);
      }
    }
    return peers;
  }

  private Peer queryPeer(QueueNodeAddress address) throws IOException {
    SiteIdentity reportedSite = new RepairClient(address, getSite(), settings.tls()).fetchSite();
    RepairClient peer = new RepairClient(address, reportedSite, settings.tls());
    PeerStatus status = peer.fetchStatus();
    ZooKeeperHistory history = ZooKeeperVerifier.loadHistory(peer.fetchZooKeeperImage());
    // A peer learns of a new queue ID from its ZooKeeper, shortly before it reports it.
    SiteIdentity site =
        Objects.requireNonNullElse(history.metadata().findCommittedSite(), reportedSite);
    if (!site.matches(getSite())) {
      throw new QueueNodeIdentity.MismatchException(
          peer + " holds " + site + "; expected " + getSite());
    }
    if (directory.getState() == DiskState.ORIGINAL
        && status.getDiskId(queueNodeId) == disks.getOwnId()
        && status.observedProgress().getOrDefault(queueNodeId, 0L) > initialProgress) {
      LOG.warn("The disk was rolled back: queue node {} has seen later writes here", peer);
      directory.markCopied();
    }
    boolean isNewSite = membership.version() == 0 && status.membership().version() == 0;
    if (isNewSite && !status.membership().equals(membership)) {
      LOG.warn("Ignoring queue node {}, which has another list of queue nodes", peer);
      throw new IOException("the lists of queue nodes differ");
    }
    return new Peer(address, site, status, history);
  }

  /** Returns the peers whose part of this node's logs it now has. */
  private List<Peer> copyFromPeers(List<Peer> peers, QueueMetadata metadata)
      throws InterruptedException {
    // After a write, the next start would take the blocks that are unreadable now for corrupt.
    if (store.hasReadErrors() && !mayServe(metadata, getDiskStates(peers))) {
      return List.of();
    }
    // A stale peer has entries that a later one in the list knows to be trimmed.
    peers.forEach(peer -> peer.status().inventory().trimPoints().forEach(store::trim));
    // A closed ledger was fenced in its own ensemble, which need not intersect these peers.
    try {
      for (long ledgerId : metadata.listLastClosedLedgerIds()) {
        store.fence(ledgerId);
      }
    } catch (IOException e) {
      LOG.debug("Cannot fence the closed ledgers", e);
      return List.of();
    }
    List<Peer> copied = new ArrayList<>();
    for (Peer peer : peers) {
      RepairClient client = new RepairClient(peer.address(), getSite(), settings.tls());
      try {
        long copiedCount =
            client.copyMissing(
                peer.status()
                    .inventory()
                    .selectEntries(partition -> metadata.isHolder(queueNodeId, partition)),
                store);
        if (copiedCount > 0) {
          LOG.info("Copied {} entries from queue node {}", copiedCount, client);
        }
        copied.add(peer);
      } catch (IOException e) {
        LOG.debug("Cannot catch up from queue node {}", client, e);
      }
    }
    return copied;
  }
}
