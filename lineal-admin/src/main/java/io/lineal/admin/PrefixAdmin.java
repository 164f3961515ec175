package io.lineal.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.LinealClient;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.ReplicaStatus.PrefixStatus;
import io.lineal.protocol.Limits;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.admin.ReplicaCommand;
import io.lineal.protocol.admin.ReplicaCommand.RemovePrefix;
import io.lineal.protocol.admin.ReplicaCommand.SetPrefix;
import io.lineal.status.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Sets, removes and lists the key prefixes that name their insert site, through any one site. */
public final class PrefixAdmin {
  private final LinealClient client;
  private final SiteNodes nodes;
  private final Duration timeout;
  private Collection<ReplicaStatus> leaders = List.of();

  /**
   * One prefix, over all partitions. Its JSON form is the output of the {@code prefix} commands.
   *
   * @param homeSites the site that was named; several or none only while a change is unfinished
   * @param insertSites the sites that order its inserts now
   * @param ready false while a change is unfinished, or an insert site is unreachable
   */
  public record PrefixReport(
      String prefix, List<String> homeSites, List<String> insertSites, boolean ready) {}

  public PrefixAdmin(LinealClient client, Duration timeout) {
    this.client = client;
    this.nodes = new SiteNodes(client.getAdmin());
    this.timeout = timeout;
  }

  /**
   * Returns once {@code siteName} orders the inserts under {@code prefix}. If that site is drained,
   * returns once every partition has logged it as the prefix's home.
   *
   * @throws IllegalArgumentException if the site is unknown, or a limit on prefixes is exceeded
   */
  public void setPrefix(String prefix, String siteName) throws IOException {
    Limits.checkPrefixLength(prefix.getBytes(UTF_8).length);
    int site = SiteNames.findSite(client.getSiteNames(), siteName);
    long otherCount = listPrefixes().stream().filter(other -> !other.prefix.equals(prefix)).count();
    Limits.checkRange("the number of prefixes", otherCount + 1, 1, Limits.MAX_PREFIX_COUNT);
    repeatCommand(
        new SetPrefix(prefix, siteName),
        leader ->
            findPrefix(leader, prefix)
                .filter(status -> status.homeSite() == site && !status.moving())
                .isPresent());
  }

  /** Returns once no partition has {@code prefix}. The result is false if none had it. */
  public boolean removePrefix(String prefix) throws IOException {
    boolean existed = listPrefixes().stream().anyMatch(report -> report.prefix.equals(prefix));
    repeatCommand(new RemovePrefix(prefix), leader -> findPrefix(leader, prefix).isEmpty());
    return existed;
  }

  /** Returns the prefixes that the client's site knows, in alphabetical order. */
  public List<PrefixReport> listPrefixes() throws IOException {
    if (!Polling.waitUntil(timeout, this::tryFetchLeaders)) {
      throw new IOException("a partition has no serving leader at this site");
    }
    Map<String, List<PrefixStatus>> groups =
        leaders.stream()
            .flatMap(leader -> leader.prefixes().stream())
            .collect(
                Collectors.groupingBy(PrefixStatus::prefix, TreeMap::new, Collectors.toList()));
    return groups.values().stream().map(this::describePrefix).toList();
  }

  private static Optional<PrefixStatus> findPrefix(ReplicaStatus leader, String prefix) {
    return leader.prefixes().stream().filter(status -> status.prefix().equals(prefix)).findAny();
  }

  private PrefixReport describePrefix(List<PrefixStatus> statuses) {
    List<String> homeSites = listSiteNames(statuses, PrefixStatus::homeSite);
    return new PrefixReport(
        statuses.getFirst().prefix(),
        homeSites,
        listSiteNames(statuses, PrefixStatus::masterSite),
        homeSites.size() == 1
            && statuses.size() == client.getAdmin().getPartitionCount()
            && statuses.stream().noneMatch(PrefixStatus::moving));
  }

  private List<String> listSiteNames(
      List<PrefixStatus> statuses, ToIntFunction<PrefixStatus> getSite) {
    return statuses.stream()
        .mapToInt(getSite)
        .filter(site -> site >= 0)
        .distinct()
        .sorted()
        .mapToObj(site -> SiteNames.getName(client.getSiteNames(), site))
        .toList();
  }

  private void repeatCommand(ReplicaCommand command, Predicate<ReplicaStatus> isDone)
      throws IOException {
    if (!Polling.waitUntil(timeout, () -> advanceCommand(command, isDone))) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "not finished after %d s; run the command again when the prefix's old and new insert sites are up",
              timeout.toSeconds()));
    }
  }

  private boolean advanceCommand(ReplicaCommand command, Predicate<ReplicaStatus> isDone)
      throws IOException {
    // Sent first, so that a caller without the admin right is refused even if nothing must change.
    nodes.sendCommand(command);
    return tryFetchLeaders() && leaders.stream().allMatch(isDone);
  }

  /** Updates {@link #leaders}, and returns true if every partition has one. */
  private boolean tryFetchLeaders() throws IOException {
    leaders =
        nodes.fetchStatuses().stream()
            .flatMap(NodeStatus::streamReplicas)
            .filter(replica -> replica.leader() && replica.readable())
            .collect(
                Collectors.toMap(
                    ReplicaStatus::partition,
                    replica -> replica,
                    BinaryOperator.maxBy(Comparator.comparingLong(ReplicaStatus::epoch))))
            .values();
    return leaders.size() == client.getAdmin().getPartitionCount();
  }
}
