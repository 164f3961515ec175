package io.lineal.queue.ledger;

import io.lineal.net.PacedLoop;
import io.lineal.queue.ledger.LedgerMessage.CheckFences;
import io.lineal.queue.ledger.LedgerMessage.FenceVerdicts;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rounds that the {@link FenceCheck}s of one thread share. A round is one message to each
 * node that it asks, on connections that carry no entries. It asks a majority of each ensemble; if
 * that is late, another round asks all nodes. Confined to the thread of its {@link Network}.
 */
public final class FenceChecker {
  /** {@code askedChecks} are those in the node's request of the last round. */
  private record Voter(NodeLink link, List<FenceCheck> askedChecks) {}

  private final Network network;
  private final PacedLoop loop;
  private final Runnable cycleTask = this::handleCycleStart;
  private final Runnable retryTask = this::retryRound;
  private final NodeLinks links;
  private final RetryDelay retryDelay = new RetryDelay();

  /** A callback may add and remove elements during an iteration. */
  private final List<FenceCheck> checks = new CopyOnWriteArrayList<>();

  /** Has every check with a waiter, so that a round costs nothing for the other ledgers. */
  private final Set<FenceCheck> awaitingChecks = new LinkedHashSet<>();

  private final LongObjectMap<FenceCheck> checksByLedgerId = new LongObjectHashMap<>();

  /** The nodes of {@link #checks}, in the order in which they are asked. */
  private final List<Voter> voters = new ArrayList<>();

  /** Null unless a round that was sent awaits votes. */
  private Network.@Nullable Timer retryTimer;

  /** Never reused, so that a late reply cannot confirm a later caller. */
  private long lastRound;

  /** The round whose votes {@link #retryDelay} times. Later ones may be in flight too. */
  private long timedRound;

  private long requestedRound;
  private boolean cycleTaskQueued;
  private boolean ticking;

  /** Connects to no node before the first {@link #createCheck}. */
  public FenceChecker(Network network, Function<String, Hello> createHello) {
    this.network = network;
    loop = network.getLoop();
    links = new NodeLinks(network, createHello, new LinkListener());
  }

  /**
   * A ledger has one check at most. {@code onFailure} runs if a node has fenced the ledger, or no
   * majority votes in time.
   */
  public FenceCheck createCheck(
      long ledgerId, List<String> ensemble, Consumer<IOException> onFailure) {
    FenceCheck check = new FenceCheck(this, ledgerId, links.getLinks(ensemble), onFailure);
    checks.add(check);
    checksByLedgerId.put(ledgerId, check);
    // With the same order on every shard, a node can answer several in one wake-up.
    check.getLinks().stream()
        .filter(link -> voters.stream().noneMatch(voter -> voter.link().equals(link)))
        .sorted(Comparator.comparing(NodeLink::getNodeId))
        .forEachOrdered(link -> voters.add(new Voter(link, new ArrayList<>())));
    if (!ticking) {
      ticking = true;
      network.schedule(Ticks.INTERVAL, this::runTick);
    }
    return check;
  }

  /** Fails every check. */
  public void close() {
    checks.forEach(check -> check.reportFailure("the queue client is closed"));
    links.close();
  }

  void removeCheck(FenceCheck check) {
    if (checks.remove(check)) {
      checksByLedgerId.remove(check.getLedgerId());
      awaitingChecks.remove(check);
    }
  }

  /** Returns the number of a round that has not been sent yet, and will be. */
  long requestRound(FenceCheck check) {
    awaitingChecks.add(check);
    if (loop.isPaced() || retryTimer == null) {
      queueCycleTask();
    } else if (requestedRound <= lastRound && retryDelay.isTooLongForNewCaller()) {
      awaitVotes(retryDelay.getRemainingDelayForNewCaller(network.getNanos()));
    }
    requestedRound = lastRound + 1;
    return requestedRound;
  }

  private void queueCycleTask() {
    if (!cycleTaskQueued) {
      cycleTaskQueued = true;
      loop.runAtCycleStart(cycleTask);
    }
  }

  private void handleCycleStart() {
    cycleTaskQueued = false;
    if (retryTimer == null) {
      sendRound(false);
    } else if (requestedRound > lastRound) {
      sendOverlappingRound();
    }
  }

  /** A round trip that is always longer than a cycle is no reason to ask all nodes. */
  private void sendOverlappingRound() {
    if (retryDelay.isLate(network.getNanos())) {
      retryRound();
    } else if (trySendRequests(false)) {
      retryDelay.recordOverlappingRound(network.getNanos());
    }
  }

