package io.lineal.core.request;

/**
 * O2: bounds the work in progress at one stage, such as the commit, by its measured latency. The
 * limit is a floor, plus what the stage completes within a target latency, as in FAST TCP. So a
 * stage that is merely slow keeps working, and a saturated one queues only the floor beyond the
 * target (journal/admission.md).
 */
final class LatencyWindow {
  /** The limit grows by at most this factor in each round trip. */
  private static final double MAX_GAIN = 4;

  /** Beyond this many times the target latency, the floor alone is too much, and shrinks too. */
  private static final double MAX_FLOOR_LATENCY_RATIO = 8;

  private final SharedPool.Share share;
  private final long shardFloor;
  private final long minFloor;

  /** The limit minus the floor. */
  private double excessLimit;

  /** The windows of a shard that are in use divide {@code shardFloor}, down to {@code minFloor}. */
  LatencyWindow(SharedPool.Share share, long shardFloor, long minFloor) {
    this.share = share;
    this.shardFloor = shardFloor;
    this.minFloor = minFloor;
  }

  /** The limit may be exceeded by one item, so that the largest passes. */
  boolean hasRoom() {
    return share.getAmount() < minFloor || (double) share.getAmount() < computeLimit();
  }

  /** Returns the amount that is now in progress, for {@link #finishWork}. */
  long startWork(long cost) {
    share.add(cost);
    return share.getAmount();
  }

  void finishWork(long cost, long startAmount, long latencyNanos, long targetNanos) {
    double limit = computeLimit();
    double ratio = (double) targetNanos / (double) Math.max(latencyNanos, 1);
    double gain = ratio < 1 ? ratio : Math.min(ratio * ratio, MAX_GAIN);
    // The latency says nothing about a limit far above the amount that it was measured with.
    double testedLimit = Math.min(limit, 2.0 * (double) startAmount);
    double weight = Math.min((double) cost / limit, 1);
    double floorCut = Math.max(1 - MAX_FLOOR_LATENCY_RATIO * ratio, 0) * computeFloor();
    excessLimit += weight * (gain * testedLimit - floorCut - excessLimit);
    share.add(-cost);
  }

  /** Ends work whose latency says nothing about the stage, such as a quick refusal. */
  void cancelWork(long cost) {
    share.add(-cost);
  }

  private double computeLimit() {
    return Math.max(computeFloor() + excessLimit, (double) minFloor);
  }

  private double computeFloor() {
    return Math.max((double) shardFloor / Math.max(share.countUsers(), 1), (double) minFloor);
  }
}
