package io.lineal.cluster.fault;

/**
 * One injected fault. The fault of a node lasts until the node is ready again.
 *
 * @param site the affected site, or {@link #ALL_SITES}
 * @param recordCount for {@code FAILOVER_SAMPLE}, the records that the node mastered
 */
public record Fault(
    Kind kind, String target, int site, long startNanos, long endNanos, long recordCount) {
  public static final int ALL_SITES = -1;

  private enum Outage {
    BOUNDED,
    UNBOUNDED
  }

  public enum Kind {
    KILL,
    FREEZE,
    RESTART,
    /** A restart that follows the runbook, so that no request may fail. */
    ROLLING_RESTART,
    ALTER_RECORD,
    REBUILD_REPLICA,
    WIPE,
    ROLL_BACK,
    KILL_DURING_RECOVERY,
    FAILOVER_SAMPLE,
    ADD_NODES,
    REMOVE_NODES,
    DESTROY_SITE,
    REBUILD_SITE,
    DRAIN_SITE,
    SWITCH_OFF_SITE,
    /** All nodes of a site are killed, and a takeover follows. */
    LOSE_SITE,
    TAKE_OVER_SITE,
    REFUSED_TAKEOVER,
    /** The interval lies within the time in which every node of a lost site must have retired. */
    RETIRED_SITE,
    ADD_SITE,
    REMOVE_SITE,
    CHANGE_PREFIX,
    CUT_SITE,
    CUT_LINK,
    CUT_ONE_WAY,
    SLOW_LINK,
    FULL_DISK(Outage.BOUNDED),
    SLOW_DISK(Outage.BOUNDED),
    HUNG_DISK(Outage.BOUNDED),
    CUT_FROM_QUEUE(Outage.BOUNDED),
    CUT_FROM_REPLICAS(Outage.BOUNDED),
    CUT_FROM_SITES(Outage.BOUNDED),
    /** A queue node's disk is slow, and then another queue node is killed. */
    SLOW_QUEUE_NODE(Outage.BOUNDED),
    /** A node's host vanishes without closing its connections, and the node returns elsewhere. */
    NEW_ADDRESS(Outage.BOUNDED),
    KILL_AFTER_MOVE(Outage.BOUNDED),
    REUSE_ADDRESS,
    /** The interval lies within the time in which most of a site's queue nodes are dead. */
    NO_QUEUE_MAJORITY,
    SUSPEND_NODE,
    SUSPEND_CLIENT,
    STEP_CLOCK,
    /** The time from the end of a node's fault until it has all its work again. */
    REJOIN(Outage.BOUNDED),
    /** The whole run against a cluster whose faults another program injects. */
    EXTERNAL;

    private final Outage outage;

    Kind() {
      this(Outage.UNBOUNDED);
    }

    Kind(Outage outage) {
      this.outage = outage;
    }

    /** Returns true if the fault may interrupt writes for at most 2 s (P22). */
    public boolean hasBoundedOutage() {
      return outage == Outage.BOUNDED;
    }

    public boolean affectsOnlyWan() {
      return this == CUT_SITE || this == CUT_LINK || this == CUT_ONE_WAY || this == SLOW_LINK;
    }
  }

  public boolean affectsSite(int otherSite) {
    return site == ALL_SITES || site == otherSite;
  }

  public boolean overlapsInterval(long fromNanos, long toNanos) {
    return fromNanos <= endNanos && toNanos >= startNanos;
  }
}
