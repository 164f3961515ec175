package io.lineal.cli;

import io.lineal.admin.Json;
import io.lineal.admin.SiteConnections;
import io.lineal.admin.SiteConnections.Members;
import io.lineal.client.Admin;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.config.SiteConfig;
import io.lineal.protocol.Status;
import io.lineal.verify.AliasVerifier;
import io.lineal.verify.PartitionReport;
import io.lineal.verify.Repairer;
import io.lineal.verify.Throttle;
import io.lineal.verify.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description = {
      "Compares the replicas of all sites while they serve, and names the keys that differ.",
      "The exit code is 1 if a key differs by more than lag, a record has lost an alias, or a replica cannot be compared."
    })
final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterSelector cluster;

  @Option(
      names = "--rate",
      paramLabel = "R",
      defaultValue = "20000",
      description = "Keys per second, over all partitions. Default: ${DEFAULT-VALUE}.")
  private int rate;

  @Option(
      names = "--repair",
      description =
          "Rebuilds each replica that differs from the majority, and compares again. Restores lost aliases.")
  private boolean repair;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "Repeats until it is stopped, with this pause between passes.")
  private @Nullable Duration interval;

  @Option(
      names = "--metrics-file",
      paramLabel = "FILE",
      description = "Keeps each partition's latest result there, in Prometheus text format.")
  private @Nullable Path metricsFile;

  @Option(names = "--json", description = "Prints each pass's report as JSON.")
  private boolean json;

  private @Nullable VerifyMetrics metrics;

  /** Set by the first refused result of a pass. */
  private final AtomicBoolean lacksAdminRight = new AtomicBoolean();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate < 1) {
      throw new ParameterException(
          spec.commandLine(),
          String.format(Locale.ROOT, "--rate is %d; expected at least 1", rate));
    }
    if (metricsFile != null
        && !Files.isWritable(metricsFile.toAbsolutePath().resolveSibling("."))) {
      throw new ParameterException(
          spec.commandLine(),
          "--metrics-file is %s; expected a file in a writable directory".formatted(metricsFile));
    }
    List<SiteConfig> sites = cluster.readAllSites();
    metrics = metricsFile == null ? null : new VerifyMetrics(metricsFile);
    while (true) {
      VerifyReport report = runPass(sites);
      printReport(report);
      if (interval == null) {
        return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
      }
      Thread.sleep(interval);
      sites = cluster.readAllSites();
    }
  }

  /** Connects anew, so that a site that was unreachable takes part again. */
  private VerifyReport runPass(List<SiteConfig> sites) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    lacksAdminRight.set(false);
    List<LinealClient> clients = new ArrayList<>();
    Map<String, String> unreachableSites = new LinkedHashMap<>();
    try (SiteConnections connections = new SiteConnections(cluster::connectToSite)) {
      Members members = connections.fetchMembers(sites);
      for (int id : members.active()) {
        if (sites.stream().noneMatch(site -> site.id() == id)) {
          unreachableSites.put("#" + id, "the configuration lacks it");
        }
      }
      for (SiteConfig site : sites) {
        try {
          if (!members.former().contains(site.id())) {
            clients.add(connections.getClient(site));
          }
        } catch (RefusedException e) {
          unreachableSites.put(site.name(), String.valueOf(e.getMessage()));
        }
      }
      List<PartitionReport> reports =
          clients.isEmpty()
              ? List.of()
              : verifySites(
                  clients, report -> recordReport(report, clients, unreachableSites.size()));
      AliasVerifier.Report aliases =
          clients.isEmpty()
              ? AliasVerifier.Report.EMPTY
              : new AliasVerifier(clients.getFirst(), new Throttle(rate), repair).verifyAliases();
      return VerifyReport.create(
          reports, unreachableSites, aliases, (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private List<PartitionReport> verifySites(
      List<LinealClient> clients, Consumer<PartitionReport> listener) throws InterruptedException {
    Verifier verifier =
        new Verifier(clients.stream().map(LinealClient::getAdmin).toList(), new Throttle(rate));
    List<PartitionReport> reports = new ArrayList<>(verifier.verifyAll(listener));
    Repairer repairer = new Repairer(verifier, this::printProgress);
    for (PartitionReport report : List.copyOf(reports)) {
      if (repair && report.differingKeyCount() > 0) {
        VerifyReport.formatDifferences(report).forEach(this::printProgress);
        PartitionReport repaired = repairer.repairPartition(report);
        listener.accept(repaired);
        reports.set(report.partition(), repaired);
      }
    }
    return reports;
  }

  private void recordReport(
      PartitionReport report, List<LinealClient> clients, int unreachableSiteCount) {
    printProgress(
        String.format(
            Locale.ROOT,
            "Partition %d: %,d of %,d keys differ among %d replicas",
            report.partition(),
            report.differingKeyCount(),
            report.keyCount(),
            report.replicaCount()));
    if (metrics != null) {
      metrics.addReport(report, unreachableSiteCount);
    }
    if (!lacksAdminRight.get()) {
      sendToNodes(report, clients, report.unavailable().size() + unreachableSiteCount == 0);
    }
  }

  /** The status page takes the newest result that any node has, so a node may miss one. */
  private void sendToNodes(PartitionReport report, List<LinealClient> clients, boolean complete) {
    List<String> words =
        List.of(
            "report-verification",
            Integer.toString(report.partition()),
            Long.toString(report.differingKeyCount()),
            Boolean.toString(complete),
            Boolean.toString(interval != null || metricsFile != null));
    List<CompletableFuture<Status>> deliveries = new ArrayList<>();
    for (LinealClient client : clients) {
      Admin admin = client.getAdmin();
      for (int node : admin.getReplicas(report.partition())) {
        deliveries.add(
            admin.runCommandAsync(node, words).handle((_, failure) -> toStatus(failure)));
      }
    }
    List<Status> statuses = deliveries.stream().map(CompletableFuture::join).toList();
    if (statuses.contains(Status.OK)) {
      return;
    }
    if (!statuses.contains(Status.FORBIDDEN)) {
      printProgress(
          "No node took the result of partition " + report.partition() + " for the status page");
    } else if (!lacksAdminRight.getAndSet(true)) {
      printProgress(
          "The status page will not show these results, because that needs the admin right");
    }
  }

  private static Status toStatus(@Nullable Throwable failure) {
    return switch (failure instanceof CompletionException ? failure.getCause() : failure) {
      case null -> Status.OK;
      case RefusedException refusal -> refusal.getStatus();
      default -> Status.UNREACHABLE;
    };
  }

  private void printReport(VerifyReport report) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      Json.print(output, report);
    } else {
      report.formatLines().forEach(output::println);
      output.flush();
    }
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}
