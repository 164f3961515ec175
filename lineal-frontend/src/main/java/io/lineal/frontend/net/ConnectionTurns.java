package io.lineal.frontend.net;

import io.lineal.net.FairScheduler;
import io.lineal.security.AccessPolicy;
import io.netty.channel.Channel;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * O8: one connection's share of its event loop, which follows its identity and its thread. On a
 * thread that runs no replica, each turn is immediate and unlimited.
 */
final class ConnectionTurns {
  private final Channel channel;
  private final String protocol;
  private final BooleanSupplier turn;
  private FairScheduler.@Nullable Flow flow;
  private @Nullable AccessPolicy flowIdentity;
  private volatile @Nullable AccessPolicy identity;
  private boolean running;
  private long turnCount;

  /** {@code turn} returns true if it needs another. */
  ConnectionTurns(Channel channel, String protocol, BooleanSupplier turn) {
    this.channel = channel;
    this.protocol = protocol;
    this.turn = turn;
  }

  /** For any thread. */
  void setIdentity(AccessPolicy policy) {
    if (policy.isServiceIdentity() && !policy.equals(identity)) {
      identity = policy;
    }
  }

  /** Returns true if a turn has run inside this call. */
  boolean requestTurn() {
    if (!(channel.eventLoop() instanceof FairScheduler.Owner owner)) {
      var _ = turn.getAsBoolean();
      return true;
    }
    AccessPolicy policy = identity;
    if (policy != null && !running && !policy.equals(flowIdentity)) {
      closeFlow();
    }
    if (flow == null) {
      flowIdentity = policy;
      FairScheduler scheduler = owner.getClientScheduler();
      flow =
          policy == null
              ? scheduler.openAnonymousFlow(protocol, channel.remoteAddress(), this::runTurn)
              : scheduler.openFlow(
                  policy.getName(), policy.getPriority().getWeight(), this::runTurn);
    }
    long previousCount = turnCount;
    flow.requestTurn();
    return turnCount != previousCount;
  }

  boolean hasTimeLeft() {
    return flow == null || flow.hasTimeLeft();
  }

  void chargeWork(long costNanos) {
    if (flow != null) {
      flow.charge(costNanos);
    }
  }

  /** Must precede a change of the connection's thread, and follow its end. */
  void closeFlow() {
    if (flow != null) {
      flow.close();
      flow = null;
    }
  }

  private boolean runTurn() {
    turnCount++;
    running = true;
    try {
      return turn.getAsBoolean();
    } finally {
      running = false;
    }
  }
}
