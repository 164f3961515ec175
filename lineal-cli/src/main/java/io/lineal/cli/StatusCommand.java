package io.lineal.cli;

import static java.util.stream.Collectors.joining;

import io.lineal.admin.Json;
import io.lineal.client.LinealClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Public because {@code cluster status --config}, in the tools, runs it too. */
@Command(
    name = "status",
    description = {
      "Shows the nodes, leaders and lag of every site, or with --site or --address of one.",
      "The exit code is 1 if it names a problem, such as a missing node or a lag of over 10 s."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-24s %-12s %-21s %-21s %-21s %s";

  record Report(boolean ready, List<SiteOverview> sites) {}

  @Spec private CommandSpec spec;
  @Mixin private ClusterSelector cluster;

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    var _ = cluster.readSeeds();
    List<SiteOverview> sites = new ArrayList<>();
    if (cluster.namesSite()) {
      try (LinealClient client = cluster.connectToSelectedSite()) {
        sites.add(SiteOverview.collect(client));
      }
    } else {
      sites.addAll(SiteOverview.collectAll(cluster));
    }
    Report report = new Report(sites.stream().allMatch(site -> site.problems().isEmpty()), sites);
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      Json.print(output, report);
    } else {
      printTable(output, report);
    }
    return report.ready() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static void printTable(PrintWriter output, Report report) {
    output.println(ROW_FORMAT.formatted("NODE", "STATE", "NATIVE", "HTTP", "REDIS", "LEADS"));
    report.sites().stream()
        .flatMap(site -> site.nodes().stream())
        .forEach(node -> output.println(formatNode(node)));
    output.println();
    output.println(
        "Lag: " + report.sites().stream().map(StatusCommand::formatLag).collect(joining(", ")));
    List<String> descriptions =
        report.sites().stream().map(site -> site.encryption().describe()).distinct().toList();
    if (descriptions.size() == 1) {
      output.println("Encryption: " + descriptions.getFirst());
    } else {
      report
          .sites()
          .forEach(
              site ->
                  output.println(
                      "Encryption at " + site.name() + ": " + site.encryption().describe()));
    }
    output.println(report.ready() ? "Ready" : "Not ready");
    report.sites().stream()
        .flatMap(site -> site.problems().stream())
        .distinct()
        .forEach(problem -> output.println("  " + problem));
    output.flush();
  }

  private static String formatNode(SiteOverview.Node node) {
    String partitions = node.ledPartitions().stream().map(String::valueOf).collect(joining(","));
    return ROW_FORMAT
        .formatted(
            node.name(),
            node.state(),
            node.nativeAddress(),
            node.httpAddress(),
            node.respAddress(),
            partitions)
        .stripTrailing();
  }

  private static String formatLag(SiteOverview site) {
    return site.lagMillis() == null
        ? site.name() + " unknown"
        : String.format(Locale.ROOT, "%s %d ms", site.name(), site.lagMillis());
  }
}
