package io.lineal.cli;

import io.lineal.admin.UpgradeAdmin;
import io.lineal.admin.UpgradeReport;
import io.lineal.admin.UpgradeReport.State;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.FormatLevel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = "Shows and ends a rolling upgrade from the previous release.",
    subcommands = {UpgradeCommand.ShowStatus.class, UpgradeCommand.Finalize.class})
final class UpgradeCommand {
  private UpgradeCommand() {}

  /** A command that asks every site, and ends by printing all nodes. */
  abstract static class Subcommand extends ClientCommand {
    abstract UpgradeReport runStep(UpgradeAdmin admin) throws IOException;

    /** Any site suffices, so that the report can name the first one as unreachable. */
    @Override
    final LinealClient connectClient() throws IOException {
      List<SiteConfig> sites = cluster.readAllSites();
      for (SiteConfig site : sites.subList(0, sites.size() - 1)) {
        try {
          return cluster.connectToSite(site);
        } catch (RefusedException e) {
          printMessage(site.name() + ": " + e.getMessage());
        }
      }
      return cluster.connectToSite(sites.getLast());
    }

    @Override
    final int runWith(LinealClient client) throws IOException {
      try (UpgradeAdmin admin =
          new UpgradeAdmin(cluster.readConfig().orElseThrow(), cluster::connectToSite)) {
        UpgradeReport report = runStep(admin);
        printResult(report, formatReport(report));
        return ExitCode.OK;
      }
    }
  }

  @Command(
      name = "status",
      description = "Shows each node's build, and the cluster's format level.")
  static final class ShowStatus extends Subcommand {
    @Override
    UpgradeReport runStep(UpgradeAdmin admin) throws IOException {
      return admin.fetchReport();
    }
  }

  @Command(
      name = "finalize",
      description =
          "Raises the format level, once every node runs this release. No node can return to the previous release afterwards.")
  static final class Finalize extends Subcommand {
    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        defaultValue = "1m",
        description = "How long to wait for all nodes at each step. Default: ${DEFAULT-VALUE}.")
    private Duration waitTimeout;

    @Override
    UpgradeReport runStep(UpgradeAdmin admin) throws IOException {
      return admin.finalizeUpgrade(waitTimeout, this::printMessage);
    }
  }

  private static List<String> formatReport(UpgradeReport report) {
    List<String> lines = new ArrayList<>();
    lines.add("format level: " + formatName(report.level()) + "; " + describeNextStep(report));
    int nameWidth = report.nodes().stream().mapToInt(node -> node.node().length()).max().orElse(0);
    for (UpgradeReport.Node node : report.nodes()) {
      lines.add(
          String.format(
                  Locale.ROOT,
                  "  %s%s  %-15s  %s",
                  node.node(),
                  " ".repeat(nameWidth - node.node().length()),
                  formatName(node.state()),
                  Objects.toString(node.build(), ""))
              .stripTrailing());
    }
    report.problems().forEach(problem -> lines.add("  " + problem));
    return lines;
  }

  private static String describeNextStep(UpgradeReport report) {
    if (report.listObstacles(State.FINALIZED).isEmpty()) {
      return "the upgrade is finalized";
    }
    if (report.level() == FormatLevel.CURRENT) {
      return "not every node is known to use it";
    }
    if (report.nodes().stream().anyMatch(node -> node.state().compareTo(State.MARKED) >= 0)) {
      return "a rollback is no longer possible; when all nodes run this release, repeat 'lineal upgrade finalize'";
    }
    return report.listObstacles(State.UPGRADED).isEmpty()
        ? "ready for 'lineal upgrade finalize', or a rollback"
        : "not every node is known to run this release";
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
