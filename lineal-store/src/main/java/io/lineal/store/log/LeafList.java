package io.lineal.store.log;

import static io.lineal.store.log.IndexLeaf.ENTRY_HEADER_BYTES;
import static io.lineal.store.log.IndexLeaf.FIRST_ENTRY;
import static io.lineal.store.log.LeafDirectory.NONE;

import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A sorted map of keys, in off-heap leaves of one size. Each key follows its big-endian slot. */
final class LeafList {
  private static final int FIRST_KEY = FIRST_ENTRY + ENTRY_HEADER_BYTES;
  private static final int MIN_ASCENDING_LEAF_COUNT = 8;

  private final int leafBytes;
  private final PagedBuffer memory;
  private final IndexLeaf leaf;
  private final IndexLeaf nextLeaf;
  private final byte[] target = new byte[IndexLeaf.MAX_KEY_BYTES];
  private final byte[] probe = new byte[ENTRY_HEADER_BYTES + IndexLeaf.MAX_KEY_BYTES];
  private final LeafDirectory directory;
  private final IntPredicate isLeafAfterTarget = this::isAfterTarget;

  /** The hashes of the last prefetched keys, and the probable positions of their leaves. */
  private final long[] hintHashes = new long[LeafDirectory.MAX_BATCH_KEY_COUNT];

  private final long[] hintPositions = new long[LeafDirectory.MAX_BATCH_KEY_COUNT];
  private final int[] loadResults = new int[LeafDirectory.MAX_BATCH_KEY_COUNT];
  private int hintCount;
  private int leafCount;
  private int targetLength;

  /** The position in {@link #directory} of the leaf that {@link #leaf} holds. */
  private long position = NONE;

  /** The key at whose entry {@link #leaf}'s cursor is. One operation looks a key up repeatedly. */
  private @Nullable Key foundKey;

  /** The entry of {@link #foundKey}, while that is not null. */
  private IndexEntry foundEntry = IndexEntry.UNWRITTEN;

  private long keyCount;

  /**
   * A split needs {@code leafBytes} to hold three of the longest entries and two shared prefixes.
   */
  LeafList(PagePool pool, int slotCount, int leafBytes) {
    directory = new LeafDirectory(slotCount);
    this.leafBytes = leafBytes;
    leaf = new IndexLeaf(leafBytes);
    nextLeaf = new IndexLeaf(leafBytes);
    memory = new PagedBuffer(pool);
    leaf.setLength(FIRST_ENTRY);
    addLeaf();
  }

  @Nullable IndexEntry find(Key key) {
    if (!key.equals(foundKey) && seek(key.getSlot(), key.getBytes(), findHint(key))) {
      foundKey = key;
      foundEntry = leaf.getValue();
    }
    return foundKey == null ? null : foundEntry;
  }

  /** Loads the directory's part and the leaf of each key (journal/uncached-apply.md). */
  void prefetch(List<Key> keys) {
    hintCount = Math.min(keys.size(), hintHashes.length);
    directory.estimatePositions(keys, hintCount, hintPositions);
    for (int index = 0; index < hintCount; index++) {
      hintHashes[index] = keys.get(index).getHash();
      long offset = getOffset(directory.getNumber(hintPositions[index]));
      loadResults[index] = memory.loadRange(offset, leafBytes);
    }
  }

  @Nullable IndexEntry put(Key key, IndexEntry entry) {
    IndexEntry previous = find(key);
    putAtCursor(entry, previous == null);
    return previous;
  }

  void addIfAbsent(Key key) {
    if (find(key) == null) {
      putAtCursor(IndexEntry.UNWRITTEN, true);
    }
  }

  @Nullable IndexEntry remove(Key key) {
    IndexEntry previous = find(key);
    if (previous != null) {
      keyCount--;
      foundKey = null;
      leaf.remove(target);
      storeLeaf();
      mergeSparseLeaf();
    }
    return previous;
  }

