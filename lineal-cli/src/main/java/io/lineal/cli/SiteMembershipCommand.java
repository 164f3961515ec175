package io.lineal.cli;

import io.lineal.admin.Json;
import io.lineal.admin.SiteMembershipAdmin;
import io.lineal.admin.SiteReport.State;
import io.lineal.client.LinealException;
import io.lineal.config.SiteConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that changes which sites the cluster has. It connects to all of them. */
abstract class SiteMembershipCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin ClusterSelector cluster;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "24h",
      description = "How long to wait for the end. Default: ${DEFAULT-VALUE}.")
  private Duration waitTimeout;

  @Option(names = "--json", description = "Print the result as one JSON document.")
  private boolean json;

  private record Result(String site, int id, State state) {}

  @Command(
      name = "add",
      description =
          "Adds a site under load, and waits until it has all records. With --directory, also creates and starts its nodes.")
  static final class Add extends SiteMembershipCommand {
    @Override
    void changeSites(String name, @Nullable LocalClusterEditor local) throws IOException {
      if (local != null) {
        local.createSiteIfAbsent(name);
      }
      SiteMembershipAdmin admin = createAdmin();
      State state = admin.addSite(name).partitions().getFirst().state();
      printResult(admin.config().getSite(name), state);
    }
  }

  @Command(
      name = "remove",
      description =
          "Drains a site under load, removes it for good and revokes its certificates. With --directory, also stops its nodes and deletes their data.")
  static final class Remove extends SiteMembershipCommand {
    @Override
    void changeSites(String name, @Nullable LocalClusterEditor local) throws IOException {
      SiteMembershipAdmin admin = createAdmin();
      admin.removeSite(name);
      try {
        if (local != null) {
          local.deleteSite(name);
        }
      } finally {
        RemovedNodeRevoker.revokeCertificates(
            admin.config(), admin.config().getSite(name).listNodes(), getErrors());
      }
      printResult(admin.config().getSite(name), State.REMOVED);
    }
  }

  abstract void changeSites(String name, @Nullable LocalClusterEditor local) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try {
      changeSites(cluster.getRequiredSiteName(), cluster.attachLocalCluster().orElse(null));
    } catch (LinealException e) {
      throw new IOException(e.getMessage(), e);
    }
    return ExitCode.OK;
  }

  final SiteMembershipAdmin createAdmin() throws IOException {
    return new SiteMembershipAdmin(
        cluster.readConfig().orElseThrow(),
        cluster::connectToSite,
        waitTimeout,
        line -> getErrors().printf("%s%n", line).flush());
  }

  final PrintWriter getErrors() {
    return spec.commandLine().getErr();
  }

  final void printResult(SiteConfig site, State state) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      Json.print(output, new Result(site.name(), site.id(), state));
    } else {
      output.printf(Locale.ROOT, "%s (id = %d): %s%n", site.name(), site.id(), state).flush();
    }
  }
}
