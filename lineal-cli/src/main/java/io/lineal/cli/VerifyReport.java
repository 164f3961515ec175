package io.lineal.cli;

import io.lineal.verify.AliasVerifier;
import io.lineal.verify.Difference;
import io.lineal.verify.PartitionReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of one pass of {@code verify}.
 *
 * @param unreachableSites by site, why none of its replicas was compared
 */
record VerifyReport(
    boolean passed,
    long keyCount,
    long differingKeyCount,
    double seconds,
    Map<String, String> unreachableSites,
    List<PartitionReport> partitions,
    AliasVerifier.Report aliases) {
  static VerifyReport create(
      List<PartitionReport> partitions,
      Map<String, String> unreachableSites,
      AliasVerifier.Report aliases,
      double seconds) {
    return new VerifyReport(
        unreachableSites.isEmpty()
            && partitions.stream().allMatch(PartitionReport::hasPassed)
            && aliases.failure() == null
            && aliases.countUnrepaired() == 0,
        partitions.stream().mapToLong(PartitionReport::keyCount).sum(),
        partitions.stream().mapToLong(PartitionReport::differingKeyCount).sum(),
        seconds,
        unreachableSites,
        partitions,
        aliases);
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    unreachableSites.forEach(
        (site, cause) -> lines.add("Not compared: site %s: %s".formatted(site, cause)));
    for (PartitionReport report : partitions) {
      lines.addAll(formatDifferences(report));
      report
          .unavailable()
          .forEach(
              (node, cause) ->
                  lines.add(
                      String.format(
                          Locale.ROOT,
                          "Not compared: partition %d on %s: %s",
                          report.partition(),
                          node,
                          cause)));
    }
    lines.addAll(formatAliases(aliases));
    lines.add(
        String.format(
            Locale.ROOT,
            "%s: %,d of %,d keys differ; %.1f s",
            passed
                ? "PASSED"
                : differingKeyCount + aliases.countUnrepaired() > 0 ? "FAILED" : "INCOMPLETE",
            differingKeyCount,
            keyCount,
            seconds));
    return lines;
  }

  static List<String> formatAliases(AliasVerifier.Report report) {
    List<String> lines = new ArrayList<>();
    for (AliasVerifier.LostAlias lost : report.lostAliases()) {
      String outcome =
          switch (lost.state()) {
            case LOST -> "";
            case RESTORED -> "; restored";
            case REMOVED -> "; removed from it, because another record has it";
          };
      lines.add(
          ClientCommand.escapeText("Lost alias: " + lost.alias() + " of " + lost.key() + outcome));
    }
    if (report.failure() != null) {
      lines.add("Not all aliases were checked: " + report.failure());
    }
    if (report.aliasCount() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%,d of %,d aliases are lost",
              report.countUnrepaired(),
              report.aliasCount()));
    }
    return lines;
  }

  static List<String> formatDifferences(PartitionReport report) {
    List<String> lines = new ArrayList<>();
    report.differences().forEach(difference -> addDifference(lines, difference));
    return lines;
  }

  private static void addDifference(List<String> lines, Difference difference) {
    lines.add("Differs: " + ClientCommand.escapeText(difference.key()));
    for (Difference.Version replica : difference.replicas()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "  %-24s version %d  hash %s%s",
              replica.node(),
              replica.version(),
              replica.hash(),
              difference.suspects().contains(replica.node()) ? "  suspect" : ""));
    }
  }
}
