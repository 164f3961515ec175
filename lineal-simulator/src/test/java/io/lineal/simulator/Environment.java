package io.lineal.simulator;

import com.google.errorprone.annotations.FormatMethod;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** What all parts of one run share: time, the only random source, the trace and coverage counts. */
final class Environment {
  private static final boolean TRACE = Boolean.getBoolean("simulator.trace");

  final EventLoop loop = new EventLoop();
  final SplittableRandom random;

  /** The time that the monotonic clocks of all processes have missed. */
  long suspendedNanos;

  /** H6: true if replicas that start from now on act as on a shard that has many. */
  boolean allowsSteadyReplicas = Boolean.getBoolean("simulator.steadyReplicas");

  private final Map<Coverage, Long> coverage = new EnumMap<>(Coverage.class);
  private boolean faultsEnabled;

  Environment(long seed) {
    this.random = new SplittableRandom(seed);
  }

  /** Returns what a correct wall clock reads. */
  long getTrueMillis() {
    return Configuration.getWallOriginMillis(0) + loop.getNanos() / EventLoop.MILLISECOND;
  }

  void setFaultsEnabled(boolean enabled) {
    faultsEnabled = enabled;
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns true with {@code probability} while faults are enabled, and false otherwise. */
  boolean drawFault(double probability) {
    return faultsEnabled && drawBoolean(probability);
  }

  /** Returns a duration whose logarithm is uniform, so that every time scale is exercised. */
  long drawDuration(long minNanos, long maxNanos) {
    return (long) (minNanos * StrictMath.pow((double) maxNanos / minNanos, random.nextDouble()));
  }

  <T> T drawElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  void count(Coverage event) {
    count(event, 1);
  }

  void count(Coverage event, long amount) {
    if (amount > 0) {
      coverage.merge(event, amount, Long::sum);
    }
  }

  Map<Coverage, Long> getCoverage() {
    return coverage;
  }

  @FormatMethod
  void trace(String format, Object... arguments) {
    if (TRACE) {
      System.out.printf("%10.3f %s%n", loop.getNanos() / 1e6, format.formatted(arguments));
    }
  }
}
