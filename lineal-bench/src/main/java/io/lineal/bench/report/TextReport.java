package io.lineal.bench.report;

import io.lineal.bench.driver.NodeMemory;
import io.lineal.bench.generator.Counter;
import io.lineal.bench.generator.LatencyClass;
import io.lineal.bench.report.Report.Window;
import io.lineal.bench.verify.Audit;
import io.lineal.config.Units;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Formats a {@link Report} for a terminal. */
public final class TextReport {
  private static final double BYTES_PER_GIB = 1L << 30;
  private static final int MAX_LISTED_WINDOW_COUNT = 10;

  private final Report report;
  private final StringBuilder text = new StringBuilder();

  private TextReport(Report report) {
    this.report = report;
  }

  public static String format(Report report) {
    TextReport formatter = new TextReport(report);
    formatter.appendSummary();
    formatter.appendConditions();
    formatter.appendLatencies();
    formatter.appendCounts();
    formatter.appendResources();
    formatter.appendStorage();
    formatter.appendNodeMemory();
    formatter.appendChecks();
    formatter.appendVerdict();
    return formatter.text.toString();
  }

  private void appendSummary() {
    appendLine(
        "Workload %s: %,d records at %d sites, %,.0f operations/s offered for %d s",
        report.workload().name(),
        report.workload().recordCount(),
        report.workload().getSiteCount(),
        report.offeredOpsPerSecond(),
        report.workload().durationSeconds());
    Double perCore = report.goodOpsPerServerCore();
    if (perCore == null) {
      appendLine("%,.0f good operations/s", report.goodOpsPerSecond());
    } else {
      appendLine(
          "%,.0f good operations/s, %,.0f per server core", report.goodOpsPerSecond(), perCore);
    }
  }

  private void appendConditions() {
    if (!report.settingDifferences().isEmpty()) {
      appendLine("Unlike production: %s", String.join(", ", report.settingDifferences()));
    }
    Double stolenFraction = report.stolenCpuFraction();
    if (stolenFraction != null) {
      appendLine(
          "%.2f%% of CPU time stolen: %s",
          100 * stolenFraction, report.disturbed() ? "DISTURBED" : "undisturbed");
    }
  }

  private void appendLatencies() {
    appendLine(
        "%n%-13s %14s %8s %8s %8s %8s %10s",
        "Latency in ms", "count", "p50", "p99", "p99.9", "max", "p99 limit");
    report
        .latencyMs()
        .forEach(
            (name, latency) ->
                appendLine(
                    "%-13s %,14d %8.2f %8.2f %8.2f %8.2f %10.0f%s",
                    name,
                    latency.count(),
                    latency.p50(),
                    latency.p99(),
                    latency.p999(),
                    latency.max(),
                    latency.p99Limit(),
                    latency.excessOver().isEmpty() ? "" : "  beyond " + latency.excessOver()));
    for (LatencyClass writeClass : List.of(LatencyClass.AT_MASTER, LatencyClass.REMOTE_WRITE)) {
      String p99s =
          report.p99MsBySite().stream()
              .map(site -> String.format(Locale.ROOT, " %8.2f", site.get(writeClass.getKey())))
              .collect(Collectors.joining());
      if (!p99s.isEmpty()) {
        appendLine("%-28s%s", writeClass.getKey() + " p99 by site", p99s);
      }
    }
  }

  private void appendCounts() {
    appendLine(
        "%nReads      %,d records, %,d not found",
        report.getCount(Counter.RECORDS_READ), report.getCount(Counter.RECORDS_NOT_FOUND));
    appendLine(
        "Writes     %,d commits (%,d new keys, %,d moves), %,d failed conditions",
        report.getCount(Counter.COMMITS),
        report.getCount(Counter.NEW_KEYS),
        report.getCount(Counter.MOVES),
        report.getCount(Counter.FAILED_CONDITIONS));
    appendLine(
        "Errors     %,d%s; %d failovers",
        report.getCount(Counter.ERRORS),
        report.errorsByCause().isEmpty() ? "" : " " + report.errorsByCause(),
        report.failoverCount());
  }

