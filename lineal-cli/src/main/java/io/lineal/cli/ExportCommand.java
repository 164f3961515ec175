package io.lineal.cli;

import io.lineal.client.LinealClient;
import io.lineal.transfer.BulkExporter;
import io.lineal.transfer.CsvFormatter;
import io.lineal.transfer.JsonLinesFormatter;
import io.lineal.transfer.RowFormatter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Write all records of a site as JSON Lines or CSV.")
final class ExportCommand extends TransferCommand {
  record Report(long exportedCount) {}

  @Option(
      names = "--fields",
      paramLabel = "NAME[,NAME...]",
      description = "For CSV: the fields to write, one column each. " + NameLists.DESCRIPTION)
  private List<String> fieldNames = new ArrayList<>();

  @Option(names = "--resume", description = "Continue an interrupted export to FILE.")
  private boolean resume;

  @Option(names = "--overwrite", description = "Replace FILE if it exists.")
  private boolean overwrite;

  @Option(
      names = "--partial",
      description =
          "Export although the identity has excluded fields or keys, which the output lacks.")
  private boolean partial;

  @Override
  int runWith(LinealClient client) throws IOException {
    BulkExporter exporter =
        new BulkExporter(client, createFormatter(client), partial, this::reportProgress);
    if (isStandardStream()) {
      if (resume || json) {
        throw new IllegalArgumentException("--resume and --json need a FILE other than -");
      }
      // Unlike System.out, this stream reports a full disk or a closed pipe.
      printMessage(formatCount(exporter.exportToStream(new FileOutputStream(FileDescriptor.out))));
      return ExitCode.OK;
    }
    Path file = Path.of(fileName);
    if (Files.exists(file) && !(overwrite && Files.isRegularFile(file))) {
      throw new IOException(file + " exists; --overwrite replaces a regular file");
    }
    long recordCount = exporter.exportToFile(file, resume);
    printResult(new Report(recordCount), List.of(formatCount(recordCount)));
    return ExitCode.OK;
  }

  private RowFormatter createFormatter(LinealClient client) {
    boolean jsonLines = getFormat() == Format.JSONL;
    if (jsonLines != fieldNames.isEmpty()) {
      throw new IllegalArgumentException(
          "--fields is required for CSV, and cannot be used with JSON Lines");
    }
    return jsonLines
        ? new JsonLinesFormatter()
        : new CsvFormatter(
            NameLists.splitLists(fieldNames), getDelimiter(), client.hasUsedAliases());
  }

  private void reportProgress(BulkExporter.Progress progress) {
    printProgress(
        () ->
            String.format(
                Locale.ROOT,
                "%s (%.0f%%)",
                formatCount(progress.recordCount()),
                100 * progress.fraction()));
  }

  private static String formatCount(long recordCount) {
    return String.format(Locale.ROOT, "%,d exported", recordCount);
  }
}
