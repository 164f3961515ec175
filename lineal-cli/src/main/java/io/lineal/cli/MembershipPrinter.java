package io.lineal.cli;

import io.lineal.admin.Json;
import io.lineal.admin.NodeAdmin;
import io.lineal.config.QueueNodeConfig;
import io.lineal.status.MembershipReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Option;

/** Prints the members of a site, as text or JSON. */
final class MembershipPrinter {
  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  /** Queue nodes are named by {@code queueNodes} if it has their address. */
  void printReport(PrintWriter out, MembershipReport report, List<QueueNodeConfig> queueNodes)
      throws IOException {
    if (json) {
      Json.print(out, report);
      return;
    }
    for (MembershipReport.StorageMember node : report.storageNodes()) {
      out.printf(
          Locale.ROOT,
          "%-24s %-21s %-20s id %d, %d replicas, %d leaders%n",
          node.name(),
          node.address(),
          formatState(node.ready(), node.draining()),
          node.id(),
          node.replicaCount(),
          node.leaderCount());
    }
    boolean hasGroups =
        report.queueNodes().stream()
            .anyMatch(node -> node.group() != QueueNodeConfig.DEFAULT_GROUP);
    for (MembershipReport.QueueMember node : report.queueNodes()) {
      String name =
          queueNodes.stream()
              .filter(listed -> NodeAdmin.getMemberName(listed).equals(node.address()))
              .map(QueueNodeConfig::name)
              .findAny()
              .orElse("queue node");
      out.printf(
          Locale.ROOT,
          "%-24s %-21s %-20s %d logs, ZooKeeper %s%s%n",
          name,
          node.address(),
          formatState(node.ready(), node.draining()),
          node.logCount(),
          node.voter() ? "voter" : "observer",
          hasGroups ? ", group " + node.group() : "");
    }
    out.printf(
        "%s is %s%n",
        report.site(), report.storageStable() && report.queueStable() ? "balanced" : "rebalancing");
    out.flush();
  }

  private static String formatState(boolean ready, boolean draining) {
    return (ready ? "ready" : "not ready") + (draining ? ", draining" : "");
  }
}
