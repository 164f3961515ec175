package io.lineal.cli;

import io.lineal.admin.SiteAdmin;
import io.lineal.admin.SiteMembershipAdmin;
import io.lineal.admin.SiteRegistrar;
import io.lineal.admin.SiteReport;
import io.lineal.admin.SiteReport.Loss;
import io.lineal.admin.SiteReport.PartitionReport;
import io.lineal.admin.TakeoverReport;
import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "site",
    description = "Adds, removes, drains, rebuilds and takes over sites.",
    subcommands = {
      SiteCommand.Status.class,
      SiteMembershipCommand.Add.class,
      SiteMembershipCommand.Remove.class,
      SiteCommand.Drain.class,
      SiteCommand.Undrain.class,
      SiteCommand.Confirm.class,
      SiteCommand.Rebuild.class,
      SiteTakeoverCommand.class
    })
final class SiteCommand {
  private SiteCommand() {}

  @Command(name = "status", description = "Shows the state of each partition of a site.")
  static final class Status extends ClientCommand {
    @Override
    int runWith(LinealClient client) throws IOException {
      SiteReport report = new SiteAdmin(client).fetchReport();
      printResult(report, formatReport(report));
      return ExitCode.OK;
    }
  }

  /** A command that changes a site. It has no default site, because the wrong one would be hit. */
  abstract static class Order extends ClientCommand {
    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        defaultValue = "1h",
        description =
            "How long to wait for the end. An order that the site has accepted stays in effect. Default: ${DEFAULT-VALUE}.")
    Duration waitTimeout;

    abstract SiteReport runOrder(SiteAdmin admin) throws IOException;

    void prepareOrder(LinealClient client) throws IOException {}

    @Override
    final int runWith(LinealClient client) throws IOException {
      if (!cluster.namesSite()) {
        throw new IllegalArgumentException("Specify the site with --site or --address");
      }
      prepareOrder(client);
      SiteReport report = runOrder(new SiteAdmin(client, waitTimeout, this::printMessage));
      printResult(report, formatReport(report));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "drain",
      description = "Moves all mastership off a site, so that it can be switched off.")
  static final class Drain extends Order {
    @Override
    SiteReport runOrder(SiteAdmin admin) throws IOException {
      return admin.drainSite();
    }
  }

  @Command(name = "undrain", description = "Lets a drained site master records again.")
  static final class Undrain extends Order {
    @Override
    SiteReport runOrder(SiteAdmin admin) throws IOException {
      return admin.undrainSite();
    }
  }

  @Command(
      name = "confirm",
      description = "Lets a site serve that has restarted and does not reach the other sites.")
  static final class Confirm extends Order {
    @Option(
        names = "--yes",
        required = true,
        description =
            "Confirm that the site was neither taken over nor rebuilt. If it was, these nodes"
                + " return old data, and acknowledge writes that are lost.")
    private boolean confirmed;

    @Override
    SiteReport runOrder(SiteAdmin admin) throws IOException {
      if (!confirmed) {
        throw new IllegalArgumentException("Confirm with --yes");
      }
      return admin.confirmSite();
    }
  }

  @Command(
      name = "rebuild",
      description =
          "Refills a site that has lost its data from the other sites, and discards the writes"
              + " that only it had.")
  static final class Rebuild extends Order {
    @Override
    void prepareOrder(LinealClient client) throws IOException {
      Optional<ClusterConfig> config = cluster.readConfig();
      if (config.isPresent()) {
        new SiteMembershipAdmin(
                config.get(), cluster::connectToSite, waitTimeout, this::printMessage)
            .sendClusterId(client);
        new SiteRegistrar(config.get(), cluster::connectToSite, waitTimeout)
            .registerMissingSites(client);
      }
    }

    @Override
    SiteReport runOrder(SiteAdmin admin) throws IOException {
      return admin.rebuildSite();
    }
  }

  private static List<String> formatReport(SiteReport report) {
    List<String> lines = new ArrayList<>(List.of(report.summarize()));
    for (PartitionReport partition : report.partitions()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "  partition %d  %s%s",
              partition.partition(),
              partition.state(),
              partition.insertSite() == null ? "" : "  inserts at " + partition.insertSite()));
      partition.losses().forEach(loss -> lines.add("    rebuilt; " + formatLoss(loss)));
      for (TakeoverReport takeover : partition.takeovers()) {
        lines.add("    " + takeover.step() + "  " + SiteTakeoverCommand.formatReport(takeover));
      }
    }
    return lines;
  }

  static String formatLoss(Loss loss) {
    return String.format(
        Locale.ROOT,
        "its writes after sequence %d%s may be lost",
        loss.afterSequence(),
        loss.afterTime() == null ? "" : " (" + loss.afterTime() + ")");
  }
}
