package io.lineal.queue.ledger;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Read;
import io.lineal.queue.ledger.LedgerMessage.Reply;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One thread's links to the queue nodes of a site, and the operations in progress on them. An
 * ensemble is a list of node IDs. Confined to the thread of its {@link Network}, except for {@link
 * #getReachableNodes}.
 */
public final class LedgerClient {
  private final Network network;
  private final Supplier<Collection<String>> memberIds;
  private final NodeLinks links;
  private final Map<Long, LedgerOperation> operations = new LinkedHashMap<>();
  private volatile ReachableNodes reachableNodes = ReachableNodes.NONE;

  private long lastOperationId;
  private boolean closed;

  /**
   * Creates a client that does nothing until {@link #start}.
   *
   * @param createHello gives the identity that the node with a given ID must prove
   * @param memberIds gives the nodes to stay connected to, so that a failover needs no handshake
   */
  public LedgerClient(
      Network network,
      Function<String, Hello> createHello,
      Supplier<Collection<String>> memberIds) {
    this.network = network;
    this.memberIds = memberIds;
    links = new NodeLinks(network, createHello, new LinkListener());
  }

  public void start() {
    runTick();
  }

  public ReachableNodes getReachableNodes() {
    return reachableNodes;
  }

  /** The caller must be the only writer that {@code ledgerId} ever has. */
  public QuorumWriter createWriter(
      long ledgerId, List<String> ensemble, QuorumWriter.Listener listener) {
    return register(new QuorumWriter(createContext(ensemble), ledgerId, listener));
  }

  /** Completes if a majority still takes the entries of {@code writer}, which has committed one. */
  public CompletableFuture<StoredEntry> repeatLastEntry(
      QuorumWriter writer, List<String> ensemble) {
    StoredEntry entry = Objects.requireNonNull(writer.getLastCommittedEntry());
    RepeatedAdd add = register(new RepeatedAdd(createContext(ensemble), entry));
    add.start();
    return add.result;
  }

  /** Fences a ledger and stores its last entries on a majority. Returns its entry count. */
  public CompletableFuture<Long> recoverLedger(long ledgerId, List<String> ensemble) {
    LedgerRecovery recovery = register(new LedgerRecovery(createContext(ensemble), ledgerId));
    recovery.startRound();
    return recovery.result;
  }

  /** Reads at least one entry. The caller knows that {@code maxCount} entries are committed. */
  public CompletableFuture<List<StoredEntry>> readEntries(
      EntryAddress first, List<String> ensemble, int maxCount, int maxBytes) {
    LedgerOperation.Context context = createContext(ensemble);
    Read request = new Read(context.id(), first, maxCount, maxBytes, false);
    LedgerRead read = register(new LedgerRead(context, request, network));
    read.askNextMember();
    return read.result;
  }

  /** Returns the last entry of a log among the answers of a majority. It fences nothing. */
  public CompletableFuture<EntryAddress> probeTail(int partition, List<String> ensemble) {
    TailProbe probe = register(new TailProbe(createContext(ensemble), partition));
    probe.start();
    return probe.result;
  }

  /** Fails the operations in progress. */
  public void close() {
    closed = true;
    forEachOperation(operation -> operation.reportFailure("the queue client is closed"));
    links.close();
  }

  private LedgerOperation.Context createContext(List<String> ensemble) {
    long id = ++lastOperationId;
    return new LedgerOperation.Context(id, links.getLinks(ensemble), () -> operations.remove(id));
  }

  private <T extends LedgerOperation> T register(T operation) {
    operations.put(operation.context.id(), operation);
    return operation;
  }

  private void runTick() {
    if (closed) {
      return;
    }
    network.schedule(Ticks.INTERVAL, this::runTick);
    links.handleTick(getUsedLinks());
    forEachOperation(LedgerOperation::handleTick);
    publishReachableNodes();
  }

  /** Includes those of operations: a ledger can still be on a node that is no longer a member. */
  private Set<NodeLink> getUsedLinks() {
    Set<NodeLink> usedLinks = new HashSet<>();
    memberIds.get().forEach(nodeId -> usedLinks.add(links.getLink(nodeId)));
    operations.values().forEach(operation -> usedLinks.addAll(operation.context.links()));
    return usedLinks;
  }

  /** {@code action} may start and finish operations. */
  private void forEachOperation(Consumer<LedgerOperation> action) {
    for (LedgerOperation operation : List.copyOf(operations.values())) {
      if (operations.containsKey(operation.context.id())) {
        action.accept(operation);
      }
    }
  }

  private void publishReachableNodes() {
    reachableNodes =
        reachableNodes.withReports(
            links.getAll().stream()
                .filter(NodeLink::isReachable)
                .collect(Collectors.toMap(NodeLink::getNodeId, NodeLink::getSpaceReport)));
  }

  private final class LinkListener implements NodeLink.Listener {
    @Override
    public void handleLinkChange(NodeLink link) {
      publishReachableNodes();
      forEachOperation(
          operation -> {
            int member = operation.context.links().indexOf(link);
            if (member >= 0) {
              operation.handleLinkChange(member);
            }
          });
    }

    @Override
    public void handleReply(NodeLink link, Reply reply) {
      LedgerOperation operation = operations.get(reply.operationId());
      int member = operation == null ? -1 : operation.context.links().indexOf(link);
      if (operation != null && member >= 0) {
        operation.handleReply(member, reply);
      }
    }
  }
}
