package io.lineal.queue;

import static java.util.Objects.requireNonNull;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.Inventory;
import io.lineal.queue.journal.LedgerIds;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/**
 * What a queue node reads from one ZooKeeper data tree.
 *
 * @param isMarked true if the site has the {@link SiteMark}
 * @param membership null until a storage node has stored one
 * @param chains by partition
 */
record QueueMetadata(
    @Nullable SiteRecord site,
    boolean isMarked,
    @Nullable QueueMembership membership,
    Map<Integer, LedgerChain> chains) {

  static QueueMetadata read(DataTree tree) throws IOException {
    SiteRecord site = findSite(tree);
    DataNode membership = tree.getNode(QueueMembership.PATH);
    Map<Integer, LedgerChain> chains = new HashMap<>();
    if (site != null) {
      for (String name : listChildren(tree, site.getLogsPath())) {
        DataNode chain = tree.getNode(site.getLogsPath() + "/" + name);
        if (chain != null) {
          chains.put(Integer.valueOf(name), LedgerChain.decode(chain.getData()));
        }
      }
    }
    return new QueueMetadata(
        site,
        site != null && SiteRecord.isMarked(tree.getNode(SiteRecord.PATH).getData()),
        membership == null ? null : QueueMembership.FORMAT.decode(membership.getData()),
        chains);
  }

  static @Nullable SiteRecord findSite(DataTree tree) throws IOException {
    DataNode node = tree.getNode(SiteRecord.PATH);
    return node == null ? null : SiteRecord.decode(node.getData());
  }

  /**
   * Returns the site once its record is certain to be committed, or null. A peer's files may end in
   * a proposal that lost, but the membership is stored only after the record.
   */
  @Nullable SiteIdentity findCommittedSite() {
    return site == null || membership == null ? null : SiteIdentity.of(site);
  }

  private static List<String> listChildren(DataTree tree, String path) {
    try {
      return tree.getChildren(path, null, null);
    } catch (KeeperException.NoNodeException noLogYet) {
      return List.of();
    }
  }

  /**
   * Returns a ledger that {@code inventory} has an entry or a fence of, and whose epoch is later
   * than its chain's. Both follow the commit of that epoch, so this metadata is then outdated.
   */
  Optional<Long> findUnknownLedger(Inventory inventory) {
    return Stream.concat(
            inventory.fencedLedgerIds().stream(),
            inventory.entries().stream().map(Inventory.EntryRange::ledgerId))
        .filter(
            ledgerId ->
                LedgerIds.getEpoch(ledgerId)
                    > chains
                        .getOrDefault(LedgerIds.getPartition(ledgerId), LedgerChain.EMPTY)
                        .getEpoch())
        .findFirst();
  }

  /** Returns the ledger of each log's last but one epoch, whose fence covers all closed ones. */
  List<Long> listLastClosedLedgerIds() {
    return chains.entrySet().stream()
        .filter(entry -> entry.getValue().getEpoch() > 1)
        .map(entry -> LedgerIds.of(entry.getKey(), entry.getValue().getEpoch() - 1))
        .toList();
  }

  /** Returns the chains without those of the warm-up logs. */
  List<LedgerChain> listDataChains() {
    return IntStream.range(0, getPartitionCount())
        .mapToObj(partition -> chains.getOrDefault(partition, LedgerChain.EMPTY))
        .toList();
  }

  /** Returns each log's first entry. */
  List<EntryAddress> listTrimPoints() {
    return chains.entrySet().stream()
        .map(entry -> entry.getValue().getAddress(entry.getKey(), entry.getValue().firstPosition()))
        .toList();
  }

  /**
   * Returns the distinct sets of queue nodes, with {@code queueNodeId}, that a log is or will be
   * on.
   */
  Set<List<String>> listEnsembles(String queueNodeId) {
    return IntStream.range(0, getPartitionCount())
        .boxed()
        .flatMap(this::streamEnsembles)
        .filter(ensemble -> ensemble.contains(queueNodeId))
        .collect(Collectors.toSet());
  }

  /** Returns true if the node should have the log of {@code partition}. All have warm-up logs. */
  boolean isHolder(String queueNodeId, int partition) {
    return partition >= getPartitionCount()
        || streamEnsembles(partition).anyMatch(ensemble -> ensemble.contains(queueNodeId));
  }

  private int getPartitionCount() {
    return membership == null ? 0 : membership.ensembles().size();
  }

  private Stream<List<String>> streamEnsembles(int partition) {
    return Stream.of(
            requireNonNull(membership).getEnsemble(partition),
            chains.getOrDefault(partition, LedgerChain.EMPTY).ensemble())
        .map(Ensemble::queueNodeIds);
  }
}
