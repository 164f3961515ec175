package io.lineal.peers;

import io.lineal.admin.Json;
import io.lineal.bench.Benchmark;
import io.lineal.bench.driver.Driver;
import io.lineal.bench.report.Report;
import io.lineal.bench.report.TextReport;
import io.lineal.bench.workload.Workload;
import io.lineal.cli.Lineal;
import io.lineal.cluster.ClusterOptions;
import io.lineal.peers.mongodb.MongoPeer;
import io.lineal.peers.resp.KvrocksServer;
import io.lineal.peers.resp.RecordLayout;
import io.lineal.peers.resp.RespPeer;
import io.lineal.peers.resp.ValkeyServer;
import io.lineal.tools.WorkloadOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command behind {@code lineal-peers/run}. */
@Command(
    name = "lineal-peers/run",
    sortOptions = false,
    description = {
      "Starts another store at the workload's sites, runs the benchmark of 'lineal bench' on it,"
          + " and removes it.",
      "valkey-server, kvrocks or mongod must be in PATH. The exit code is 1 if a limit or a check fails."
    })
public final class PeersCommand implements Callable<Integer> {
  enum Store {
    VALKEY,
    KVROCKS,
    MONGODB
  }

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "STORE", description = "valkey, kvrocks or mongodb.")
  private Store store;

  @Parameters(
      index = "1..*",
      paramLabel = "ARGUMENT",
      description = "After '--': further arguments of every Valkey or Kvrocks server.")
  private List<String> serverArguments = new ArrayList<>();

  @Option(
      names = "--layout",
      paramLabel = "LAYOUT",
      defaultValue = "string",
      description = "How Valkey and Kvrocks store a record: string or hash. Default: string.")
  private RecordLayout recordLayout;

  @Option(
      names = "--rate",
      paramLabel = "R",
      split = ",",
      required = true,
      description = "Operations per second. Each rate is one run on the same servers.")
  private List<Integer> rates;

  @Mixin private WorkloadOptions workloadOptions;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      defaultValue = "9000",
      description = "The first of at most 500 ports. Default: 9000.")
  private int basePort;

  @Option(names = "--json", description = "Prints each report as JSON.")
  private boolean json;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help message and exits.")
  @SuppressWarnings("UnusedVariable") // Picocli reads it.
  private boolean help;

  public static void main(String[] arguments) throws IOException {
    System.exit(Lineal.runCommand(new PeersCommand(), arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rates.stream().anyMatch(rate -> rate < 1)) {
      throw new ParameterException(
          spec.commandLine(), "--rate is %s; expected 1 or more".formatted(rates));
    }
    if (store == Store.MONGODB && !serverArguments.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "mongodb takes no server arguments, but got " + serverArguments);
    }
    Workload workload = workloadOptions.readWorkload();
    Peer peer =
        switch (store) {
          case VALKEY -> new RespPeer(workload, new ValkeyServer(), recordLayout, serverArguments);
          case KVROCKS ->
              new RespPeer(workload, new KvrocksServer(), recordLayout, serverArguments);
          case MONGODB -> new MongoPeer();
        };
    ClusterOptions layout =
        ClusterOptions.forTemporaryDirectory()
            .withSiteCount(workload.getSiteCount())
            .withStorageNodeCount(peer.getPartitionCount() + (peer.hasStandbys() ? 1 : 0))
            .withBasePort(basePort);
    try (Deployment deployment = new Deployment(layout, peer.hasStandbys());
        Driver driver = new PeerDriver(peer, deployment)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> closeOnSignal(deployment)));
      peer.startServers(deployment);
      Benchmark benchmark = new Benchmark(driver, workload, 0, spec.commandLine().getErr());
      boolean passed = true;
      for (int rate : rates) {
        Report report = benchmark.run(rate);
        printReport(report);
        passed &= report.passed();
      }
      return passed ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private void printReport(Report report) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      Json.print(output, report);
    } else {
      output.print(TextReport.format(report));
      output.flush();
    }
  }

  private static void closeOnSignal(Deployment deployment) {
    try {
      deployment.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
