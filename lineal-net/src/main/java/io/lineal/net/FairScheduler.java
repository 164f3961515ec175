package io.lineal.net;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * O8: shares one thread among groups of connections, and then among the connections of each group,
 * by start-time fair queueing (journal/admission.md). It also bounds their work in one pass of the
 * event loop, so that the thread's other tasks are never far away.
 *
 * <p>Costs are estimates of CPU time, see {@link WorkCosts}. Without contention, a turn runs inside
 * the call that requests it. Confined to its thread.
 */
public final class FairScheduler {
  static final long PASS_NANOS = Duration.ofMillis(3).toNanos() / 2;
  static final long TURN_NANOS = PASS_NANOS / 3;

  /** Bounds what a flow owes for work that delayed no other. */
  private static final long MAX_DEBT_NANOS = Duration.ofMillis(8).toNanos();

  private final Executor deferrer;
  private final Runnable passTask = this::finishPass;
  private final Map<String, Group> groupsByName = new HashMap<>();
  private final RunQueue<Group> groups = new RunQueue<>();
  private long passLeftNanos = PASS_NANOS;
  private boolean passTaskScheduled;
  private boolean inTurn;

  /** An event loop whose clients share a scheduler. */
  public interface Owner {
    FairScheduler getClientScheduler();
  }

  /** {@code deferrer} runs a task at the end of a pass, and one from that task in the next pass. */
  public FairScheduler(Executor deferrer) {
    this.deferrer = deferrer;
  }

  /**
   * Adds a connection to the group {@code groupName}, whose share becomes proportional to {@code
   * weight}. {@code turn} works while {@link Flow#hasTimeLeft}, and returns true if it needs
   * another turn.
   */
  public Flow openFlow(String groupName, double weight, BooleanSupplier turn) {
    Group group = groupsByName.computeIfAbsent(groupName, Group::new);
    group.flowCount++;
    group.weight = weight;
    return new Flow(group, turn);
  }

  /** Like {@link #openFlow}, for a client without an identity. Its group is that of its host. */
  public Flow openAnonymousFlow(
      String protocol, @Nullable SocketAddress address, BooleanSupplier turn) {
    String host = address instanceof InetSocketAddress socket ? socket.getHostString() : "";
    return openFlow(protocol + "@" + host, /* weight= */ 1, turn);
  }

  private void schedulePassTask() {
    if (!passTaskScheduled) {
      passTaskScheduled = true;
      deferrer.execute(passTask);
    }
  }

  private void finishPass() {
    try {
      while (passLeftNanos > 0 && !groups.isEmpty()) {
        Group group = groups.removeFirst();
        group.flows.removeFirst().runTurn(TURN_NANOS);
      }
    } finally {
      passLeftNanos = PASS_NANOS;
      passTaskScheduled = false;
      if (!groups.isEmpty()) {
        schedulePassTask();
      }
    }
  }

  /** A group or a flow. The one with the lowest virtual time runs next. */
  abstract static class Share {
    long virtualNanos;
    long sequence;
    boolean queued;
  }

  private static final class RunQueue<T extends Share> {
    private static final Comparator<Share> ORDER =
        Comparator.<Share>comparingLong(share -> share.virtualNanos)
            .thenComparingLong(share -> share.sequence);

    private final PriorityQueue<T> shares = new PriorityQueue<>(1, ORDER);
    private long virtualNanos;
    private long nextSequence;

    boolean isEmpty() {
      return shares.isEmpty();
    }

    /** A share that needs less than a turn in each round precedes those with a backlog. */
    void add(T share) {
      if (!share.queued) {
        share.queued = true;
        share.virtualNanos = Math.max(share.virtualNanos, virtualNanos - TURN_NANOS);
        share.sequence = nextSequence++;
        shares.add(share);
      }
    }

    T removeFirst() {
      T share = shares.remove();
      share.queued = false;
      virtualNanos = Math.max(virtualNanos, share.virtualNanos);
      return share;
    }

    void remove(T share) {
      if (share.queued) {
        share.queued = false;
        shares.remove(share);
      }
    }

    /** {@code share} must not be queued. */
    void charge(T share, long costNanos) {
      share.virtualNanos = Math.min(share.virtualNanos + costNanos, virtualNanos + MAX_DEBT_NANOS);
    }
  }

  private static final class Group extends Share {
    final String name;
    final RunQueue<Flow> flows = new RunQueue<>();
    int flowCount;
    double weight;

    Group(String name) {
      this.name = name;
    }
  }

  /** The work of one connection. */
  public final class Flow extends Share {
    private final Group group;
    private final BooleanSupplier turn;

    /** The costs since the end of the last turn. */
    private long costNanos;

    private long maxCostNanos;
    private boolean running;
    private boolean requestedInTurn;
    private boolean closed;

    private Flow(Group group, BooleanSupplier turn) {
      this.group = group;
      this.turn = turn;
    }

    /** Runs a turn, now or later. */
    public void requestTurn() {
      if (running) {
        requestedInTurn = true;
      } else if (!closed) {
        schedulePassTask();
        if (!inTurn && passLeftNanos > 0 && groups.isEmpty()) {
          runTurn(passLeftNanos);
        } else {
          group.flows.add(this);
          enqueueGroup();
        }
      }
    }

    /** Gives a queued flow one turn ahead of the others. Not within any turn. */
    public void runTurnNow() {
      group.flows.remove(this);
      runTurn(PASS_NANOS);
    }

    public boolean isQueued() {
      return queued;
    }

    /** Is true at the start of each turn. */
    public boolean hasTimeLeft() {
      return costNanos < maxCostNanos;
    }

    /** Counts work for this flow. Work between two turns counts towards the later one. */
    public void charge(long nanos) {
      costNanos += nanos;
    }

    public void close() {
      if (closed) {
        return;
      }
      closed = true;
      group.flows.remove(this);
      if (group.flows.isEmpty()) {
        groups.remove(group);
      }
      if (--group.flowCount == 0) {
        groupsByName.remove(group.name);
      }
    }

    private void runTurn(long turnNanos) {
      long earlierCostNanos = costNanos;
      maxCostNanos = earlierCostNanos + turnNanos;
      running = true;
      inTurn = true;
      requestedInTurn = false;
      boolean needsTurn = false;
      try {
        needsTurn = turn.getAsBoolean() || requestedInTurn;
      } finally {
        running = false;
        inTurn = false;
        passLeftNanos -= costNanos - earlierCostNanos;
        groups.remove(group); // The turn may have queued another flow of the group.
        groups.charge(group, (long) (costNanos / group.weight));
        group.flows.charge(this, costNanos);
        costNanos = 0;
        if (needsTurn && !closed) {
          group.flows.add(this);
        }
        enqueueGroup();
      }
    }

    private void enqueueGroup() {
      if (!group.flows.isEmpty()) {
        groups.add(group);
      }
    }
  }
}
