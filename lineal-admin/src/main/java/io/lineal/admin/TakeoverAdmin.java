package io.lineal.admin;

import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.admin.SiteReport.State;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.core.TakeoverCondition.Reason;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.admin.ReplicaCommand.CheckTakeover;
import io.lineal.protocol.admin.ReplicaCommand.TakeOverSites;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Declares sites lost, and waits until the surviving sites master their records. */
public final class TakeoverAdmin {
  /** Outlasts a failover at a survivor, and the 3 s of silence that a fence then needs. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(10);

  private static final List<State> UNAVAILABLE_STATES =
      List.of(
          State.LEADERLESS,
          State.LOST,
          State.EXHAUSTED,
          State.SOURCELESS,
          State.EXPORTING,
          State.REBUILDING,
          State.RETIRED);

  private final ClusterConfig config;
  private final SiteConnector connector;
  private final Duration timeout;
  private final Consumer<String> onProgress;

  /** {@code onProgress} gets a summary whenever it changes during the wait. */
  public TakeoverAdmin(
      ClusterConfig config,
      SiteConnector connector,
      Duration timeout,
      Consumer<String> onProgress) {
    this.config = config;
    this.connector = connector;
    this.timeout = timeout;
    this.onProgress = onProgress;
  }

  /**
   * Returns, by partition, once every record of {@code siteNames} is writable at every survivor.
   *
   * @param areSitesStopped the operator's word that no storage node of those sites runs. Without
   *     it, the sites are retired before any fence, and the takeover is refused if that fails
   */
  public List<TakeoverReport> takeOver(List<String> siteNames, boolean areSitesStopped)
      throws IOException {
    List<String> lostSites =
        siteNames.stream().map(name -> config.getSite(name).name()).distinct().toList();
    try (SiteConnections connections = new SiteConnections(connector);
        Run run = new Run(lostSites, connectToSurvivors(connections, lostSites), areSitesStopped)) {
      return run.awaitEnd();
    }
  }

  private List<LinealClient> connectToSurvivors(SiteConnections connections, List<String> lostSites)
      throws IOException {
    List<SiteConfig> sites =
        config.sites().stream().filter(site -> !lostSites.contains(site.name())).toList();
    Set<Integer> activeSites = connections.fetchMembers(sites).active();
    List<LinealClient> clients = new ArrayList<>();
    for (SiteConfig site : sites) {
      try {
        if (activeSites.isEmpty() || activeSites.contains(site.id())) {
          clients.add(connections.getClient(site));
        }
      } catch (RefusedException e) {
        throw new IOException(
            TakeoverRefusals.describeRefusal(Reason.SURVIVOR_UNAVAILABLE, List.of(site.name()))
                + " ("
                + e.getMessage()
                + ")",
            e);
      }
    }
    if (clients.isEmpty()) {
      throw new IllegalArgumentException("no site would survive");
    }
    return clients;
  }

  /** One execution of the command. */
  private final class Run implements AutoCloseable {
    private final List<String> lostSites;
    private final Map<String, LostSiteNotifier> notifiers = new LinkedHashMap<>();
    private final List<LinealClient> clients;
    private final SequencedMap<LinealClient, SiteReport> survivors = new LinkedHashMap<>();
    private final TakeoverProgress progress;
    private long lastAcceptedNanos = System.nanoTime();
    private String summary = "";

    /** True once the lost sites are known to answer no request. */
    private boolean areSitesStopped;

    private List<String> retiredSites = List.of();

    private Run(List<String> lostSites, List<LinealClient> clients, boolean areSitesStopped) {
      this.areSitesStopped = areSitesStopped;
      this.lostSites = lostSites;
      this.clients = clients;
      List<String> siteNames = clients.getFirst().getSiteNames();
      this.progress =
          new TakeoverProgress(
              lostSites.stream()
                  .collect(
                      Collectors.toMap(name -> name, name -> SiteNames.findSite(siteNames, name))),
              config.partitionCount(),
              survivors.values());
    }

