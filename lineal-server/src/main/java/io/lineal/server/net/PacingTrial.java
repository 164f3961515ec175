package io.lineal.server.net;

/**
 * Decides whether a shard works in cycles. They save CPU if requests arrive independently of the
 * replies, but they throttle clients that await each reply before their next request. So a busy
 * shard begins every fourth second with one slot without cycles and one with them, and keeps the
 * cycles if they did not lower the rate (journal/event-loop-cycles.md).
 *
 * <p>The slots are on the wall clock, because every shard that a client uses must try the same. A
 * shard that tried alone would find a client throttled by the others, and so keep its cycles too.
 */
final class PacingTrial implements PacingPolicy {
  static final int SLOT_MILLIS = 32;

  /** At a lower rate, few requests would share a cycle. */
  static final int MIN_FRAMES_PER_SECOND = 4000;

  /** Keeps a paced shard's slots without cycles below 1% of its time, and so out of its p99. */
  static final int SECONDS_PER_TRIAL = 4;

  private static final double MIN_PACED_RATIO = 0.8;

  /** The weight of the earlier trials, which evens out the noise of one. */
  private static final double DECAY = 0.5;

  private enum Slot {
    UNPACED,
    PACED,
    NO_TRIAL
  }

  private Slot slot = Slot.NO_TRIAL;
  private long second;
  private int passFrameCount;
  private long secondFrameCount;
  private double unpacedFrameCount;
  private double pacedFrameCount;
  private boolean wasBusy;
  private boolean hasTrial;
  private boolean keepsCycles;

  @Override
  public void countFrame() {
    passFrameCount++;
  }

  @Override
  public boolean startPass(long wallMillis) {
    secondFrameCount += passFrameCount;
    unpacedFrameCount += slot == Slot.UNPACED ? passFrameCount : 0;
    pacedFrameCount += slot == Slot.PACED ? passFrameCount : 0;
    passFrameCount = 0;
    if (wallMillis / 1000 != second) {
      startSecond(wallMillis / 1000);
    }
    long slotIndex = wallMillis % 1000 / SLOT_MILLIS;
    if (hasTrial && slotIndex >= 2) {
      hasTrial = false;
      keepsCycles = pacedFrameCount >= MIN_PACED_RATIO * unpacedFrameCount;
    }
    if (!hasTrial) {
      slot = Slot.NO_TRIAL;
      return keepsCycles;
    }
    slot = slotIndex == 0 ? Slot.UNPACED : Slot.PACED;
    return slot == Slot.PACED;
  }

  private void startSecond(long newSecond) {
    boolean isBusy = secondFrameCount >= MIN_FRAMES_PER_SECOND;
    second = newSecond;
    secondFrameCount = 0;
    keepsCycles &= isBusy;
    hasTrial = isBusy && (!wasBusy || second % SECONDS_PER_TRIAL == 0);
    wasBusy = isBusy;
    if (hasTrial || !isBusy) {
      unpacedFrameCount *= DECAY;
      pacedFrameCount *= DECAY;
    }
  }
}
