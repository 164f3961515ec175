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
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sets, removes and lists the key prefixes that name their insert site, through any one site. */
public final class PrefixAdmin {
  /** Twice the time for which a silent site still counts as reachable. */
  private static final Duration MIN_CONTACT_TIME = Duration.ofSeconds(3);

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
        () ->
            leaders.stream()
                .allMatch(
                    leader ->
                        findPrefix(leader, prefix)
                            .filter(status -> status.homeSite() == site && !status.moving())
                            .isPresent()));
  }

  /** Returns once no partition has {@code prefix}. The result is false if none had it. */
  public boolean removePrefix(String prefix) throws IOException {
    boolean existed = listPrefixes().stream().anyMatch(report -> report.prefix.equals(prefix));
    Removal removal = new Removal(prefix);
    repeatCommand(new RemovePrefix(prefix), removal::isFinished);
    return existed || removal.existed;
  }

  /** Removes the prefixes that are set to {@code site} and to no other. */
  void removePrefixesOfSite(int site) throws IOException {
    for (List<PrefixStatus> statuses : fetchStatusesByPrefix()) {
      if (streamSites(statuses, PrefixStatus::homeSite).boxed().toList().equals(List.of(site))) {
        var _ = removePrefix(statuses.getFirst().prefix());
      }
    }
  }

  /** Returns the prefixes that the client's site knows, in alphabetical order. */
  public List<PrefixReport> listPrefixes() throws IOException {
    return fetchStatusesByPrefix().stream().map(this::describePrefix).toList();
  }

  private Collection<List<PrefixStatus>> fetchStatusesByPrefix() throws IOException {
    if (!Polling.waitUntil(timeout, this::tryFetchLeaders)) {
      throw new IOException("a partition has no serving leader at this site");
    }
    Map<String, List<PrefixStatus>> groups =
        leaders.stream()
            .flatMap(leader -> leader.prefixes().stream())
            .collect(
                Collectors.groupingBy(PrefixStatus::prefix, TreeMap::new, Collectors.toList()));
    return groups.values();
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
    return streamSites(statuses, getSite)
        .mapToObj(site -> SiteNames.getName(client.getSiteNames(), site))
        .toList();
  }

  private static IntStream streamSites(
      List<PrefixStatus> statuses, ToIntFunction<PrefixStatus> getSite) {
    return statuses.stream().mapToInt(getSite).filter(site -> site >= 0).distinct().sorted();
  }

  private void repeatCommand(ReplicaCommand command, BooleanSupplier isDone) throws IOException {
    if (!Polling.waitUntil(timeout, () -> advanceCommand(command, isDone))) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "not finished after %d s; run the command again when the prefix's old and new insert sites are up and have caught up",
              timeout.toSeconds()));
    }
  }

  private boolean advanceCommand(ReplicaCommand command, BooleanSupplier isDone)
      throws IOException {
    // Sent first, so that a caller without the admin right is refused even if nothing must change.
    nodes.sendCommand(command);
    return tryFetchLeaders() && isDone.getAsBoolean();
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

  /**
   * One removal. A site that is cut off has not heard of a new prefix, so an absence counts only
   * once this site has been in contact with the sites that order the inserts under the prefix.
   */
  private final class Removal {
    private final String prefix;
    private long contactStartNanos = System.nanoTime();
    private boolean existed;

    private Removal(String prefix) {
      this.prefix = prefix;
    }

    private boolean isFinished() {
      boolean exists = leaders.stream().anyMatch(leader -> findPrefix(leader, prefix).isPresent());
      existed |= exists;
      if (!leaders.stream().allMatch(this::reachesMaster)) {
        contactStartNanos = System.nanoTime();
      }
      return !exists
          && (leaders.stream().allMatch(leader -> findMasterSite(leader) == client.getSite())
              || System.nanoTime() - contactStartNanos > MIN_CONTACT_TIME.toNanos());
    }

    private boolean reachesMaster(ReplicaStatus leader) {
      int masterSite = findMasterSite(leader);
      return masterSite == client.getSite()
          || leader.sites().stream().anyMatch(lag -> lag.site() == masterSite && lag.reachable());
    }

    private int findMasterSite(ReplicaStatus leader) {
      return leader.prefixes().stream()
          .filter(status -> prefix.startsWith(status.prefix()))
          .max(Comparator.comparingInt(status -> status.prefix().length()))
          .map(PrefixStatus::masterSite)
          .orElse(leader.siteCondition().insertSite());
    }
  }
}
