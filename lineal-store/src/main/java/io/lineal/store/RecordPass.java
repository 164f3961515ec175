package io.lineal.store;

import io.lineal.core.spi.FilePosition;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.store.log.RecordLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads each key of a store once: the durable segments in file order, then the rest in key order. A
 * key that is added or removed meanwhile may be omitted. Only the store's owner thread may call it.
 */
public final class RecordPass implements AutoCloseable {
  private final PartitionStore store;
  private final RecordLog log;
  private final ObjLongConsumer<Key> moveListener = this::handleMove;

  /**
   * The hashes of the keys that were read, and have since been written at an address still to be
   * read. A collision omits a key, with a probability of 2^-64 for each pair.
   */
  private final Set<Long> movedKeyHashes = new HashSet<>();

  private FilePosition filePosition = FilePosition.START;
  private @Nullable ScanPosition keyPosition;

  RecordPass(PartitionStore store, RecordLog log, int firstSlot) {
    this.store = store;
    this.log = log;
    keyPosition = ScanPosition.atSlot(firstSlot);
    log.getMoveListeners().add(moveListener);
  }

  public boolean isFinished() {
    return keyPosition == null;
  }

  /** Returns the number of keys that the pass keeps on the heap. */
  public int getMovedKeyCount() {
    return movedKeyHashes.size();
  }

  /** Reads the next records. {@code onPage} runs later, and must precede the next call. */
  public void readPage(int maxBytes, Consumer<List<ScanPage.Entry>> onPage) {
    if (!filePosition.isFinished()) {
      store.scanFiles(
          filePosition,
          maxBytes,
          (_, _) -> true,
          page -> {
            filePosition = page.next();
            onPage.accept(removeMovedKeys(page.entries()));
          });
    } else if (keyPosition != null) {
      store.scan(
          keyPosition,
          filePosition.address(),
          maxBytes,
          (_, _) -> true,
          page -> {
            keyPosition = page.next();
            onPage.accept(removeMovedKeys(page.entries()));
          });
    }
  }

  @Override
  public void close() {
    log.getMoveListeners().remove(moveListener);
  }

  private void handleMove(Key key, long previousAddress) {
    if (previousAddress < filePosition.address()) {
      movedKeyHashes.add(key.getHash());
    }
  }

  private List<ScanPage.Entry> removeMovedKeys(List<ScanPage.Entry> entries) {
    return entries.stream()
        .filter(entry -> !movedKeyHashes.contains(entry.key().getHash()))
        .toList();
  }
}
