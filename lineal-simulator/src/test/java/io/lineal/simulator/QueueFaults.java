package io.lineal.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The outages and silences that keep processes from a {@link SimulatedLog}. */
final class QueueFaults {
  private final Environment environment;
  private final List<Predicate<SimulatedProcess>> outages = new ArrayList<>();
  private final List<Silence> silences = new ArrayList<>();

  private record Silence(Predicate<SimulatedProcess> affected, long startNanos) {}

  QueueFaults(Environment environment) {
    this.environment = environment;
  }

  /** Fails every operation of the matching processes until the returned action runs. */
  Runnable startOutage(Predicate<SimulatedProcess> affected) {
    outages.add(affected);
    return () -> outages.remove(affected);
  }

  /** Like {@link #startOutage}, but as with dropped packets, operations fail only by a timeout. */
  Runnable startSilence(Predicate<SimulatedProcess> affected) {
    Silence silence = new Silence(affected, environment.loop.getNanos());
    silences.add(silence);
    return () -> silences.remove(silence);
  }

  boolean hasOutage(SimulatedProcess process) {
    return outages.stream().anyMatch(outage -> outage.test(process));
  }

  boolean isSilent(SimulatedProcess process, long minDurationNanos) {
    long latestStartNanos = environment.loop.getNanos() - minDurationNanos;
    return silences.stream()
        .anyMatch(each -> each.startNanos <= latestStartNanos && each.affected.test(process));
  }
}