  /** Moves the cursor to the first key after {@code from}, and returns that key, if any. */
  @Nullable Key seekAfter(ScanPosition from) {
    if (seek(from.slot(), from.afterKey(), NONE)) {
      leaf.advance();
    }
    leaf.setPreviousKey(target, targetLength);
    return decodeCursorKey();
  }

  /** Like {@link #seekAfter} for the cursor's key. Every other lookup moves the cursor. */
  @Nullable Key advanceCursor() {
    leaf.advance();
    return decodeCursorKey();
  }

  IndexEntry getCursorEntry() {
    return leaf.getValue();
  }

  long getKeyCount() {
    return keyCount;
  }

  long getUsedBytes() {
    return (long) leafCount * leafBytes + LeafDirectory.computeUsedBytes(leafCount);
  }

  void release() {
    memory.release();
    foundKey = null;
    position = NONE;
  }

  private @Nullable Key decodeCursorKey() {
    while (!leaf.hasEntry()) {
      long next = directory.getNext(position);
      if (next == NONE) {
        return null;
      }
      selectLeaf(next);
      leaf.rewind();
    }
    int keyLength = leaf.decodeKey() - Short.BYTES;
    return Key.copyOf(leaf.getCurrentKey(), Short.BYTES, keyLength);
  }

  /** Returns the position that {@link #prefetch} has estimated for {@code key}, or NONE. */
  private long findHint(Key key) {
    for (int index = 0; index < hintCount; index++) {
      if (hintHashes[index] == key.getHash()) {
        return directory.hasPosition(hintPositions[index]) ? hintPositions[index] : NONE;
      }
    }
    return NONE;
  }

  /** {@code hint} may be any leaf's position: it is only trusted if that leaf has the key. */
  private boolean seek(int slot, byte[] key, long hint) {
    foundKey = null;
    target[0] = (byte) (slot >>> Byte.SIZE);
    target[1] = (byte) slot;
    System.arraycopy(key, 0, target, Short.BYTES, key.length);
    targetLength = Short.BYTES + key.length;
    if (hint != NONE) {
      selectLeaf(hint);
      if (leaf.seek(target, targetLength)) {
        return true;
      }
    }
    selectLeaf(findTargetLeaf());
    return leaf.seek(target, targetLength);
  }

  private long findTargetLeaf() {
    return directory.findLeaf(target, targetLength, isLeafAfterTarget);
  }

  private boolean isAfterTarget(int number) {
    int keyEnd = readFirstKey(number, targetLength + 1);
    return Arrays.compareUnsigned(probe, ENTRY_HEADER_BYTES, keyEnd, target, 0, targetLength) > 0;
  }

  /** Reads up to {@code maxLength} of a leaf's first key into the probe, and returns their end. */
  private int readFirstKey(int number, int maxLength) {
    int length = Math.min(ENTRY_HEADER_BYTES + maxLength, probe.length);
    memory.read(getOffset(number) + FIRST_ENTRY, probe, 0, length);
    return Math.min(ENTRY_HEADER_BYTES + IndexLeaf.getSuffixLength(probe, 0), length);
  }

  private void putAtCursor(IndexEntry entry, boolean isNewKey) {
    keyCount += isNewKey ? 1 : 0;
    int changedEnd = leaf.put(target, targetLength, entry);
    foundEntry = entry;
    if (leaf.getLength() > leafBytes) {
      splitLeaf();
    } else if (changedEnd == leaf.getLength()) {
      storeLeaf();
    } else {
      int start = leaf.getCursor();
      long offset = getOffset(directory.getNumber(position));
      memory.write(offset + start, leaf.getBytes(), start, changedEnd - start);
    }
  }

