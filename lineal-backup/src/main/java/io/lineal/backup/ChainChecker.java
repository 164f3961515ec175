package io.lineal.backup;

import static io.lineal.backup.BlockChecksums.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lineal.backup.CheckRecord.FileState;
import io.lineal.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds damage in the increments that the next one depends on, at a cost that follows the changes
 * (journal/backup-cost.md). It reads each file whose attributes have changed. Damage below the file
 * system changes none, so it also scrubs the next few blocks of the chain, in rotation.
 */
final class ChainChecker {
  static final long MIN_SCRUB_BYTES = 64 << 20;

  /** The scrub reads this multiple of the last increment too, so that it outruns the chain. */
  private static final int GROWTH_FACTOR = 2;

  private static final String CURSOR_NAME = "next-block";

  private final List<Increment> chain;

  private record Block(Increment increment, Path file, int index, long checksum) {}

  /** The caller holds {@link BackupDirectory#acquireLock}. */
  ChainChecker(List<Increment> chain) {
    this.chain = chain;
  }

  /** Reads every byte of the chain. */
  void checkAllFiles() throws IOException {
    for (Increment increment : chain) {
      verifyIncrement(increment, Map.of());
    }
  }

  /** Returns the number of bytes that the scrub has read. */
  long checkChangedFilesAndScrub(long minScrubBytes) throws IOException {
    List<Block> blocks = new ArrayList<>();
    for (Increment increment : chain) {
      String digest = Checksums.read(increment.directory()).computeDigest();
      Map<String, FileState> knownStates =
          CheckRecord.read(increment.directory())
              .filter(record -> record.checksumsDigest().equals(digest))
              .map(CheckRecord::files)
              .orElse(Map.of());
      blocks.addAll(listBlocks(increment, verifyIncrement(increment, knownStates)));
    }
    IncrementManifest last = chain.getLast().manifest();
    return scrubBlocks(
        blocks, minScrubBytes + (last.isFull() ? 0 : GROWTH_FACTOR * last.byteCount()));
  }

  /** Reads the files that are not in the state that {@code knownStates} has for their name. */
  private static Map<String, FileState> verifyIncrement(
      Increment increment, Map<String, FileState> knownStates) throws IOException {
    Checksums checksums = Checksums.read(increment.directory());
    Map<String, FileState> states = new ConcurrentHashMap<>();
    try {
      increment.visitEventFiles(
          increment.manifest().listPartitions(),
          file -> {
            String name = file.getFileName().toString();
            String attributes = CheckRecord.readAttributes(file);
            FileState state = knownStates.get(name);
            if (state == null || !attributes.equals(state.attributes())) {
              state = new FileState(attributes, checksums.verifyFile(file));
            }
            states.put(name, state);
          });
    } catch (DamagedBackupException e) {
      // The next run must find the damage again if this one adds no full increment.
      CheckRecord.delete(increment.directory());
      throw e;
    }
    if (!states.equals(knownStates)) {
      new CheckRecord(checksums.computeDigest(), states).write(increment.directory());
    }
    return states;
  }

  private static List<Block> listBlocks(Increment increment, Map<String, FileState> states) {
    List<Block> blocks = new ArrayList<>();
    for (Map.Entry<String, FileState> state : new TreeMap<>(states).entrySet()) {
      Path file = increment.directory().resolve(state.getKey());
      List<Long> values = state.getValue().blockChecksums();
      for (int index = 0; index < values.size(); index++) {
        blocks.add(new Block(increment, file, index, values.get(index)));
      }
    }
    return blocks;
  }

  private long scrubBlocks(List<Block> blocks, long maxBytes) throws IOException {
    Path cursorFile =
        chain.getLast().directory().resolveSibling(CheckRecord.DIRECTORY_NAME).resolve(CURSOR_NAME);
    int blockCount = blocks.size();
    int cursor = readCursor(cursorFile);
    long byteCount = 0;
    for (int count = 0; count < blockCount && byteCount < maxBytes; count++) {
      cursor %= blockCount;
      byteCount += scrubBlock(blocks.get(cursor++));
    }
    DurableFiles.writeString(cursorFile, Integer.toString(cursor));
    return byteCount;
  }

  private static int readCursor(Path file) {
    try {
      return Math.max(0, Integer.parseInt(Files.readString(file, ISO_8859_1)));
    } catch (IOException | NumberFormatException _) {
      return 0;
    }
  }

  private static int scrubBlock(Block block) throws IOException {
    byte[] bytes;
    try (InputStream input = Files.newInputStream(block.file())) {
      input.skipNBytes((long) block.index() * BLOCK_BYTES);
      bytes = input.readNBytes(BLOCK_BYTES);
    } catch (IOException e) {
      CheckRecord.delete(block.increment().directory());
      throw Checksums.describeReadFailure(block.file(), e);
    }
    BlockChecksums actual = new BlockChecksums();
    actual.write(bytes);
    if (!actual.getValues().equals(List.of(block.checksum()))) {
      // SHA256SUMS decides whether the file or the record is damaged.
      verifyIncrement(block.increment(), Map.of());
    }
    return bytes.length;
  }
}
