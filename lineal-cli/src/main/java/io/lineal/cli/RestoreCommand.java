package io.lineal.cli;

import io.lineal.backup.KeyRestore;
import io.lineal.backup.KeySelection;
import io.lineal.backup.Restore;
import io.lineal.backup.RestorePoint;
import io.lineal.client.LinealClient;
import io.lineal.encryption.Keyring;
import io.lineal.protocol.Key;
import io.lineal.server.process.JvmOptions;
import io.lineal.verify.AliasVerifier;
import io.lineal.verify.Throttle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Restore a backup into an empty cluster that was created with a higher restore.generation, or some keys into a running one.")
final class RestoreCommand extends ClientCommand implements JvmOptionsProvider {
  @Parameters(paramLabel = "BACKUP", description = "The backup's directory.")
  private Path backupDirectory;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description =
          "Omit the writes after this time, such as 2027-01-08T12:30:00Z. Default: restore all.")
  private @Nullable Instant time;

  @Option(
      names = "--increment",
      paramLabel = "NUMBER",
      description = "Restore to the end of this increment, or to a --time within it.")
  private @Nullable Integer incrementNumber;

  @Option(
      names = "--run",
      paramLabel = "NAME",
      description = "Like --increment, for a divided backup: the name of one of its runs.")
  private @Nullable String run;

  @Option(
      names = "--resume",
      description = "Continue a restore that was interrupted or kept closed.")
  private boolean resume;

  @Option(
      names = "--keep-closed",
      description = "Do not open the cluster, so that --resume can apply later increments.")
  private boolean keepClosed;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Run as part I of N, each on its own machine, with the same other options.")
  private @Nullable String part;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Restore only this record, into a running cluster, as a new version.")
  private @Nullable String key;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Like --key, for every record whose key starts with this text.")
  private @Nullable String prefix;

  @Option(
      names = "--temp-directory",
      paramLabel = "D",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Needs room for eight uncompressed partitions. Default: ${DEFAULT-VALUE}.")
  private Path temporaryDirectory;

  @Mixin private MasterKeyOption masterKeys;

  @Override
  public List<String> getJvmOptions() {
    return JvmOptions.forTransfer();
  }

  @Override
  int runWith(LinealClient client) throws IOException, InterruptedException {
    PartNumber number = PartNumber.parse(part);
    KeySelection selection = parseSelection();
    RestorePoint point =
        RestorePoint.select(backupDirectory, time, incrementNumber, run)
            .withKeyring(Keyring.createLazy(masterKeys.getSource(cluster)));
    int exitCode =
        selection == null
            ? restoreCluster(client, point, number)
            : restoreKeys(client, point, selection);
    if (!point.getMissingSites().isEmpty()) {
      printMessage(
          "lineal: the backup lacks the last writes of "
              + String.join(", ", point.getMissingSites())
              + ", which it could not reach in time");
    }
    return exitCode;
  }

  private @Nullable KeySelection parseSelection() {
    String text = key != null ? key : prefix;
    if (text == null) {
      return null;
    }
    if ((key != null && prefix != null) || resume || keepClosed || part != null) {
      throw new IllegalArgumentException(
          "--key and --prefix exclude each other, --resume, --keep-closed and --part");
    }
    return new KeySelection(Key.of(text), prefix != null);
  }

  private int restoreKeys(LinealClient client, RestorePoint point, KeySelection selection)
      throws IOException {
    KeyRestore.Result result =
        new KeyRestore(
                client,
                conflict ->
                    printMessage(
                        "lineal: a client has just written "
                            + escapeText(conflict.toString())
                            + "; repeat the command to replace that write too"),
                rejected ->
                    printMessage(
                        "lineal: "
                            + escapeText(rejected.toString())
                            + " is not restored, because another record has one of its aliases"))
            .restoreKeys(point, selection, temporaryDirectory);
    printResult(
        result,
        List.of(
            String.format(
                Locale.ROOT,
                "%,d records restored to %s; %,d were unchanged, %,d have expired, and %,d were written meanwhile",
                result.restoredCount(),
                result.point(),
                result.unchangedCount(),
                result.expiredCount(),
                result.conflictCount())));
    return result.conflictCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private int restoreCluster(LinealClient client, RestorePoint point, PartNumber number)
      throws IOException, InterruptedException {
    Restore restore =
        new Restore(
            client,
            point,
            count -> printProgress(() -> String.format(Locale.ROOT, "%,d restored", count)),
            description -> printProgress(() -> description));
    Restore.Result result =
        number.index() == 0
            ? restore.restoreRecords(temporaryDirectory, resume, keepClosed, number.count())
            : restore.restorePart(temporaryDirectory, number.index(), number.count());
    printResult(
        result,
        List.of(
            String.format(
                Locale.ROOT,
                "%,d records and %,d tombstones restored to %s, in generation %d",
                result.recordCount(),
                result.tombstoneCount(),
                result.point(),
                result.generation())));
    if (keepClosed) {
      printMessage("Run restore --resume without --keep-closed to open the cluster");
    }
    return keepClosed || number.index() > 0 ? ExitCode.OK : repairAliases(client);
  }

  /** I8: a backup can have a record of its last moments, and lack the entry of that one's alias. */
  private int repairAliases(LinealClient client) throws InterruptedException {
    AliasVerifier.Report report =
        new AliasVerifier(client, Throttle.createUnlimited(), /* repairs= */ true).verifyAliases();
    VerifyReport.formatAliases(report).forEach(this::printMessage);
    if (report.failure() == null) {
      return ExitCode.OK;
    }
    printMessage("lineal: the cluster is restored and open; run verify --repair for its aliases");
    return ExitCode.SOFTWARE;
  }
}