  private void splitLeaf() {
    foundKey = null;
    int length = leaf.getLength();
    int nextLength = tryLoadNextLeaf() ? nextLeaf.getLength() : leafBytes;
    // Sharing with a neighbour that has room keeps leaves fuller than halving them would. But
    // ascending keys never return to fill the gap, which matters once their slot has many leaves.
    boolean ascends =
        leaf.isCursorAtRunEnd() && directory.countLeaves(target) >= MIN_ASCENDING_LEAF_COUNT;
    int splitEntry = leaf.findEntryBefore((length + nextLength) / 2);
    int sharedLeafLength = length - splitEntry + leaf.getSharedLength(splitEntry) + nextLength;
    boolean shares = !ascends && sharedLeafLength <= leafBytes - leafBytes / 32;
    splitEntry = shares ? splitEntry : leaf.findSplitEntry();
    leaf.setLength(splitEntry);
    storeLeaf();
    leaf.setLength(length);
    leaf.removeBefore(splitEntry);
    if (shares) {
      leaf.append(nextLeaf);
      position = directory.getNext(position);
      storeLeaf();
    } else {
      addLeaf();
    }
  }

  /** Stores {@link #leaf} as a new one, after the current position. */
  private void addLeaf() {
    position =
        directory.addLeaf(position, leafCount++, leaf.getBytes(), FIRST_KEY, getFirstKeyLength());
    memory.resize(getOffset(leafCount));
    storeLeaf();
  }

  private void mergeSparseLeaf() {
    if (leaf.getLength() == FIRST_ENTRY && leafCount > 1) {
      freeLeaf(position);
    } else if (leaf.getLength() <= leafBytes / 2 && !tryMergeNextLeaf()) {
      // A purge removes keys in order, so only the previous leaf is sparse already.
      long previous = directory.getPrevious(position);
      if (previous != NONE) {
        selectLeaf(previous);
        tryMergeNextLeaf();
      }
    }
  }

  private boolean tryMergeNextLeaf() {
    boolean fits = tryLoadNextLeaf() && leaf.getLength() + nextLeaf.getLength() <= leafBytes;
    if (fits) {
      leaf.append(nextLeaf);
      storeLeaf();
      freeLeaf(directory.getNext(position));
    }
    return fits;
  }

  /** Keeps the memory dense, by moving the leaf with the highest number into the gap. */
  private void freeLeaf(long freedPosition) {
    int number = directory.getNumber(freedPosition);
    leafCount--;
    directory.removeLeaf(freedPosition);
    if (number != leafCount) {
      targetLength = readFirstKey(leafCount, IndexLeaf.MAX_KEY_BYTES) - ENTRY_HEADER_BYTES;
      System.arraycopy(probe, ENTRY_HEADER_BYTES, target, 0, targetLength);
      directory.setNumber(findTargetLeaf(), number);
      memory.copy(getOffset(leafCount), getOffset(number), leafBytes);
    }
    memory.resize(getOffset(leafCount));
    position = NONE;
  }

  private void selectLeaf(long newPosition) {
    if (newPosition != position) {
      position = newPosition;
      loadLeaf(position, leaf);
    }
  }

  private boolean tryLoadNextLeaf() {
    long next = directory.getNext(position);
    if (next != NONE) {
      loadLeaf(next, nextLeaf);
    }
    return next != NONE;
  }

  /** Copies the unused end too: reading the length first would wait for memory twice. */
  private void loadLeaf(long leafPosition, IndexLeaf copy) {
    memory.read(getOffset(directory.getNumber(leafPosition)), copy.getBytes(), 0, leafBytes);
  }

  private void storeLeaf() {
    position = directory.setFirstKey(position, leaf.getBytes(), FIRST_KEY, getFirstKeyLength());
    memory.write(getOffset(directory.getNumber(position)), leaf.getBytes(), 0, leaf.getLength());
  }

  private int getFirstKeyLength() {
    return IndexLeaf.getSuffixLength(leaf.getBytes(), FIRST_ENTRY);
  }

  private long getOffset(int number) {
    return (long) number * leafBytes;
  }
}