  private void awaitVotes(Duration timeout) {
    stopAwaitingVotes();
    loop.setReplyAwaited(true);
    retryTimer = network.schedule(timeout, retryTask);
  }

  private void stopAwaitingVotes() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
      loop.setReplyAwaited(false);
    }
  }

  private void sendRound(boolean asksAllNodes) {
    if (trySendRequests(asksAllNodes)) {
      timedRound = asksAllNodes ? timedRound : lastRound;
      retryDelay.recordRound(network.getNanos(), asksAllNodes);
      awaitVotes(retryDelay.getDelay());
    }
  }

  /** Returns false if no caller needs a round. */
  private boolean trySendRequests(boolean asksAllNodes) {
    awaitingChecks.removeIf(check -> check.getAwaitedRound() == Long.MAX_VALUE);
    if (awaitingChecks.isEmpty()) {
      stopAwaitingVotes();
      return false;
    }
    lastRound++;
    for (Voter voter : voters) {
      voter.askedChecks().clear();
    }
    for (FenceCheck check : awaitingChecks) {
      if (check.getAwaitedRound() <= lastRound) {
        addRequests(check, asksAllNodes);
      }
    }
    for (Voter voter : voters) {
      if (!voter.askedChecks().isEmpty()) {
        voter.link().trySend(createRequest(voter.askedChecks()));
      }
    }
    return true;
  }

  private void addRequests(FenceCheck check, boolean asksAllNodes) {
    int memberCount = check.getLinks().size();
    int remainingCount = asksAllNodes ? memberCount : memberCount / 2 + 1;
    for (Voter voter : voters) {
      NodeLink link = voter.link();
      if (remainingCount > 0 && link.isVerified() && check.getLinks().contains(link)) {
        voter.askedChecks().add(check);
        remainingCount--;
      }
    }
  }

  private CheckFences createRequest(List<FenceCheck> asked) {
    long[] ledgerIds = new long[asked.size()];
    for (int index = 0; index < ledgerIds.length; index++) {
      ledgerIds[index] = asked.get(index).getLedgerId();
    }
    return new CheckFences(lastRound, ledgerIds);
  }

  private boolean isLate(Voter voter) {
    return voter.askedChecks().stream().anyMatch(check -> !check.hasVoted(voter.link(), lastRound));
  }

  private void retryRound() {
    voters.sort(Comparator.comparing(this::isLate));
    retryDelay.recordRetry();
    sendRound(true);
  }

  private long getAwaitedRound() {
    long round = Long.MAX_VALUE;
    for (FenceCheck check : awaitingChecks) {
      round = Math.min(round, check.getAwaitedRound());
    }
    return round;
  }

  private void handleVerdicts(NodeLink link, FenceVerdicts reply) {
    for (int index = 0; index < reply.ledgerIds().length; index++) {
      FenceCheck check = checksByLedgerId.get(reply.ledgerIds()[index]);
      if (check != null) {
        check.handleVerdict(link, reply.operationId(), reply.verdicts()[index]);
      }
    }
    long awaitedRound = getAwaitedRound();
    if (retryTimer == null || awaitedRound <= (loop.isPaced() ? timedRound : lastRound)) {
      return;
    }
    retryDelay.recordConfirmation(network.getNanos());
    loop.recordRoundTrip(retryDelay.getMeanRoundTripNanos());
    if (awaitedRound <= lastRound) {
      timedRound = lastRound;
      awaitVotes(retryDelay.getDelay());
    } else {
      stopAwaitingVotes();
      if (awaitedRound != Long.MAX_VALUE) {
        queueCycleTask();
      }
    }
  }

  private void runTick() {
    checks.forEach(FenceCheck::handleTick);
    Set<NodeLink> usedLinks = new HashSet<>();
    checks.forEach(check -> usedLinks.addAll(check.getLinks()));
    voters.removeIf(voter -> !usedLinks.contains(voter.link()));
    links.handleTick(usedLinks);
    ticking = !checks.isEmpty();
    if (ticking) {
      network.schedule(Ticks.INTERVAL, this::runTick);
    }
  }

  private final class LinkListener implements NodeLink.Listener {
    @Override
    public void handleLinkChange(NodeLink link) {
      checks.forEach(check -> check.handleLinkChange(link));
      if (retryTimer != null) {
        sendRound(true);
      }
    }

    @Override
    public void handleReply(NodeLink link, LedgerMessage.Reply reply) {
      if (reply instanceof FenceVerdicts verdicts) {
        handleVerdicts(link, verdicts);
      }
    }
  }
}
