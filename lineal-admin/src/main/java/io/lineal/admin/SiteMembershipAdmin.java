package io.lineal.admin;

import static java.util.Objects.requireNonNull;

import io.lineal.admin.SiteConnections.Members;
import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.admin.SiteReport.State;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.config.SiteConfig;
import io.lineal.core.SiteCommand;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.admin.MembershipCommand.SetClusterId;
import io.lineal.protocol.admin.ReplicaCommand.AddSite;
import io.lineal.protocol.admin.ReplicaCommand.DrainSite;
import io.lineal.protocol.admin.ReplicaCommand.RemoveSite;
import io.lineal.security.Identity;
import io.lineal.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds and removes sites. Every step is idempotent, so an interrupted call can be repeated.
 *
 * @param config lists every site of the cluster, and the one to add
 * @param onProgress gets a summary of the site whenever it changes
 */
public record SiteMembershipAdmin(
    ClusterConfig config, SiteConnector connector, Duration timeout, Consumer<String> onProgress) {
  private static final Set<State> REMOVABLE_STATES =
      Set.of(State.JOINING, State.COPYING, State.DRAINED, State.LEAVING, State.REMOVED);
  private static final Duration PREFIX_TIMEOUT = Duration.ofMinutes(1);

  /** Outlasts the last order of an interrupted {@link #addSite}, and the commit of its effect. */
  private static final Duration ADMISSION_TIMEOUT = SiteCommand.Add.VALIDITY.plusSeconds(2);

  private static final List<State> LOST_STATES =
      List.of(State.LOST, State.EXHAUSTED, State.SOURCELESS, State.RETIRED);

  /**
   * Adds a site whose nodes run on empty disks, and returns once it serves and its leaders are
   * healthy.
   */
  public SiteReport addSite(String name) throws IOException {
    SiteConfig site = config.getSite(name);
    try (SiteConnections connections = new SiteConnections(connector)) {
      Members members = connections.fetchMembers(listSitesExcept(site));
      if (members.former().contains(site.id())) {
        throw new IOException(
            "the ID of %s is that of a former site; give it an unused id, and empty data directories"
                .formatted(site.name()));
      }
      // A site that joins later must know this one too.
      members.active().addAll(members.joining());
      List<LinealClient> others = connectToOthers(connections, members, site);
      LinealClient client = connectTo(connections, site, "start its nodes first");
      for (LinealClient other : others) {
        if (!SiteNames.hasSite(client.getSiteNames(), other.getSite())) {
          throw new IOException(
              "%s was first started with a configuration that lacks %s; empty its data directories"
                  .formatted(site.name(), other.getSiteName(other.getSite())));
        }
      }
      checkFormerSites(
          site.name(),
          client.getSiteNames(),
          members.former(),
          others.stream().map(LinealClient::getSiteNames).toList());
      checkEarlierAdditions(
          site.id(), members.joining(), config.getSiteNames(), others.getFirst().getSiteNames());
      for (LinealClient other : others) {
        new NodeAdmin(other, onProgress).registerSite(site);
      }
      Set<Integer> origins =
          fetchReports(others).entrySet().stream()
              .filter(entry -> entry.getValue().mayHaveWrites())
              .map(Map.Entry::getKey)
              .collect(Collectors.toSet());
      AdditionProgress progress = new AdditionProgress(client, origins, onProgress);
      return runChange(
          client,
          report -> {
            if (report.hasPartitionIn(State.REMOVED)) {
              throw new IOException(
                  "%s is partly removed; finish that with `site remove`".formatted(site.name()));
            }
            if (report.hasPartitionIn(State.JOINING)) {
              // Is refused if `site remove` has cancelled the addition meanwhile.
              new NodeAdmin(others.getFirst(), onProgress).registerSite(site);
              new SiteNodes(others.getFirst().getAdmin()).sendCommand(new AddSite(site.id()));
            }
            return report.hasJoined() && progress.isFinished();
          });
    }
  }

  /** IDs are registered in ascending order, so a waiting site with a lower one could never join. */
  static void checkEarlierAdditions(
      int siteId,
      Set<Integer> joiningIds,
      List<String> configuredNames,
      List<String> registeredNames)
      throws IOException {
    for (int id : joiningIds) {
      if (id < siteId && id >= registeredNames.size()) {
        throw new IOException(
            "%s has a lower id than %s, and waits in JOINING; add it first"
                .formatted(configuredNames.get(id), configuredNames.get(siteId)));
      }
    }
  }

  /** A site that was taken over may rejoin, which it cannot if the new site has no name for it. */
  static void checkFormerSites(
      String newSite, List<String> names, Set<Integer> formerIds, List<List<String>> otherNames)
      throws IOException {
    for (int id : formerIds) {
      if (!SiteNames.hasSite(names, id)
          && otherNames.stream().allMatch(other -> SiteNames.hasSite(other, id))) {
        throw new IOException(
            "%s was first started with a configuration that lacks the former site %s; empty its data directories, or finish `site remove` of that site first"
                .formatted(newSite, otherNames.getFirst().get(id)));
      }
    }
  }

  /**
   * N5: tells the site of {@code client} the ID of the other configured sites' cluster, if it knows
   * none. Its nodes then trust the sites that dial them, even if their own file is outdated.
   */
  public void sendClusterId(LinealClient client) throws IOException {
    if (client.getClusterId() != 0) {
      return;
    }
    Set<Long> clusterIds = new HashSet<>();
    try (SiteConnections connections = new SiteConnections(connector)) {
      for (SiteConfig site : config.sites()) {
        if (site.id() != client.getSite() && connections.isReachable(site)) {
          clusterIds.add(connections.getClient(site).getClusterId());
        }
      }
    }
    clusterIds.remove(0L);
    if (clusterIds.size() == 1) {
      SetClusterId command = new SetClusterId(clusterIds.iterator().next());
      // A node that has only just started cannot store it yet.
      var _ =
          Polling.waitUntil(
              timeout,
              () -> {
                new SiteNodes(client.getAdmin()).sendCommand(command);
                return client.getClusterId() != 0;
              });
    }
  }

  /** Drains a site, and returns once it has left and every other site has forgotten its nodes. */
  public void removeSite(String name) throws IOException {
    SiteConfig site = config.getSite(name);
    try (SiteConnections connections = new SiteConnections(connector)) {
      Members members = connections.fetchMembers(listSitesExcept(site));
      List<LinealClient> others = connectToOthers(connections, members, site);
      if (!members.former().contains(site.id()) && !staysAbsent(site, others)) {
        checkRemainingSites(others);
        LinealClient client =
            connectTo(connections, site, "start it, or run `site takeover` first if it is lost");
        var _ =
            runChange(
                client,
                report -> {
                  SiteAdmin.requireOpen(report);
                  orderRemoval(client, report);
                  return report.hasPartitionIn(State.JOINING)
                      ? staysAbsent(site, others)
                      : hasLeft(site.id(), fetchReports(others));
                });
      }
      for (LinealClient other : others) {
        forgetSite(other, site, others);
      }
    }
  }

  /** Skips an {@code other} site that a concurrent command has removed, or removes meanwhile. */
  private void forgetSite(LinealClient other, SiteConfig site, List<LinealClient> others)
      throws IOException {
    if (isRemoved(other.getSite(), fetchReports(others))) {
      return;
    }
    try {
      if (new SiteAdmin(other).fetchReport().isServing()) {
        // A site that was taken over has kept its prefixes, because it could have rejoined.
        new PrefixAdmin(other, PREFIX_TIMEOUT).removePrefixesOfSite(site.id());
      }
      new NodeAdmin(other, onProgress).unregisterSite(site);
    } catch (IOException e) {
      if (!isRemoved(other.getSite(), fetchReports(others))) {
        throw e;
      }
    }
  }

  /** No partition leaves before all are drained, so that {@code undrain} can cancel until then. */
  private static void orderRemoval(LinealClient client, SiteReport report) {
    if (report.hasPartitionIn(State.SERVING)) {
      new SiteNodes(client.getAdmin()).sendCommand(new DrainSite());
    } else if (report.partitions().stream()
            .map(PartitionReport::state)
            .allMatch(REMOVABLE_STATES::contains)
        && Stream.of(State.JOINING, State.COPYING, State.DRAINED)
            .anyMatch(report::hasPartitionIn)) {
      new SiteNodes(client.getAdmin()).sendCommand(new RemoveSite());
    }
  }

  private void checkRemainingSites(List<LinealClient> others) throws IOException {
    checkDefaultSiteCounts(others.size());
    for (LinealClient other : others) {
      SiteReport report = new SiteAdmin(other).fetchReport();
      if (report.hasPartitionIn(State.SERVING) || report.hasPartitionIn(State.LEADERLESS)) {
        return;
      }
    }
    throw new IOException("no other site can master records; undrain one first");
  }

  /** A host that has only the CA's certificate cannot check the identities. */
  private void checkDefaultSiteCounts(int siteCount) {
    config
        .settings()
        .consistency()
        .checkSiteCount("without the site, writes.default_sites", siteCount);
    List<Identity> identities =
        SecurityDirectory.find(config)
            .filter(directory -> Files.isReadable(directory.getIdentityFile()))
            .map(SecurityDirectory::readIdentities)
            .orElse(List.of());
    for (Identity identity : identities) {
      if (!identity.isExpired(Instant.now())) {
        identity
            .consistency()
            .checkSiteCount(
                "without the site, default_sites of identity " + identity.name(), siteCount);
      }
    }
  }

  /** Returns true if {@code site} is no member, and no earlier order can make it one. */
  private static boolean staysAbsent(SiteConfig site, List<LinealClient> others)
      throws IOException {
    return !Polling.waitUntil(ADMISSION_TIMEOUT, () -> !hasLeft(site.id(), fetchReports(others)));
  }

  /** Ignores the partitions that have left too, because they get no more statuses. */
  static boolean hasLeft(int site, Map<Integer, SiteReport> reportsBySite) {
    return reportsBySite.entrySet().stream()
        .filter(entry -> !isFormer(entry.getKey(), reportsBySite))
        .flatMap(entry -> entry.getValue().partitions().stream())
        .filter(partition -> partition.state() != State.REMOVED)
        .noneMatch(
            partition ->
                partition.state() == State.LEADERLESS || partition.activeSiteIds().contains(site));
  }

  /** Returns true if {@code site} has left at least one partition, which cannot be undone. */
  private static boolean isRemoved(int site, Map<Integer, SiteReport> reportsBySite) {
    return isFormer(site, reportsBySite)
        || requireNonNull(reportsBySite.get(site)).hasPartitionIn(State.REMOVED);
  }

  private static boolean isFormer(int site, Map<Integer, SiteReport> reportsBySite) {
    return reportsBySite.values().stream()
        .anyMatch(report -> report.formerSiteIds().contains(site));
  }

  private static Map<Integer, SiteReport> fetchReports(List<LinealClient> clients)
      throws IOException {
    Map<Integer, SiteReport> reportsBySite = new HashMap<>();
    for (LinealClient client : clients) {
      reportsBySite.put(client.getSite(), new SiteAdmin(client).fetchReport());
    }
    return reportsBySite;
  }

  private List<SiteConfig> listSitesExcept(SiteConfig site) throws IOException {
    if (config.sites().size() == 1) {
      throw new IOException("the configuration has no other site than " + site.name());
    }
    return config.sites().stream().filter(other -> !other.equals(site)).toList();
  }

  private List<LinealClient> connectToOthers(
      SiteConnections connections, Members members, SiteConfig site) throws IOException {
    List<SiteConfig> sites =
        members.active().isEmpty()
            ? listSitesExcept(site)
            : members.active().stream().filter(id -> id != site.id()).map(config::getSite).toList();
    if (sites.isEmpty()) {
      throw new IOException("the cluster has no other site than " + site.name());
    }
    List<LinealClient> clients = new ArrayList<>();
    for (SiteConfig other : sites) {
      clients.add(connectTo(connections, other, "all other sites must be up"));
    }
    return clients;
  }

  private LinealClient connectTo(SiteConnections connections, SiteConfig site, String remedy)
      throws IOException {
    LinealClient client;
    try {
      client = connections.getClient(site);
    } catch (RefusedException e) {
      throw new IOException(
          "cannot connect to %s (%s); %s".formatted(site.name(), e.getMessage(), remedy), e);
    }
    Optional<String> conflict =
        SiteNames.findConflict(config.getSiteNames(), client.getSiteNames(), site.name());
    if (conflict.isPresent()) {
      throw new ConfigException(conflict.get());
    }
    if (client.getSite() != site.id()) {
      throw new ConfigException(
          "the configured addresses of %s are those of %s"
              .formatted(site.name(), client.getSiteName(client.getSite())));
    }
    return client;
  }

  /** {@code step} sends the orders that a report calls for, and is met at the end of the change. */
  private SiteReport runChange(LinealClient client, Polling.ReportCondition<SiteReport> step)
      throws IOException {
    return Polling.waitForReport(
        timeout,
        new SiteAdmin(client)::fetchReport,
        SiteReport::summarize,
        onProgress,
        report -> {
          if (LOST_STATES.stream().anyMatch(report::hasPartitionIn)) {
            throw new IOException(
                report.summarize() + "; the site needs a rebuild or a takeover first");
          }
          return step.isMet(report);
        },
        _ -> "run the command again");
  }
}
