package io.lineal.tools;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import io.lineal.admin.Json;
import io.lineal.cluster.ClusterStatus;
import io.lineal.cluster.wan.LinkStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Option;

/** Prints a {@link ClusterStatus} as a table or, with {@code --json}, as JSON. */
final class ClusterStatusPrinter {
  private static final String ROW_FORMAT = "%-20s %-9s %-8s %-16s %-16s %-16s %s";
  private static final int MAX_PROBLEM_COUNT = 10;

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  boolean isJson() {
    return json;
  }

  void printStatus(PrintWriter output, ClusterStatus status) throws IOException {
    if (json) {
      Json.print(output, status);
      return;
    }
    output.println(
        ROW_FORMAT.formatted("NODE", "STATE", "PID", "NATIVE", "HTTP", "REDIS", "LEADS"));
    for (ClusterStatus.Site site : status.sites()) {
      site.nodes().forEach(node -> output.println(formatNode(node, site.partitions())));
    }
    output.println();
    output.println(
        "Lag: "
            + status.sites().stream().map(ClusterStatusPrinter::formatLag).collect(joining(", ")));
    for (ClusterStatus.Site site : status.sites()) {
      site.lags().stream()
          .filter(lag -> !lag.isCurrent())
          .forEach(lag -> output.printf("Behind: %s %s%n", site.name(), lag.formatSummary()));
    }
    Map<Integer, String> siteNames =
        status.sites().stream().collect(toMap(ClusterStatus.Site::id, ClusterStatus.Site::name));
    for (LinkStatus link : status.links()) {
      if (link.cut()) {
        output.printf("Cut: %s -> %s%n", siteNames.get(link.from()), siteNames.get(link.to()));
      }
    }
    output.println(
        status.ready() ? "Ready" : "Not ready; problem count: " + status.problems().size());
    status.problems().stream()
        .limit(MAX_PROBLEM_COUNT)
        .forEach(text -> output.println("  " + text));
  }

  private static String formatNode(
      ClusterStatus.Node node, List<ClusterStatus.Partition> partitions) {
    String runningState = node.ready() ? "ready" : "not ready";
    return ROW_FORMAT
        .formatted(
            node.name(),
            node.pid() == null && !node.ready() ? "down" : runningState,
            Objects.toString(node.pid(), ""),
            Objects.toString(node.nativeAddress(), ""),
            Objects.toString(node.http(), ""),
            Objects.toString(node.resp(), ""),
            partitions.stream()
                .filter(partition -> node.name().equals(partition.leader()))
                .map(partition -> Integer.toString(partition.partition()))
                .collect(joining(",")))
        .stripTrailing();
  }

  private static String formatLag(ClusterStatus.Site site) {
    List<ClusterStatus.Partition> partitions = site.partitions();
    if (partitions.stream().anyMatch(partition -> partition.leader() == null)) {
      return site.name() + " unknown";
    }
    long lagMillis =
        partitions.stream().mapToLong(ClusterStatus.Partition::lagMillis).max().orElse(0);
    return String.format(Locale.ROOT, "%s %d ms", site.name(), lagMillis);
  }
}
