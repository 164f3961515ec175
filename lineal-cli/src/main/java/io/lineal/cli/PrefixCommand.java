package io.lineal.cli;

import io.lineal.admin.PrefixAdmin;
import io.lineal.admin.PrefixAdmin.PrefixReport;
import io.lineal.client.LinealClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "prefix",
    description = "Names the site that creates the keys with a given prefix.",
    subcommands = {
      PrefixCommand.ListPrefixes.class,
      PrefixCommand.SetPrefix.class,
      PrefixCommand.RemovePrefix.class
    })
final class PrefixCommand {
  private PrefixCommand() {}

  /** A command that ends by printing all prefixes. */
  abstract static class Subcommand extends ClientCommand {
    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        defaultValue = "1m",
        description = "How long to wait for all partitions. Default: ${DEFAULT-VALUE}.")
    private Duration waitTimeout;

    final PrefixAdmin createAdmin(LinealClient client) {
      return new PrefixAdmin(client, waitTimeout);
    }

    final int printPrefixes(LinealClient client) throws IOException {
      List<PrefixReport> reports = createAdmin(client).listPrefixes();
      printResult(
          Map.of("prefixes", reports),
          reports.isEmpty()
              ? List.of("no prefix is set")
              : reports.stream().map(PrefixCommand::formatReport).toList());
      return ExitCode.OK;
    }
  }

  @Command(name = "list", description = "Shows each prefix and its insert site.")
  static final class ListPrefixes extends Subcommand {
    @Override
    int runWith(LinealClient client) throws IOException {
      return printPrefixes(client);
    }
  }

  @Command(name = "set", description = "Hands the inserts under a prefix over to a site.")
  static final class SetPrefix extends Subcommand {
    @Parameters(
        paramLabel = "PREFIX",
        description = "The first bytes of the keys, such as session:eu:.")
    private String prefix;

    @Option(
        names = "--insert-site",
        paramLabel = "NAME",
        required = true,
        description = "The site that creates these keys.")
    private String insertSite;

    @Override
    int runWith(LinealClient client) throws IOException {
      createAdmin(client).setPrefix(prefix, insertSite);
      return printPrefixes(client);
    }
  }

  @Command(
      name = "remove",
      description =
          "Returns a prefix's inserts to the next shorter prefix, or to the default sites.")
  static final class RemovePrefix extends Subcommand {
    @Parameters(paramLabel = "PREFIX", description = "The prefix, as it was set.")
    private String prefix;

    @Override
    int runWith(LinealClient client) throws IOException {
      if (!createAdmin(client).removePrefix(prefix)) {
        printMessage("the prefix \"" + escapeText(prefix) + "\" was not set");
      }
      return printPrefixes(client);
    }
  }

  private static String formatReport(PrefixReport report) {
    boolean isAway =
        !report.homeSites().isEmpty() && !report.homeSites().equals(report.insertSites());
    return "\"%s\"  inserts at %s%s%s"
        .formatted(
            ClientCommand.escapeText(report.prefix()),
            String.join(", ", report.insertSites()),
            isAway ? "; set to " + String.join(", ", report.homeSites()) : "",
            report.ready() ? "" : "; a change is unfinished, or its site is unreachable");
  }
}
