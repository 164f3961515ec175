package io.lineal.server.placement;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Locale;

/**
 * H7: how promptly a thread, or the worst thread of a node, serves requests.
 *
 * @param stallNanos the mean time that a request waits while the thread does not run. The thread's
 *     own work is not included, so this does not move with the leadership.
 * @param utilization the thread's CPU time divided by the elapsed time
 */
public record ServiceDelay(long stallNanos, double utilization) {
  static final ServiceDelay NONE = new ServiceDelay(0, 0);

  private static final double MAX_UTILIZATION = 0.99;

  /**
   * Returns the mean wait of a request, queueing included, under {@code addedUtilization} more.
   *
   * @param queueingNanos the queueing delay at a utilization of one half
   */
  long predictWaitNanos(double addedUtilization, double queueingNanos) {
    double predicted = Math.min(utilization + addedUtilization, MAX_UTILIZATION);
    return stallNanos + (long) (queueingNanos * predicted / (1 - predicted));
  }

  ServiceDelay combineWorst(ServiceDelay other) {
    return new ServiceDelay(
        Math.max(stallNanos, other.stallNanos), Math.max(utilization, other.utilization));
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%.2f ms of stalls at %.0f%% utilization",
        stallNanos / 1e6,
        100 * utilization);
  }

  static void write(DataOutput output, ServiceDelay delay) throws IOException {
    output.writeLong(delay.stallNanos);
    output.writeDouble(delay.utilization);
  }

  static ServiceDelay read(DataInput input) throws IOException {
    return new ServiceDelay(input.readLong(), input.readDouble());
  }
}
