package io.lineal.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lineal.client.BoundedFeed;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.files.DurableFiles;
import io.lineal.files.LockFiles;
import io.lineal.server.process.JvmOptions;
import io.lineal.transfer.EventPrinter;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description = "Print the writes of all sites as JSON Lines, in version order per key.")
final class WatchCommand extends ClientCommand implements JvmOptionsProvider {
  private static final long SAVE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration MAX_SITE_DELAY = Duration.ofMinutes(1);
  private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

  // The file types in st_mode; see inode(7).
  private static final int FILE_TYPE_MASK = 0xf000;
  private static final Set<Integer> PIPE_TYPES = Set.of(0x1000, 0xc000);

  @Option(
      names = "--position-file",
      paramLabel = "FILE",
      description =
          "Resume from FILE if it exists, and save the position there every second. Into a pipe,"
              + " print the position instead, for the reader to save.")
  private @Nullable Path positionFile;

  @Option(
      names = "--snapshot",
      description = "Unless it resumes: print the existing records too, not only new writes.")
  private boolean snapshot;

  @Option(
      names = "--until-current",
      description = "Exit once every write before the start of the command has been printed.")
  private boolean untilCurrent;

  // Unlike System.out, this stream reports a full disk or a closed pipe.
  private final FileOutputStream output = new FileOutputStream(FileDescriptor.out);

  private String savedPosition = "";
  private long savedNanos;

  @Override
  public List<String> getJvmOptions() {
    return JvmOptions.forTransfer();
  }

  @Override
  int runWith(LinealClient client) throws IOException, InterruptedException {
    if (positionFile == null) {
      return printEvents(client);
    }
    try (Closeable _ =
        LockFiles.acquireBeside(positionFile, "another watch is using " + positionFile)) {
      return printEvents(client);
    }
  }

  private int printEvents(LinealClient client) throws IOException, InterruptedException {
    ChangeFeed feed = ChangeFeed.open(client, findStartPosition(client));
    savedPosition = feed.getPosition().encode();
    if (positionFile != null && !Files.exists(positionFile)) {
      DurableFiles.writeString(positionFile, savedPosition + "\n");
    }
    if (positionFile != null && isOutputPipe()) {
      printMessage(
          "The output is a pipe: to advance, its reader must save the position of a 'position' line to "
              + positionFile);
    }
    endPartialLine();
    EventPrinter printer = new EventPrinter(output, client::getSiteNames);
    while (!untilCurrent) {
      printBatch(feed.nextBatch(), printer, feed);
    }
    BoundedFeed bounded = BoundedFeed.open(feed, MAX_SITE_DELAY);
    for (ChangeBatch batch = bounded.nextBatch(); batch != null; batch = bounded.nextBatch()) {
      printBatch(batch, printer, feed);
    }
    savePosition(feed, printer);
    List<String> missingSites =
        bounded.listMissingSites().stream().map(client::getSiteName).toList();
    if (!missingSites.isEmpty()) {
      throw new IOException(
          "a site is unreachable or lagging; the output lacks the recent writes of "
              + String.join(", ", missingSites));
    }
    return ExitCode.OK;
  }

  private void printBatch(ChangeBatch batch, EventPrinter printer, ChangeFeed feed)
      throws IOException {
    printer.printBatch(batch);
    if (System.nanoTime() - savedNanos >= SAVE_INTERVAL_NANOS) {
      savePosition(feed, printer);
    }
  }

  private FeedPosition findStartPosition(LinealClient client)
      throws IOException, InterruptedException {
    if (positionFile == null || !Files.exists(positionFile)) {
      return snapshot ? FeedPosition.createEmpty(client) : ChangeFeed.fetchCurrentPosition(client);
    }
    try {
      return FeedPosition.parse(Files.readString(positionFile, ISO_8859_1));
    } catch (IllegalArgumentException e) {
      throw new IOException(positionFile + ": " + e.getMessage(), e);
    }
  }

  /** After a crash, the first event would otherwise join a partial line, and be lost with it. */
  private void endPartialLine() throws IOException {
    if (Files.isRegularFile(STANDARD_OUTPUT)
        && Files.isReadable(STANDARD_OUTPUT)
        && Files.size(STANDARD_OUTPUT) > 0) {
      try (InputStream input = Files.newInputStream(STANDARD_OUTPUT)) {
        input.skipNBytes(Files.size(STANDARD_OUTPUT) - 1);
        if (input.read() != '\n') {
          output.write('\n');
        }
      }
    }
  }

  private static boolean isOutputPipe() throws IOException {
    int mode = (Integer) Files.getAttribute(STANDARD_OUTPUT, "unix:mode");
    return PIPE_TYPES.contains(mode & FILE_TYPE_MASK);
  }

  private void savePosition(ChangeFeed feed, EventPrinter printer) throws IOException {
    savedNanos = System.nanoTime();
    String position = feed.getPosition().encode();
    if (positionFile == null || position.equals(savedPosition)) {
      return;
    }
    if (isOutputPipe()) {
      // Only the reader knows which of the lines in the pipe and in its buffers it has processed.
      printer.printPosition(position);
    } else {
      // A power loss must not leave the position ahead of the events.
      if (Files.isRegularFile(STANDARD_OUTPUT)) {
        output.getFD().sync();
      }
      DurableFiles.writeString(positionFile, position + "\n");
    }
    savedPosition = position;
  }
}
