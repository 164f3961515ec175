package io.lineal.transfer;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.LinealClient;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.files.DurableFiles;
import io.lineal.files.LockFiles;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes all present records of a site, in key order. An export to a file goes to {@code
 * FILE.partial}, with its position in {@code FILE.checkpoint}, and is renamed when it is complete.
 */
public final class BulkExporter {
  private static final int PAGE_RECORD_COUNT = 10_000;
  private static final int CHECKPOINT_FORMAT_VERSION = 2;
  private static final long CHECKPOINT_INTERVAL_BYTES = 16 << 20;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The records written so far, and the share of the key space that they cover, from 0 to 1. */
  public record Progress(long recordCount, double fraction) {}

  /** The first {@code byteCount} bytes are durable and hold the records before {@code next}. */
  record Checkpoint(
      int formatVersion,
      long clusterId,
      byte[] header,
      boolean partial,
      long byteCount,
      long recordCount,
      ScanPosition next) {}

  private final LinealClient client;
  private final RowFormatter formatter;
  private final boolean partial;
  private final Consumer<Progress> listener;
  private long recordCount;

  /**
   * Unless {@code partial} is true, an export fails if the identity has excluded fields or keys.
   */
  public BulkExporter(
      LinealClient client, RowFormatter formatter, boolean partial, Consumer<Progress> listener) {
    this.partial = partial;
    this.client = client;
    this.formatter = formatter;
    this.listener = listener;
  }

  /** Returns the number of records written. */
  public long exportToStream(OutputStream output) throws IOException {
    checkAccess();
    output.write(formatter.formatHeader());
    ScanPosition position = ScanPosition.atSlot(0);
    while (position != null) {
      position = exportPage(position, output);
    }
    return recordCount;
  }

  /**
   * Replaces {@code file}, and returns the number of records in it.
   *
   * @param resume true to continue an interrupted export to the same file
   */
  public long exportToFile(Path file, boolean resume) throws IOException {
    checkAccess();
    try (Closeable _ = LockFiles.acquireBeside(file, "another export is writing to " + file)) {
      return writeFile(file, resume);
    }
  }

  private long writeFile(Path file, boolean resume) throws IOException {
    Path partialFile = Path.of(file + ".partial");
    Path checkpointFile = Path.of(file + ".checkpoint");
    // The CSV rows of 0.1.0 lack a column, so they are exported again.
    if (!resume
        || formatter.isHeaderWithoutExpiry(readCheckpoint(checkpointFile, partialFile).header())) {
      byte[] header = formatter.formatHeader();
      Files.deleteIfExists(checkpointFile);
      DurableFiles.sync(requireNonNull(checkpointFile.toAbsolutePath().getParent()));
      replaceFile(partialFile, header);
      writeCheckpoint(checkpointFile, header.length, ScanPosition.atSlot(0));
    }
    Checkpoint checkpoint = readCheckpoint(checkpointFile, partialFile);
    recordCount = checkpoint.recordCount();
    try (FileChannel channel = FileChannel.open(partialFile, WRITE)) {
      channel.truncate(checkpoint.byteCount()).position(checkpoint.byteCount());
      exportWithCheckpoints(checkpoint.next(), channel, checkpointFile);
    }
    DurableFiles.move(partialFile, file);
    Files.delete(checkpointFile);
    return recordCount;
  }

  private void exportWithCheckpoints(ScanPosition start, FileChannel channel, Path checkpointFile)
      throws IOException {
    OutputStream output = Channels.newOutputStream(channel);
    long checkpointBytes = channel.position();
    ScanPosition position = start;
    while (position != null) {
      if (channel.position() - checkpointBytes >= CHECKPOINT_INTERVAL_BYTES) {
        channel.force(false);
        checkpointBytes = channel.position();
        writeCheckpoint(checkpointFile, checkpointBytes, position);
      }
      position = exportPage(position, output);
    }
    channel.force(false);
  }

  private @Nullable ScanPosition exportPage(ScanPosition position, OutputStream output)
      throws IOException {
    RecordPage page = scanPage(position, PAGE_RECORD_COUNT);
    List<String> siteNames = client.getSiteNames();
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    for (VersionedRecord record : page.records()) {
      rows.write(formatter.formatRecord(record, siteNames));
    }
    rows.writeTo(output);
    recordCount += page.records().size();
    ScanPosition next = page.next();
    listener.accept(
        new Progress(recordCount, next == null ? 1 : (double) next.slot() / Slots.COUNT));
    return next;
  }

  /** Fails before any output is written. */
  private void checkAccess() throws IOException {
    var _ = scanPage(ScanPosition.atSlot(0), 1);
  }

  /** Checks every page, because a change of the identity reaches open connections. */
  private RecordPage scanPage(ScanPosition position, int limit) throws IOException {
    RecordPage page = client.scan(position, limit);
    if (page.restricted() && !partial) {
      throw new IOException(
          "the identity has excluded fields or keys, which the export would lack;"
              + " use another identity, or pass --partial");
    }
    return page;
  }

  private void writeCheckpoint(Path file, long byteCount, ScanPosition next) throws IOException {
    Checkpoint checkpoint =
        new Checkpoint(
            CHECKPOINT_FORMAT_VERSION,
            client.awaitClusterId(),
            formatter.formatHeader(),
            partial,
            byteCount,
            recordCount,
            next);
    replaceFile(file, JSON.writeValueAsBytes(checkpoint));
  }

  private Checkpoint readCheckpoint(Path file, Path partialFile) throws IOException {
    if (!Files.exists(file)) {
      throw new IOException("there is no export to resume: " + file + " does not exist");
    }
    Checkpoint checkpoint = JSON.readValue(file.toFile(), Checkpoint.class);
    if (checkpoint.formatVersion() != CHECKPOINT_FORMAT_VERSION
        || checkpoint.clusterId() != client.awaitClusterId()
        || !(Arrays.equals(checkpoint.header(), formatter.formatHeader())
            || formatter.isHeaderWithoutExpiry(checkpoint.header()))) {
      throw new IOException(file + " is of another version, cluster, format or list of fields");
    }
    if (checkpoint.partial() && !partial) {
      throw new IOException(partialFile + " may lack excluded fields; resuming it needs --partial");
    }
    if (Files.size(partialFile) < checkpoint.byteCount()) {
      throw new IOException(partialFile + " is shorter than its checkpoint");
    }
    return checkpoint;
  }

  /** Writes atomically. A temporary file is readable by its owner only, as user data should be. */
  private static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), "lineal-", null);
    DurableFiles.move(Files.write(temporaryFile, content), file);
  }
}
