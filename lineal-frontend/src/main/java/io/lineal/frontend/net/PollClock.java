package io.lineal.frontend.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lineal.protocol.DeadlineClock;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * A time after which an event loop has polled its sockets. The loop polls between any two runs of a
 * periodic task, so this is the time of the run before the last. It stands still while the process
 * or the loop does. Confined to the loop.
 */
final class PollClock {
  private static final long TICK_MILLIS = 10;
  private static final long MIN_PAUSE_NANOS = SECONDS.toNanos(1);

  /**
   * The clock stands still for this many ticks after a pause. One poll may not report every socket,
   * and a sender still has the bytes for which a receive buffer had no room.
   */
  private static final int CATCH_UP_TICK_COUNT = 15;

  private static final FastThreadLocal<PollClock> CLOCKS = new FastThreadLocal<>();

  private long tickNanos = DeadlineClock.SYSTEM.getNanos();
  private long polledNanos = tickNanos;
  private int remainingCatchUpTickCount;

  private PollClock() {}

  /** Starts the clock of {@code eventLoop}, which must be the current thread, unless it runs. */
  static void startClock(EventExecutor eventLoop) {
    if (!CLOCKS.isSet()) {
      PollClock clock = new PollClock();
      CLOCKS.set(clock);
      var _ =
          eventLoop.scheduleWithFixedDelay(
              clock::recordTick, TICK_MILLIS, TICK_MILLIS, MILLISECONDS);
    }
  }

  /** Returns the time of the current thread's event loop. */
  static long getNanos() {
    return CLOCKS.get().polledNanos;
  }

  private void recordTick() {
    long nowNanos = DeadlineClock.SYSTEM.getNanos();
    if (remainingCatchUpTickCount > 0) {
      remainingCatchUpTickCount--;
    } else {
      polledNanos = tickNanos;
      remainingCatchUpTickCount = nowNanos - tickNanos > MIN_PAUSE_NANOS ? CATCH_UP_TICK_COUNT : 0;
    }
    tickNanos = nowNanos;
  }
}
