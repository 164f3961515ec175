package io.lineal.queue.ledger;

import io.lineal.queue.journal.FenceVerdict;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The callers that wait for a proof that one ledger is not fenced, and the votes of its ensemble. A
 * vote in a round also counts in every earlier round: the node gave it after all their callers had
 * arrived, and a fence is never removed.
 */
public final class FenceCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** {@code round} is the first that is sent after the call. */
  private record Waiter(long round, long tick, Runnable onNotFenced) {}

  private final FenceChecker checker;
  private final long ledgerId;
  private final List<NodeLink> links;
  private final Consumer<IOException> onFailure;
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  /** By member, the latest round in which it has answered that the ledger is not fenced. */
  private final long[] votedRounds;

  private long tick;
  private boolean closed;

  FenceCheck(
      FenceChecker checker, long ledgerId, List<NodeLink> links, Consumer<IOException> onFailure) {
    this.checker = checker;
    this.ledgerId = ledgerId;
    this.links = links;
    this.onFailure = onFailure;
    votedRounds = new long[links.size()];
  }

  /**
   * Runs {@code onNotFenced}, after those of earlier calls, once a majority has voted in rounds
   * that were sent after this call.
   */
  public void addWaiter(Runnable onNotFenced) {
    if (!closed) {
      waiters.add(new Waiter(checker.requestRound(this), tick, onNotFenced));
    }
  }

  /** No callback follows. */
  public void close() {
    closed = true;
    waiters.clear();
    checker.removeCheck(this);
  }

  long getLedgerId() {
    return ledgerId;
  }

  List<NodeLink> getLinks() {
    return links;
  }

  /** Returns the round that the oldest caller needs, or {@link Long#MAX_VALUE} without one. */
  long getAwaitedRound() {
    return waiters.isEmpty() ? Long.MAX_VALUE : waiters.element().round();
  }

  boolean hasVoted(NodeLink link, long round) {
    return votedRounds[links.indexOf(link)] >= round;
  }

  void handleVerdict(NodeLink link, long round, FenceVerdict verdict) {
    int member = links.indexOf(link);
    if (member < 0) {
      return;
    }
    switch (verdict) {
      case FENCED -> reportFailure("queue node " + link.getNodeId() + " has fenced this writer");
      case NOT_FENCED -> {
        votedRounds[member] = Math.max(votedRounds[member], round);
        while (hasMajority(getAwaitedRound())) {
          waiters.remove().onNotFenced().run();
        }
      }
      case UNKNOWN_LEDGER -> {}
    }
  }

  private boolean hasMajority(long round) {
    int voteCount = 0;
    for (long votedRound : votedRounds) {
      voteCount += votedRound >= round ? 1 : 0;
    }
    return voteCount > votedRounds.length / 2;
  }

  /** Voids the votes of {@code link}, whose disk may have been replaced (Q5). */
  void handleLinkChange(NodeLink link) {
    int member = links.indexOf(link);
    if (member >= 0) {
      votedRounds[member] = 0;
    }
  }

  void handleTick() {
    tick++;
    if (!waiters.isEmpty() && tick - waiters.element().tick() > Ticks.of(TIMEOUT)) {
      reportFailure(
          "no majority of queue nodes answered a fence check in " + TIMEOUT.toMillis() + " ms");
    }
  }

  void reportFailure(String cause) {
    if (!closed) {
      close();
      onFailure.accept(new IOException(cause));
    }
  }
}
