package io.lineal.core.request;

import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.WaitCause;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * Attributes the time of a leader's calls to what they wait for, and reports the slow ones. It
 * reuses the clock reading of the deadline check, and allocates only for a call that has a second
 * cause after a wait, or is slow.
 */
final class CallTimer {
  private static final long MIN_WAIT_NANOS = Duration.ofMillis(1).toNanos();

  private final ReplicaRuntime runtime;
  private long nowNanos;
  private boolean hasReadClockForEntry;

  CallTimer(ReplicaRuntime runtime) {
    this.runtime = runtime;
  }

  /** Reads the deadline clock. The following waits start or end at that time. */
  long readClock() {
    nowNanos = runtime.getDeadlineClockNanos();
    return nowNanos;
  }

  /** Returns the last reading. */
  long getNanos() {
    return nowNanos;
  }

  /** The writes of one log entry are acknowledged together, so they share one reading. */
  void readClockOncePerEntry() {
    if (!hasReadClockForEntry) {
      hasReadClockForEntry = true;
      readClock();
    }
  }

  void handleEntryApplied() {
    hasReadClockForEntry = false;
  }

  void startWait(Call call, WaitCause cause) {
    if (call.waitCause == null) {
      call.startNanos = nowNanos;
      call.waitStartNanos = nowNanos;
    } else if (call.waitCause != cause) {
      endWait(call, call.waitCause);
    }
    call.waitCause = cause;
  }

  void finishCall(Call call, Status status) {
    long totalNanos = nowNanos - call.startNanos;
    if (call.waitCause == null || totalNanos < SlowRequest.THRESHOLD_NANOS || call.isInternal) {
      return;
    }
    endWait(call, call.waitCause);
    runtime
        .slowRequestListener()
        .accept(
            new SlowRequest(
                call.request,
                call.getClient(),
                status,
                call.clientSite,
                call.forwarding == null ? call.batchSite : call.forwarding.site,
                totalNanos,
                call.waitNanos == null ? Map.of() : call.waitNanos));
  }

  private void endWait(Call call, WaitCause cause) {
    long elapsedNanos = nowNanos - call.waitStartNanos;
    call.waitStartNanos = nowNanos;
    if (elapsedNanos >= MIN_WAIT_NANOS) {
      if (call.waitNanos == null) {
        call.waitNanos = new EnumMap<>(WaitCause.class);
      }
      call.waitNanos.merge(cause, elapsedNanos, Long::sum);
    }
  }
}
