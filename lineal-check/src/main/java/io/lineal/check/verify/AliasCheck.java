package io.lineal.check.verify;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P32: checks the calls on records that each have one sequential writer. A record <b>certainly</b>
 * has an alias from the end of the write that adds it until the start of the one that drops it, and
 * <b>possibly</b> from the start of the first until the end of the second. Thread-safe.
 */
public final class AliasCheck {
  public static final String PROPERTY = "P32";

  private final Map<String, List<Tenure>> tenuresByAlias = new HashMap<>();
  private final Map<String, Map<String, Tenure>> openTenuresByKey = new HashMap<>();
  private final List<Observation> observations = new ArrayList<>();

  /** The start and the end of a call, in nanoseconds on one clock. */
  public record Interval(long startNanos, long endNanos) {
    private static final Interval NEVER = new Interval(Long.MAX_VALUE, Long.MAX_VALUE);

    private boolean overlaps(Interval other) {
      return startNanos <= other.endNanos && other.startNanos <= endNanos;
    }
  }

  private enum Kind {
    FOUND,
    NOT_FOUND,
    TAKEN
  }

  /** {@code key} is the record that was found, or the one whose write was refused. */
  private record Observation(Kind kind, String alias, String key, Interval call) {}

  private static final class Tenure {
    final String key;
    final Interval added;
    Interval dropped = Interval.NEVER;

    Tenure(String key, Interval added) {
      this.key = key;
      this.added = added;
    }

    boolean isPossibleDuring(Interval call) {
      return call.overlaps(new Interval(added.startNanos, dropped.endNanos));
    }

    boolean isCertainThroughout(Interval call) {
      return added.endNanos < call.startNanos && call.endNanos < dropped.startNanos;
    }

    @Override
    public String toString() {
      return key + " added it in " + added + ", and dropped it in " + dropped;
    }
  }

  /** Records that a write, which took effect during {@code call}, has left {@code aliases}. */
  public synchronized void addWrite(String key, Set<String> aliases, Interval call) {
    Map<String, Tenure> open = openTenuresByKey.computeIfAbsent(key, _ -> new HashMap<>());
    for (String alias : List.copyOf(open.keySet())) {
      if (!aliases.contains(alias)) {
        requireNonNull(open.remove(alias)).dropped = call;
      }
    }
    for (String alias : aliases) {
      if (!open.containsKey(alias)) {
        Tenure tenure = new Tenure(key, call);
        open.put(alias, tenure);
        tenuresByAlias.computeIfAbsent(alias, _ -> new ArrayList<>()).add(tenure);
      }
    }
  }

  /** Records a read by alias at {@code LATEST}. {@code foundKey} is null if it found no record. */
  public synchronized void addLookup(String alias, @Nullable String foundKey, Interval call) {
    observations.add(
        foundKey == null
            ? new Observation(Kind.NOT_FOUND, alias, "", call)
            : new Observation(Kind.FOUND, alias, foundKey, call));
  }

  public synchronized void addTakenAlias(String alias, String claimingKey, Interval call) {
    observations.add(new Observation(Kind.TAKEN, alias, claimingKey, call));
  }

  /** Checks what had ended before {@code endNanos}. */
  public synchronized List<Violation> findViolations(long endNanos) {
    List<Violation> violations = new ArrayList<>();
    tenuresByAlias.forEach(
        (alias, tenures) -> {
          for (Tenure later : tenures) {
            Interval moment = new Interval(later.added.endNanos, later.added.endNanos);
            if (moment.endNanos < endNanos && moment.endNanos < later.dropped.startNanos) {
              tenures.stream()
                  .filter(earlier -> earlier.isCertainThroughout(moment))
                  .forEach(
                      earlier ->
                          violations.add(
                              createViolation("two records have " + alias, earlier, later)));
            }
          }
        });
    for (Observation observation : observations) {
      List<Tenure> tenures =
          tenuresByAlias.getOrDefault(observation.alias, List.of()).stream()
              .filter(tenure -> tenure.isPossibleDuring(observation.call))
              .toList();
      if (observation.call.endNanos < endNanos && !isExplained(observation, tenures)) {
        violations.add(createViolation("no record explains " + observation, tenures.toArray()));
      }
    }
    return violations;
  }

  private static boolean isExplained(Observation observation, List<Tenure> tenures) {
    Stream<Tenure> possible = tenures.stream();
    return switch (observation.kind) {
      case FOUND -> possible.anyMatch(tenure -> tenure.key.equals(observation.key));
      case TAKEN -> possible.anyMatch(tenure -> !tenure.key.equals(observation.key));
      case NOT_FOUND -> possible.noneMatch(tenure -> tenure.isCertainThroughout(observation.call));
    };
  }

  public static Violation createViolation(String description, Object... evidence) {
    return new Violation(PROPERTY, description, Stream.of(evidence).map(String::valueOf).toList());
  }
}
