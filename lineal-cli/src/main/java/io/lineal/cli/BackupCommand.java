package io.lineal.cli;

import io.lineal.backup.Backup;
import io.lineal.backup.BackupPart;
import io.lineal.backup.IncrementManifest;
import io.lineal.client.LinealClient;
import io.lineal.encryption.Keyring;
import io.lineal.encryption.MasterKey;
import io.lineal.server.process.JvmOptions;
import io.lineal.transfer.load.RestoreAdmin;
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
    name = "backup",
    description =
        "Back up a running cluster: in full to a new directory, or incrementally to one that has a backup.")
final class BackupCommand extends ClientCommand implements JvmOptionsProvider {
  /** The times are null if the increment can be restored only to its end. */
  record Report(
      String increment,
      boolean full,
      boolean complete,
      long eventCount,
      long byteCount,
      int skippedPartitionCount,
      @Nullable String restorableFrom,
      @Nullable String restorableUntil) {}

  @Parameters(paramLabel = "BACKUP", description = "The backup's directory.")
  private Path backupDirectory;

  @Option(
      names = "--verify",
      description = "First read and check every byte of the increments since the last full one.")
  private boolean verifyAll;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Back up only part I of N, each on its own machine. Needs --run.")
  private @Nullable String part;

  @Option(
      names = "--run",
      paramLabel = "NAME",
      description = "With --part: a name that is new for each run, and the same for all its parts.")
  private @Nullable String run;

  @Mixin private MasterKeyOption masterKeys;

  @Option(names = "--no-encryption", description = "Write plaintext, even of an encrypted cluster.")
  private boolean writesPlaintext;

  @Override
  public List<String> getJvmOptions() {
    return JvmOptions.forTransfer();
  }

  @Override
  int runWith(LinealClient client) throws IOException, InterruptedException {
    Backup backup =
        new Backup(
            client,
            backupDirectory,
            parsePart(),
            selectMasterKey(client),
            count -> printProgress(() -> String.format(Locale.ROOT, "%,d events written", count)));
    Backup.Result result = backup.writeIncrement(verifyAll);
    Report report = createReport(result);
    printResult(report, formatReport(report));
    if (result.restartCause() != null) {
      printMessage(
          "lineal: %s, so this increment is full, and the time since the previous one cannot be restored"
              .formatted(result.restartCause()));
    }
    List<String> keyIds = backup.listMasterKeys();
    if (keyIds.size() > 1) {
      printMessage(
          "lineal: the increments are under the master keys "
              + String.join(", ", keyIds)
              + "; to be rid of the earlier ones, start a new directory");
    }
    if (result.clockStep()) {
      printMessage(
          "lineal: the nodes' clocks were set or differ by over a minute, so this increment can be restored only to its end");
    }
    if (report.skippedPartitionCount() > 0) {
      printMessage(
          String.format(
              Locale.ROOT,
              "lineal: the logs of %d partitions no longer reached the previous increment, so the time between them cannot be restored",
              report.skippedPartitionCount()));
    }
    if (!report.complete()) {
      printMessage(
          "lineal: a site is unreachable or lagging; the backup lacks the recent writes of "
              + String.join(", ", result.increment().manifest().missingSites()));
    }
    return report.complete() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private @Nullable MasterKey selectMasterKey(LinealClient client)
      throws IOException, InterruptedException {
    if (writesPlaintext) {
      if (masterKeys.isGiven()) {
        throw new IllegalArgumentException("--master-keys and --no-encryption exclude each other");
      }
      return null;
    }
    Keyring.Source source = masterKeys.getSource(cluster);
    MasterKey key = Keyring.load(source).findActiveKey();
    if (key == null
        && (masterKeys.isGiven() || new RestoreAdmin(client.getAdmin()).isEncrypting())) {
      throw new IOException(
          "the backup must be encrypted, but "
              + source
              + " has no active key; pass a file that has one, or --no-encryption");
    }
    return key;
  }

  private @Nullable BackupPart parsePart() {
    if ((part == null) != (run == null)) {
      throw new IllegalArgumentException("--part and --run need each other");
    }
    PartNumber number = PartNumber.parse(part);
    return run == null ? null : new BackupPart(number.index(), number.count(), run);
  }

  private static Report createReport(Backup.Result result) {
    IncrementManifest manifest = result.increment().manifest();
    boolean hasRange = manifest.restorableFromMillis() <= manifest.restorableUntilMillis();
    return new Report(
        result.increment().directory().toString(),
        result.isFull(),
        manifest.missingSites().isEmpty(),
        manifest.eventCount(),
        manifest.byteCount(),
        manifest.skippedPartitionCount(),
        hasRange ? Instant.ofEpochMilli(manifest.restorableFromMillis()).toString() : null,
        hasRange ? Instant.ofEpochMilli(manifest.restorableUntilMillis()).toString() : null);
  }

  private static List<String> formatReport(Report report) {
    return List.of(
        String.format(
            Locale.ROOT,
            "%s: %s, %,d events, %,d bytes",
            report.increment(),
            report.full() ? "full" : "incremental",
            report.eventCount(),
            report.byteCount()),
        report.restorableFrom() == null
            ? "restorable only to its end"
            : "restorable from %s to %s"
                .formatted(report.restorableFrom(), report.restorableUntil()));
  }
}