    private List<TakeoverReport> awaitEnd() throws IOException {
      if (!Polling.waitUntil(timeout, this::advanceTakeover)) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "not finished after %d s; run the command again; %s",
                timeout.toSeconds(),
                summary));
      }
      if (!progress.hasStarted()) {
        throw new IOException(
            "there is nothing to take over, because no partition has %s as a member"
                .formatted(String.join(" or ", lostSites)));
      }
      notifiers.values().forEach(LostSiteNotifier::awaitConnection);
      notifyLostSites();
      return progress.listTakeovers();
    }

    private boolean advanceTakeover() throws IOException {
      fetchReports();
      if (progress.hasStarted()) {
        notifyLostSites();
      }
      String refusal = findRefusal();
      if (refusal == null && progress.isFinished()) {
        return true;
      }
      if (refusal == null && !progress.hasStartedForAllSites()) {
        refusal = checkOrder();
      }
      if (refusal == null && !areSitesStopped) {
        refusal = retireLostSites();
      }
      if (refusal == null) {
        refusal = sendOrder();
      }
      reportProgress(refusal);
      if (refusal == null || progress.isFencedEverywhere()) {
        lastAcceptedNanos = System.nanoTime();
      } else if (System.nanoTime() - lastAcceptedNanos > REFUSAL_TIMEOUT.toNanos()) {
        throw new IOException(
            (progress.hasStartedForAllSites()
                    ? "only some partitions are taken over, so run the command again: "
                    : "the takeover is refused: ")
                + refusal
                + describeRetirement());
      }
      return false;
    }

    /**
     * F10: a site that is only cut off would go on serving after its fence. Returns why a site
     * cannot be retired, or null. A retirement cannot be undone, so none begins until all can.
     */
    private @Nullable String retireLostSites() throws IOException {
      List<String> sites = progress.listUnfencedSites();
      // A leader that has missed the CheckTakeover reports no refusal, and unlike a fence, a
      // retirement is not checked again by the partitions.
      if (!progress.areLostSitesAMinority()) {
        return describeUnretiredSites(sites);
      }
      SiteAdmin survivor = new SiteAdmin(selectProposer().getKey());
      List<String> unreachableSites = new ArrayList<>();
      for (String site : sites) {
        if (!getNotifier(site).canRetireSite(survivor)) {
          unreachableSites.add(site);
        }
      }
      if (!unreachableSites.isEmpty()) {
        return describeUnretiredSites(unreachableSites);
      }
      retiredSites = sites;
      for (String site : sites) {
        if (!getNotifier(site).retireSite()) {
          return describeUnretiredSites(List.of(site));
        }
      }
      areSitesStopped = true;
      lastAcceptedNanos = System.nanoTime();
      return null;
    }

    private static String describeUnretiredSites(List<String> sites) {
      return "this command cannot retire %s, which may still be serving clients; stop all its storage nodes, then add --site-is-stopped"
          .formatted(String.join(", ", sites));
    }

    private String describeRetirement() {
      return retiredSites.isEmpty()
          ? ""
          : "; %s was ordered to retire, and its retired partitions stay unavailable until the takeover is repeated"
              .formatted(String.join(", ", retiredSites));
    }

    private void notifyLostSites() {
      for (String site : lostSites) {
        getNotifier(site).sendFences(progress.listFenceIncarnations(site));
      }
    }

    private LostSiteNotifier getNotifier(String site) {
      long clusterId = clients.getFirst().getClusterId();
      return notifiers.computeIfAbsent(
          site, _ -> new LostSiteNotifier(connector, config.getSite(site), clusterId));
    }

    @Override
    public void close() {
      notifiers.values().forEach(LostSiteNotifier::close);
    }

    private void fetchReports() throws IOException {
      survivors.clear();
      for (LinealClient client : clients) {
        survivors.put(client, new SiteAdmin(client).fetchReport());
      }
    }

    /**
     * Each partition checks these too, but one of them must not start while another would refuse.
     */
    private @Nullable String findRefusal() {
      List<State> states =
          progress.isFencedEverywhere() ? List.of(State.LEADERLESS) : UNAVAILABLE_STATES;
      List<String> missingSites =
          survivors.values().stream()
              .filter(report -> states.stream().anyMatch(report::hasPartitionIn))
              .map(SiteReport::site)
              .toList();
      if (!missingSites.isEmpty()) {
        return TakeoverRefusals.describeRefusal(Reason.SURVIVOR_UNAVAILABLE, missingSites);
      }
      List<String> heardSites =
          lostSites.stream()
              .filter(
                  site ->
                      streamPartitions()
                          .anyMatch(partition -> partition.heardSites().contains(site)))
              .toList();
      return heardSites.isEmpty()
          ? null
          : TakeoverRefusals.describeRefusal(Reason.STILL_HEARD, heardSites);
    }

    /** A fence cannot be undone, so no partition gets the order until each would accept it. */
    private @Nullable String checkOrder() throws IOException {
      LinealClient proposer = selectProposer().getKey();
      new SiteNodes(proposer.getAdmin()).sendCommand(new CheckTakeover(lostSites));
      return findReportedRefusal(new SiteAdmin(proposer).fetchReport());
    }

    /** Returns why the previous order was refused, or null. */
    private @Nullable String sendOrder() {
      Map.Entry<LinealClient, SiteReport> proposer = selectProposer();
      new SiteNodes(proposer.getKey().getAdmin()).sendCommand(new TakeOverSites(lostSites));
      return findReportedRefusal(proposer.getValue());
    }

    private Map.Entry<LinealClient, SiteReport> selectProposer() {
      return survivors.entrySet().stream()
          .filter(entry -> entry.getValue().hasJoined())
          .findFirst()
          .orElseGet(survivors::firstEntry);
    }

    private @Nullable String findReportedRefusal(SiteReport report) {
      return report.partitions().stream()
          .filter(partition -> !progress.isFenced(partition))
          .flatMap(partition -> Stream.ofNullable(partition.takeoverRefusal()))
          .findFirst()
          .orElse(null);
    }

    private void reportProgress(@Nullable String refusal) {
      List<String> awaitedSites =
          streamPartitions()
              .flatMap(partition -> partition.awaitedSites().stream())
              .distinct()
              .sorted()
              .toList();
      String current =
          String.join(", ", lostSites)
              + (progress.isFencedEverywhere() ? ": fenced" : ": not fenced yet");
      if (refusal != null) {
        current += "; " + refusal;
      } else if (!awaitedSites.isEmpty()) {
        current += "; waiting for " + String.join(", ", awaitedSites);
      }
      if (!current.equals(summary)) {
        summary = current;
        onProgress.accept(summary);
      }
    }

    private Stream<PartitionReport> streamPartitions() {
      return survivors.values().stream().flatMap(report -> report.partitions().stream());
    }
  }
}