  private void appendResources() {
    Resources resources = report.resources();
    if (resources == null) {
      appendLine("Cores      generator %.2f; servers not measured", report.generator().cores());
      return;
    }
    appendLine(
        "Cores      storage %.2f, queue %.2f; generator %.2f, WAN proxy %.2f",
        resources.storageCores(),
        resources.queueCores(),
        report.generator().cores(),
        resources.proxyCores());
    appendLine(
        "Memory     peak %.1f GiB, %,d bytes per stored record",
        resources.peakResidentBytes() / BYTES_PER_GIB, resources.ramBytesPerRecord());
    appendLine(
        "Disk       peak %.1f GiB, %,d bytes per stored record, %,d bytes written per write",
        resources.peakDiskBytes() / BYTES_PER_GIB,
        resources.diskBytesPerRecord(),
        resources.diskBytesPerWrite());
    appendLine("WAN        %,d bytes per write", resources.wanBytesPerWrite());
  }

  private void appendStorage() {
    StorageUse storage = report.storage();
    if (storage == null) {
      return;
    }
    Double deviceReads = storage.deviceReadsPerOperation();
    appendLine(
        "Disk reads %.3f per operation by the stores, for %.3f misses%s",
        storage.storeReadsPerOperation(),
        storage.missesPerOperation(),
        deviceReads == null
            ? ""
            : String.format(Locale.ROOT, "; %.3f at the block device", deviceReads));
    appendLine(
        "Stores     %.1f index bytes per record; disk space %.2f times the live bytes",
        storage.indexBytesPerRecord(), storage.diskBytesPerLiveByte());
  }

  private void appendNodeMemory() {
    Long capBytes = report.memory().capBytes();
    String cap =
        capBytes == null ? "no cap" : String.format(Locale.ROOT, "cap %,d", capBytes / Units.MIB);
    for (Map.Entry<String, NodeMemory> node : report.memory().nodes().entrySet()) {
      appendLine(
          "Node peak  %s: %,d MiB, of which page cache %,d; %s",
          node.getKey(),
          node.getValue().getTotalBytes() / Units.MIB,
          node.getValue().pageCacheBytes() / Units.MIB,
          cap);
    }
  }

  private void appendChecks() {
    Flatness flatness = report.flatness();
    if (flatness.judged()) {
      appendLine(
          "Flatness   lag %+.0f ms, memory %+.1f%%, disk %+.1f%% in the last third",
          flatness.lagIncreaseMs(), 100 * flatness.memoryGrowth(), 100 * flatness.diskGrowth());
    } else {
      appendLine("Flatness   not judged: it needs a run of %d s", Flatness.MIN_JUDGED_SECONDS);
    }
    appendWindows();
    Audit.Summary audit = report.audit();
    appendLine(
        "Checks     every answer; %,d keys at %d replicas; full histories of %,d keys (1 in %,d)",
        audit.keyCount(), audit.replicaCount(), audit.historyKeyCount(), audit.historyInterval());
    appendLine(
        "           %,d slots were read record by record, and the others by digests",
        audit.scannedSlotCount());
  }

  private void appendWindows() {
    List<Window> failedWindows =
        report.windows().stream().filter(window -> !window.failedLimits().isEmpty()).toList();
    appendLine(
        "Windows    %d of %d met every limit",
        report.windows().size() - failedWindows.size(), report.windows().size());
    for (Window window : failedWindows.stream().limit(MAX_LISTED_WINDOW_COUNT).toList()) {
      appendLine("  at %d s: %s", window.startSecond(), String.join("; ", window.failedLimits()));
    }
  }

  private void appendVerdict() {
    appendLine(
        "%n%s: %,d violations, %d failed limits",
        report.passed() ? "PASSED" : "FAILED",
        report.violationCount(),
        report.failedLimits().size());
    report.failedLimits().forEach(limit -> appendLine("  %s", limit));
    report
        .violations()
        .forEach(found -> appendLine("  %s %s: %s", found.kind(), found.key(), found.detail()));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void appendLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append(System.lineSeparator());
  }
}
