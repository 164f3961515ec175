package io.lineal.cli;

import io.lineal.admin.Json;
import io.lineal.admin.SiteReport.Loss;
import io.lineal.admin.TakeoverAdmin;
import io.lineal.admin.TakeoverReport;
import io.lineal.core.TakeoverCondition;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "takeover",
    description = {
      "Declares a site lost, and gives its records to the surviving sites.",
      "--site names the lost site, or all of them, separated by commas."
    })
final class SiteTakeoverCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterSelector cluster;

  @Option(names = "--yes", description = "Confirm that the site's unsent writes may be lost.")
  private boolean confirmed;

  @Option(
      names = "--site-is-stopped",
      description =
          "Declare that none of the site's storage nodes runs. Without this, the command retires"
              + " the site first, and refuses if it cannot.")
  private boolean isSiteStopped;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "1h",
      description = "How long to wait until the records are writable. Default: ${DEFAULT-VALUE}.")
  private Duration waitTimeout;

  @Option(names = "--json", description = "Print the result as one JSON document.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    PrintWriter err = spec.commandLine().getErr();
    try {
      List<String> siteNames = cluster.readSiteNames();
      if (!confirmed) {
        err.printf(
            """
            A takeover of %s cannot be undone. Writes that no surviving site has received are lost.
            To accept that, run this command again with --yes.
            If this host cannot reach the site, stop all its storage nodes first, and also add --site-is-stopped.
            """,
            String.join(", ", siteNames));
        return ExitCode.USAGE;
      }
      printReports(
          new TakeoverAdmin(
                  cluster.readConfig().orElseThrow(),
                  cluster::connectToSite,
                  waitTimeout,
                  err::println)
              .takeOver(siteNames, isSiteStopped));
      return ExitCode.OK;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  /** Describes {@code report} without its partition. */
  static String formatReport(TakeoverReport report) {
    if (report.step() == TakeoverCondition.Step.FENCED) {
      return report.site() + " fenced; its records are not writable yet";
    }
    return String.format(
        Locale.ROOT,
        "%s taken over by %s; %s",
        report.site(),
        report.successor(),
        SiteCommand.formatLoss(Loss.create(report.lastSequence(), report.lastCommitMillis())));
  }

  private void printReports(List<TakeoverReport> reports) throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      Json.print(out, Map.of("takeovers", reports));
    } else {
      reports.forEach(
          report -> out.println("partition " + report.partition() + "  " + formatReport(report)));
    }
    out.flush();
  }
}
