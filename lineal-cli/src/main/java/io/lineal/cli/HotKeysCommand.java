package io.lineal.cli;

import io.lineal.status.HotKeyReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;

@Command(
    name = "hot-keys",
    description = "Show the most requested keys of the last minute at each storage node of a site.")
final class HotKeysCommand extends DiagnosisCommand<HotKeyReport> {
  HotKeysCommand() {
    super(HotKeyReport.class);
  }

  @Override
  List<String> createCommandWords() {
    return List.of("list-hot-keys", Integer.toString(limit));
  }

  @Override
  List<String> formatReport(String nodeName, HotKeyReport report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%s: %,.0f requests/s over %.0f s%s",
            nodeName,
            report.requestsPerSecond(),
            report.windowSeconds(),
            report.keys().isEmpty() ? ", no hot key" : ""));
    for (HotKeyReport.HotKey key : report.keys()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "  %,10.1f reads/s  %,9.1f writes/s  %s",
              key.readsPerSecond(),
              key.writesPerSecond(),
              formatKey(key.keyText())));
    }
    return lines;
  }
}
