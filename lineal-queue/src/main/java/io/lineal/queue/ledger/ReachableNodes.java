package io.lineal.queue.ledger;

import io.lineal.core.spi.QueueSpace;
import io.lineal.queue.ledger.LedgerMessage.SpaceReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The nodes that have proved their identity and have answered in the last 600 ms, with their space.
 * A client replaces it only at a change, so a caller may cache what it derives. Thread-safe.
 */
public final class ReachableNodes {
  /**
   * The best reachable majority of an ensemble. Without one, its space counts as unlimited.
   *
   * @param capacityBytes what the smallest of their journals can hold before its space is low
   */
  public record Majority(boolean isReachable, QueueSpace space, long capacityBytes) {}

  static final ReachableNodes NONE = new ReachableNodes(Map.of());

  private static final Majority UNREACHABLE =
      new Majority(false, QueueSpace.AVAILABLE, Long.MAX_VALUE);

  private final Map<String, SpaceReport> reportsByNodeId;

  /** Many logs have the same ensemble. */
  private final Map<List<String>, Majority> majorityByEnsemble = new ConcurrentHashMap<>();

  private ReachableNodes(Map<String, SpaceReport> reportsByNodeId) {
    this.reportsByNodeId = reportsByNodeId;
  }

  /** Returns this instance if it has {@code reports} already. */
  ReachableNodes withReports(Map<String, SpaceReport> reports) {
    return reports.equals(reportsByNodeId) ? this : new ReachableNodes(Map.copyOf(reports));
  }

  public Set<String> getNodeIds() {
    return reportsByNodeId.keySet();
  }

  public Majority findMajority(List<String> ensemble) {
    return majorityByEnsemble.computeIfAbsent(ensemble, this::computeMajority);
  }

  private Majority computeMajority(List<String> ensemble) {
    List<SpaceReport> reports =
        ensemble.stream().filter(reportsByNodeId::containsKey).map(reportsByNodeId::get).toList();
    int rank = ensemble.size() / 2;
    return reports.size() <= rank
        ? UNREACHABLE
        : new Majority(
            true,
            reports.stream().map(SpaceReport::space).sorted().toList().get(rank),
            reports.stream()
                .map(SpaceReport::capacityBytes)
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(rank));
  }
}
