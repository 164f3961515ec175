package io.lineal.admin;

import io.lineal.admin.UpgradeReport.Node;
import io.lineal.admin.UpgradeReport.State;
import io.lineal.client.Admin;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.Status;
import io.lineal.protocol.admin.UpgradeCommand;
import io.lineal.status.BuildReport;
import io.lineal.status.StatusJson;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** U3: reports the builds of all nodes of all sites, and raises the cluster's format level. */
public final class UpgradeAdmin implements AutoCloseable {
  private static final int MAX_NAMED_OBSTACLE_COUNT = 2;

  private final ClusterConfig config;
  private final SiteConnections connections;

  /** {@code report} is null unless the node runs this release. */
  private record Answer(String node, State state, @Nullable BuildReport report) {}

  public UpgradeAdmin(ClusterConfig config, SiteConnector connector) {
    this.config = config;
    this.connections = new SiteConnections(connector);
  }

  public UpgradeReport fetchReport() throws IOException {
    return runEverywhere(new UpgradeCommand.ListBuilds());
  }

  /**
   * Marks every directory, and only then raises the level. It can be repeated after a failure.
   *
   * @param timeout for each of the two steps
   * @throws IOException before any change, if a node is unreachable or runs an earlier release
   */
  public UpgradeReport finalizeUpgrade(Duration timeout, Consumer<String> onProgress)
      throws IOException {
    List<String> obstacles = fetchReport().listObstacles(State.UPGRADED);
    if (!obstacles.isEmpty()) {
      throw new IOException("cannot finalize the upgrade: " + String.join("; ", obstacles));
    }
    var _ = repeatUntil(State.MARKED, new UpgradeCommand.MarkDirectories(), timeout, onProgress);
    return repeatUntil(State.FINALIZED, new UpgradeCommand.RaiseFormatLevel(), timeout, onProgress);
  }

  @Override
  public void close() {
    connections.close();
  }

  private UpgradeReport repeatUntil(
      State state, UpgradeCommand command, Duration timeout, Consumer<String> onProgress)
      throws IOException {
    return Polling.waitForReport(
        timeout,
        () -> runEverywhere(command),
        report -> summarizeStep(state, report.listObstacles(state)),
        onProgress,
        report -> report.listObstacles(state).isEmpty(),
        _ -> "see 'lineal upgrade status', and repeat the command");
  }

  private static String summarizeStep(State state, List<String> obstacles) {
    String step = state == State.MARKED ? "marking the directories: " : "raising the level: ";
    if (obstacles.isEmpty()) {
      return step + "done";
    }
    return step
        + (obstacles.size() > MAX_NAMED_OBSTACLE_COUNT
            ? "waiting for the nodes"
            : String.join("; ", obstacles));
  }

  private UpgradeReport runEverywhere(UpgradeCommand command) throws IOException {
    List<Node> nodes = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    FormatLevel level = FormatLevel.PREVIOUS;
    for (SiteConfig site : listRegisteredSites(problems)) {
      if (!connections.isReachable(site)) {
        problems.add("the site " + site.name() + " is unreachable");
        continue;
      }
      List<BuildReport> reports = new ArrayList<>();
      for (Answer answer : runAtSite(connections.getClient(site).getAdmin(), command)) {
        BuildReport report = answer.report();
        nodes.add(
            new Node(
                site.name(),
                answer.node(),
                report == null ? null : report.build(),
                answer.state()));
        if (report != null) {
          reports.add(report);
          level = level.max(report.level());
        }
      }
      if (reports.isEmpty()) {
        problems.add("no storage node of " + site.name() + " can report its queue nodes");
      } else {
        BuildReport first = reports.getFirst();
        first.queueNodes().forEach(node -> nodes.add(describeQueueNode(site, node, first.level())));
      }
    }
    return new UpgradeReport(level, nodes, problems);
  }

  /**
   * Returns the sites that any site has registered. Those include a site that was taken over and
   * not removed: on the previous release, it could not read that it must retire.
   */
  private List<SiteConfig> listRegisteredSites(List<String> problems) throws IOException {
    Set<String> names = new LinkedHashSet<>();
    for (SiteConfig site : config.sites()) {
      if (connections.isReachable(site)) {
        names.addAll(connections.getClient(site).getSiteNames());
      }
    }
    if (names.isEmpty()) {
      return config.sites();
    }
    List<SiteConfig> sites =
        config.sites().stream().filter(site -> names.remove(site.name())).toList();
    names.stream()
        .filter(name -> !name.equals(SiteNames.NONE))
        .forEach(name -> problems.add("the configuration lacks the site " + name));
    return sites;
  }

  private static List<Answer> runAtSite(Admin admin, UpgradeCommand command) throws IOException {
    Map<String, CompletableFuture<String>> calls = new LinkedHashMap<>();
    admin
        .getNodeIds()
        .forEach(id -> calls.put(admin.getNodeName(id), admin.runCommandAsync(id, command)));
    List<Answer> answers = new ArrayList<>();
    for (Map.Entry<String, CompletableFuture<String>> call : calls.entrySet()) {
      try {
        BuildReport report = StatusJson.parse(call.getValue().join(), BuildReport.class);
        answers.add(new Answer(call.getKey(), getState(report), report));
      } catch (CompletionException e) {
        answers.add(new Answer(call.getKey(), classifyFailure(e, command), null));
      }
    }
    return answers;
  }

  /** An earlier release refuses each of the commands as unknown. */
  private static State classifyFailure(CompletionException failure, UpgradeCommand command) {
    if (!(LinealException.unwrap(failure) instanceof RefusedException refusal)) {
      return State.UNREACHABLE;
    }
    if (refusal.getStatus() == Status.FORBIDDEN) {
      throw refusal;
    }
    if (refusal.getStatus() != Status.INVALID) {
      return State.UNREACHABLE;
    }
    return command instanceof UpgradeCommand.RaiseFormatLevel
        ? State.UPGRADED
        : State.EARLIER_RELEASE;
  }

  private static State getState(BuildReport report) {
    if (report.level() == FormatLevel.CURRENT && report.unraisedPartitions().isEmpty()) {
      return State.FINALIZED;
    }
    return report.marked() ? State.MARKED : State.UPGRADED;
  }

  private static Node describeQueueNode(
      SiteConfig site, BuildReport.QueueNode node, FormatLevel level) {
    String name =
        site.queueNodes().stream()
            .filter(configured -> NodeAdmin.getMemberName(configured).equals(node.address()))
            .map(configured -> configured.name())
            .findAny()
            .orElse(node.address());
    State state;
    if (node.build() == null) {
      state = node.reachable() ? State.EARLIER_RELEASE : State.UNREACHABLE;
    } else {
      state = node.marked() ? level.select(State.MARKED, State.FINALIZED) : State.UPGRADED;
    }
    return new Node(site.name(), name, node.build(), state);
  }
}
