package io.lineal.protocol;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * The clock of deadlines and leases: the monotonic clock plus every forward jump of the wall clock.
 *
 * <p>The monotonic clock stops while a machine is suspended, but the wall clock then jumps. This
 * clock therefore never runs slow, and runs fast when the wall clock is stepped. Use it for what
 * must end in time. What must last long enough, such as a remembered write ID, needs the monotonic
 * clock. Their origins differ. Thread-safe.
 */
public final class DeadlineClock {
  /** The longest pause that this clock can miss. */
  public static final long RESOLUTION_NANOS = MILLISECONDS.toNanos(3);

  /** The wall clock's unit of 1 ms, and the time between the two readings of a sample. */
  private static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(2);

  private static final long MAX_SAMPLE_NANOS = MICROSECONDS.toNanos(500);

  /** A client reads a server's clock once a second. */
  private static final long JUMP_PROPAGATION_NANOS = SECONDS.toNanos(3);

  public static final DeadlineClock SYSTEM =
      new DeadlineClock(System::nanoTime, System::currentTimeMillis);

  /** The offsets are from the monotonic clock, on which {@code jumpNanos} is stated too. */
  private record State(long wallOffsetNanos, long offsetNanos, long jumpNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private volatile State state;

  public DeadlineClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    long offsetNanos = sampleWallOffset();
    state =
        new State(offsetNanos, offsetNanos, monotonicNanos.getAsLong() - JUMP_PROPAGATION_NANOS);
  }

  public long getNanos() {
    long nanos = monotonicNanos.getAsLong();
    return nanos + updateOffset(nanos);
  }

  /** Returns this clock minus the monotonic clock. It grows by the length of each jump. */
  public long getOffsetNanos() {
    return updateOffset(monotonicNanos.getAsLong());
  }

  /**
   * Counts a pause that neither clock has shown, by raising {@link #getOffsetNanos} to at least
   * {@code minOffsetNanos}. Several witnesses of one pause so count it once.
   */
  public synchronized void raiseOffset(long minOffsetNanos) {
    if (minOffsetNanos - getOffsetNanos() > 0) {
      state = new State(state.wallOffsetNanos, minOffsetNanos, monotonicNanos.getAsLong());
    }
  }

  /** Converts a time of the monotonic clock. It reads no clock, so the result can be early. */
  public long fromMonotonicNanos(long nanos) {
    return nanos + state.offsetNanos;
  }

  /** Returns true while other processes may still use a reading from before the last jump. */
  public boolean hasJumpedRecently() {
    return monotonicNanos.getAsLong() - state.jumpNanos < JUMP_PROPAGATION_NANOS;
  }

  private long updateOffset(long nanos) {
    long wallOffsetNanos = readWallOffset(nanos);
    State current = state;
    return Math.abs(wallOffsetNanos - current.wallOffsetNanos) <= TOLERANCE_NANOS
        ? current.offsetNanos
        : recordJump();
  }

  private synchronized long recordJump() {
    State previous = state;
    long wallOffsetNanos = sampleWallOffset();
    long jumpNanos = wallOffsetNanos - previous.wallOffsetNanos;
    if (jumpNanos > TOLERANCE_NANOS) {
      long offsetNanos = previous.offsetNanos + jumpNanos + TOLERANCE_NANOS;
      state = new State(wallOffsetNanos, offsetNanos, monotonicNanos.getAsLong());
    } else if (jumpNanos < -TOLERANCE_NANOS) {
      state = new State(wallOffsetNanos, previous.offsetNanos, previous.jumpNanos);
    }
    return state.offsetNanos;
  }

  /**
   * Returns the offset of the wall clock from the monotonic clock. A slow sample is repeated,
   * because a preemption between the two readings would look like a jump.
   */
  private long sampleWallOffset() {
    while (true) {
      long startNanos = monotonicNanos.getAsLong();
      long wallOffsetNanos = readWallOffset(startNanos);
      if (monotonicNanos.getAsLong() - startNanos <= MAX_SAMPLE_NANOS) {
        return wallOffsetNanos;
      }
    }
  }

  private long readWallOffset(long nanos) {
    return wallMillis.getAsLong() * 1_000_000 - nanos;
  }
}
