package io.lineal.bench.workload;

/** When each request of a run is due. Times are nanoseconds since the start of the warm-up. */
public final class Schedule {
  private final double nanosPerRequest;
  private final double burstFactor;
  private final double burstStartNanos;
  private final double burstNanos;

  public Schedule(Workload workload, double rate) {
    nanosPerRequest = 1e9 / rate;
    burstFactor = workload.burst().factor();
    burstStartNanos = 1e9 * (workload.warmupSeconds() + workload.burst().startSeconds());
    burstNanos = 1e9 * workload.burst().durationSeconds();
  }

  /** Returns the number of requests that are due before {@code nanos}. */
  public long countDueRequests(long nanos) {
    double nanosInBurst = Math.clamp(nanos - burstStartNanos, 0, burstNanos);
    return (long) Math.ceil((nanos + (burstFactor - 1) * nanosInBurst) / nanosPerRequest);
  }

  long getDueNanos(long requestNumber) {
    double steadyNanos = requestNumber * nanosPerRequest;
    double nanosInBurst = Math.clamp((steadyNanos - burstStartNanos) / burstFactor, 0, burstNanos);
    return (long) (steadyNanos - (burstFactor - 1) * nanosInBurst);
  }
}
