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
   */
  public List<TakeoverReport> takeOver(List<String> siteNames) throws IOException {
    List<String> lostSites =
        siteNames.stream().map(name -> config.getSite(name).name()).distinct().toList();
    try (SiteConnections connections = new SiteConnections(connector);
        Run run = new Run(lostSites, connectToSurvivors(connections, lostSites))) {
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

    private Run(List<String> lostSites, List<LinealClient> clients) {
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
                + refusal);
      }
      return false;
    }

    private void notifyLostSites() {
      long clusterId = clients.getFirst().getClusterId();
      for (String site : lostSites) {
        notifiers
            .computeIfAbsent(
                site, _ -> new LostSiteNotifier(connector, config.getSite(site), clusterId))
            .sendFences(progress.listFenceIncarnations(site));
      }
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
