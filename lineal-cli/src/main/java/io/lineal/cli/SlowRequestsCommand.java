package io.lineal.cli;

import static java.util.stream.Collectors.joining;

import io.lineal.status.SlowRequestReport;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "slow-requests",
    description =
        "Show recent slow requests, and what they waited for, at each storage node of a site.")
final class SlowRequestsCommand extends DiagnosisCommand<SlowRequestReport> {
  @Option(
      names = "--min-duration",
      paramLabel = "DURATION",
      defaultValue = "20ms",
      description = "Omits faster requests. Nodes keep none under the default of ${DEFAULT-VALUE}.")
  private Duration minDuration;

  SlowRequestsCommand() {
    super(SlowRequestReport.class);
  }

  @Override
  List<String> createCommandWords() {
    return List.of(
        "list-slow-requests", Integer.toString(limit), Long.toString(minDuration.toMillis()));
  }

  @Override
  List<String> formatReport(String nodeName, SlowRequestReport report) {
    List<String> lines = new ArrayList<>();
    lines.add(nodeName + (report.requests().isEmpty() ? ": no slow request" : ":"));
    report.requests().forEach(request -> lines.add(formatRequest(request)));
    return lines;
  }

  private static String formatRequest(SlowRequestReport.Entry request) {
    String waits =
        request.waitMillis().entrySet().stream()
            .map(wait -> String.format(Locale.ROOT, "%s %.1f", wait.getKey(), wait.getValue()))
            .collect(joining(", "));
    return String.format(
        Locale.ROOT,
        "  %-24s %7.1f ms (%s)  %s%s%s%s  %s  %s",
        Instant.ofEpochMilli(request.timeMillis()),
        request.totalMillis(),
        waits,
        request.operation(),
        request.identity() == null ? "" : " by " + request.identity(),
        request.forwardedFrom() == null ? "" : " from " + request.forwardedFrom(),
        request.forwardedTo() == null ? "" : " to " + request.forwardedTo(),
        request.status(),
        formatKey(request.keyText()));
  }
}
