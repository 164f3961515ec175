package io.lineal.cli;

import com.google.common.util.concurrent.RateLimiter;
import io.lineal.admin.SiteAdmin;
import io.lineal.client.LinealClient;
import io.lineal.config.Units;
import io.lineal.core.format.LoadPart;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.SiteNames;
import io.lineal.protocol.WriteRequest;
import io.lineal.transfer.AliasColumnReader;
import io.lineal.transfer.BulkImporter;
import io.lineal.transfer.CsvDialect;
import io.lineal.transfer.CsvReader;
import io.lineal.transfer.FileLoad;
import io.lineal.transfer.JsonLinesReader;
import io.lineal.transfer.Row;
import io.lineal.transfer.RowReader;
import io.lineal.transfer.load.BulkLoad;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    defaultValueProvider = ImportCommand.Defaults.class,
    description =
        "Insert records from JSON, JSON Lines, CSV or TSV. Keys that exist or were deleted are skipped.")
final class ImportCommand extends TransferCommand implements BulkImporter.Listener {
  /** A full window can wait for seconds at a cold cluster, and a retry would add to its load. */
  static final class Defaults implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option && option.longestName().equals("--timeout")
          ? Units.formatDuration(Limits.MAX_TIMEOUT)
          : null;
    }
  }

  @Option(
      names = "--key-column",
      paramLabel = "NAME",
      defaultValue = Row.KEY,
      description = "The column or property that holds the key. Default: ${DEFAULT-VALUE}.")
  private String keyColumn;

  @Option(
      names = "--alias-column",
      paramLabel = "NAME[=PREFIX]",
      description =
          "Give each row the alias of PREFIX and its value in this column. Default PREFIX: NAME and a colon. Repeatable.")
  private List<String> aliasColumns = new ArrayList<>();

  @Option(
      names = "--quotes",
      paramLabel = "MODE",
      defaultValue = "auto",
      description =
          "In CSV and TSV: whether quotes enclose cells (enclose) or are part of the values (literal). Default: enclose, unless that is ambiguous.")
  private CsvDialect.Quotes quotes;

  @Option(
      names = "--master-site",
      paramLabel = "SITE",
      description = "The home site of rows without master_site. Default: the site connected to.")
  private @Nullable String masterSite;

  @Option(
      names = "--start-line",
      paramLabel = "LINE",
      defaultValue = "1",
      description = "Resume: ignore the rows before this line.")
  private long startLine;

  @Option(
      names = "--max-invalid-rows",
      paramLabel = "COUNT",
      defaultValue = "100",
      description = "Stop once more rows than this are invalid. Default: ${DEFAULT-VALUE}.")
  private long maxRejectedCount;

  @Option(
      names = "--overwrite",
      description =
          "Also replace the records of an earlier import that no client has written since.")
  private boolean overwrite;

  @Option(
      names = "--bulk",
      description =
          "Close a cluster that was never written, load it without its logs, and open it. Repeat the command to resume.")
  private boolean bulk;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "With --bulk: this file is part I of N, which are all loaded at the same time.")
  private @Nullable String part;

  @Option(
      names = "--rate",
      paramLabel = "ROWS",
      description = "Send at most this many rows a second. Default: as many as the cluster takes.")
  private @Nullable Double rowsPerSecond;

  private @Nullable RateLimiter rateLimiter;
  private @Nullable ImportReceipt receipt;
  private Duration tombstoneRetention = Duration.ZERO;
  private boolean hasReceipt;
  private boolean skipsRemainingRows;

  @Override
  int runWith(LinealClient client) throws IOException, InterruptedException {
    checkOptions();
    rateLimiter = rowsPerSecond == null ? null : RateLimiter.create(rowsPerSecond);
    SiteAdmin admin = new SiteAdmin(client, Limits.MAX_TIMEOUT, _ -> {});
    List<Integer> unavailableSites =
        Stream.concat(
                admin.awaitSettledReport().formerSiteIds().stream(),
                admin.fetchDrainedSites().stream())
            .toList();
    int defaultSite = selectDefaultSite(client, unavailableSites);
    BulkImporter.Settings settings =
        new BulkImporter.Settings(
            defaultSite, startLine, maxRejectedCount, overwrite, unavailableSites);
    if (bulk) {
      return loadFile(client, settings);
    }
    receipt =
        isStandardStream()
            ? null
            : ImportReceipt.read(Path.of(fileName), keyColumn, client.awaitClusterId());
    if (receipt != null) {
      tombstoneRetention = admin.fetchTombstoneRetention();
      if (receipt.isLateRepeat(tombstoneRetention)) {
        return skipLateRepeat(receipt);
      }
    }
    BulkImporter importer = new BulkImporter(client, settings, this);
    boolean complete;
    try (InputStream input =
        isStandardStream() ? System.in : Files.newInputStream(Path.of(fileName))) {
      complete = importInput(importer, input);
    }
    BulkImporter.Progress progress = importer.getProgress();
    printResult(progress, List.of(complete ? formatCounts(progress) : formatProgress(progress)));
    if (!complete || progress.rejectedCount() > 0) {
      return ExitCode.SOFTWARE;
    }
    if (receipt != null && hasReceipt && startLine <= 1) {
      receipt.setRowCount(progress.importedCount() + progress.skippedCount());
      var _ = writeReceipt(receipt);
    }
    return ExitCode.OK;
  }

  private void checkOptions() {
    if (rowsPerSecond != null && !(rowsPerSecond > 0)) {
      throw new IllegalArgumentException("--rate is " + rowsPerSecond + "; expected more than 0");
    }
    if (part != null && !bulk) {
      throw new IllegalArgumentException("--part needs --bulk");
    }
    if (bulk && !aliasColumns.isEmpty()) {
      throw new IllegalArgumentException(
          "--bulk excludes --alias-column, because it cannot check that aliases are unique");
    }
    if (bulk && (overwrite || startLine != 1)) {
      throw new IllegalArgumentException(
          "--bulk excludes --overwrite and --start-line; to resume, repeat the same command");
    }
  }

  private int loadFile(LinealClient client, BulkImporter.Settings settings)
      throws IOException, InterruptedException {
    PartNumber number = PartNumber.parse(part);
    Path file = Path.of(fileName);
    BasicFileAttributes attributes =
        isStandardStream() ? null : Files.readAttributes(file, BasicFileAttributes.class);
    ImportReceipt fileReceipt =
        attributes == null ? null : ImportReceipt.read(file, keyColumn, client.awaitClusterId());
    if (attributes == null || fileReceipt == null) {
      throw new IllegalArgumentException("--bulk needs a regular file, which it may read again");
    }
    String input =
        Arrays.asList(
                fileReceipt.getSha256(),
                keyColumn.toLowerCase(Locale.ROOT),
                getFormat(),
                delimiter,
                quotes,
                settings.defaultMasterSite(),
                client.getSiteNames())
            .toString();
    LoadPart loadPart =
        new LoadPart(
            number.index(),
            number.count(),
            BulkLoad.computeId("import"),
            BulkLoad.computeId(input));
    FileLoad load =
        new FileLoad(client, file, attributes, this::createReader, loadPart, settings, this);
    load.loadRows();
    BulkImporter.Progress progress = load.getProgress();
    if (!load.hasCountedAllRows()) {
      printMessage(fileName + ": the counts omit the rows that an earlier run has loaded");
    } else if (progress.rejectedCount() == 0) {
      fileReceipt.setRowCount(progress.importedCount() + progress.skippedCount());
    }
    var _ = writeReceipt(fileReceipt);
    printResult(progress, List.of(formatCounts(progress)));
    return progress.rejectedCount() > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  /** After a complete import, each key exists or was deleted, so a repeat has nothing to insert. */
  private boolean mayHaveRowsToWrite(ImportReceipt receipt) {
    return overwrite || receipt.getRowCount().isEmpty();
  }

  private int skipLateRepeat(ImportReceipt receipt) throws IOException {
    if (mayHaveRowsToWrite(receipt)) {
      throw new IOException(fileName + " is not imported again: " + receipt.describeAge());
    }
    printMessage(fileName + ": all rows are skipped: " + receipt.describeAge());
    BulkImporter.Progress progress =
        new BulkImporter.Progress(0, receipt.getRowCount().getAsLong(), 0, startLine);
    printResult(progress, List.of(formatCounts(progress)));
    return ExitCode.OK;
  }

  /** A file in a read-only directory must still be importable. */
  private boolean writeReceipt(ImportReceipt receipt) {
    try {
      receipt.write();
      return true;
    } catch (IOException e) {
      printMessage(
          "%s: warning: no receipt can be written (%s), so do not import this file again after storage.tombstone_retention"
              .formatted(fileName, e));
      return false;
    }
  }

  @Override
  public void onRejectedRow(long lineNumber, String cause) {
    printMessage(fileName + ": line " + lineNumber + ": " + escapeText(cause));
  }

  @Override
  public void onSkippedRow(long lineNumber, Key key, String description) {
    String keyText = escapeText(new String(key.getBytes(), StandardCharsets.UTF_8));
    printMessage(fileName + ": line " + lineNumber + ": key \"" + keyText + "\": " + description);
  }

  @Override
  public void onWait(String description) {
    printProgress(() -> description);
  }

  @Override
  public void beforeRowSent() {
    if (rateLimiter != null) {
      var _ = rateLimiter.acquire();
    }
  }

  @Override
  public void onWarning(long lineNumber, String message) {
    printMessage(fileName + ": line " + lineNumber + ": warning: " + escapeText(message));
  }

  @Override
  public void onProgress(BulkImporter.Progress progress) {
    printProgress(() -> bulk ? formatCounts(progress) : formatProgress(progress));
  }

  /** A repeat that starts within the retention can outlast it. */
  @Override
  public boolean permitsWrite() throws IOException {
    if (!skipsRemainingRows && receipt != null && receipt.isLateRepeat(tombstoneRetention)) {
      if (mayHaveRowsToWrite(receipt)) {
        throw new IOException("the remaining rows are not imported: " + receipt.describeAge());
      }
      printMessage(fileName + ": the remaining rows are skipped: " + receipt.describeAge());
      skipsRemainingRows = true;
    }
    return !skipsRemainingRows;
  }

  /** A drained site takes no records, so the cluster chooses their master as for any insert. */
  private int selectDefaultSite(LinealClient client, List<Integer> unavailableSites) {
    int site =
        masterSite == null
            ? client.getSite()
            : SiteNames.findSite(client.getSiteNames(), masterSite);
    return unavailableSites.contains(site) ? WriteRequest.AUTOMATIC_MASTER : site;
  }

  private boolean importInput(BulkImporter importer, InputStream input) {
    try {
      RowReader reader = createReader(input);
      hasReceipt = receipt != null && writeReceipt(receipt);
      importer.importRows(reader);
      return true;
    } catch (IOException e) {
      printMessage("lineal: " + fileName + ": " + escapeText(String.valueOf(e.getMessage())));
      return false;
    }
  }

  private RowReader createReader(InputStream input) throws IOException {
    RowReader reader = openFormat(input);
    return aliasColumns.isEmpty()
        ? reader
        : new AliasColumnReader(
            reader, aliasColumns.stream().map(AliasColumnReader.Column::parse).toList());
  }

  private RowReader openFormat(InputStream input) throws IOException {
    if (getFormat() == Format.JSONL) {
      return JsonLinesReader.open(input, keyColumn);
    }
    return CsvReader.open(
        input,
        keyColumn,
        getFormat() == Format.CSV ? delimiter : Character.valueOf(getDelimiter()),
        quotes);
  }

  private static String formatProgress(BulkImporter.Progress progress) {
    return formatCounts(progress) + "; resumable with --start-line " + progress.resumeLine();
  }

  private static String formatCounts(BulkImporter.Progress progress) {
    return String.format(
        Locale.ROOT,
        "%,d imported, %,d skipped as existing, %,d invalid",
        progress.importedCount(),
        progress.skippedCount(),
        progress.rejectedCount());
  }
}
