package io.lineal.store.log;

import static io.lineal.store.log.IndexLeaf.ENTRY_HEADER_BYTES;
import static io.lineal.store.log.IndexLeaf.FIRST_ENTRY;
import static io.lineal.store.log.LeafDirectory.NONE;

import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Every key of a store, in {@link Key} order: a directory of off-heap leaves. Keys are stored
 * whole, after their big-endian slot, so an absent key and a filtered scan need no disk read.
 */
public final class KeyIndex {
  private static final int FIRST_KEY = FIRST_ENTRY + ENTRY_HEADER_BYTES;
  private static final int MAX_SPARSE_LEAF_BYTES = IndexLeaf.BYTES / 3;

  /** Leaves room for the prefix that the first key of a leaf cannot share. */
  private static final int MAX_SHARED_LEAF_BYTES = IndexLeaf.BYTES - 256;

  private final PagedBuffer memory;
  private final IndexLeaf leaf = new IndexLeaf();
  private final IndexLeaf nextLeaf = new IndexLeaf();
  private final byte[] target = new byte[IndexLeaf.MAX_KEY_BYTES];
  private final byte[] probe = new byte[ENTRY_HEADER_BYTES + IndexLeaf.MAX_KEY_BYTES];
  private final LeafDirectory directory = new LeafDirectory();
  private final IntPredicate isLeafAfterTarget = this::isAfterTarget;
  private int leafCount;
  private int targetLength;

  /** The position in {@link #directory} of the leaf that {@link #leaf} holds. */
  private long position = NONE;

  /** The key at whose entry {@link #leaf}'s cursor is. One operation looks a key up repeatedly. */
  private @Nullable Key foundKey;

  private long keyCount;

  /** Receives keys in order, and returns false to stop after one. It must not use the index. */
  @FunctionalInterface
  public interface Visitor {
    boolean visit(Key key, IndexEntry entry);
  }

  KeyIndex(PagePool pool) {
    memory = new PagedBuffer(pool);
    leaf.setLength(FIRST_ENTRY);
    addLeaf();
  }

  public @Nullable IndexEntry find(Key key) {
    if (!key.equals(foundKey) && seek(key.getSlot(), key.getBytes())) {
      foundKey = key;
    }
    return foundKey == null ? null : leaf.getValue();
  }

  /** Returns the entry that was replaced, if any. */
  @Nullable IndexEntry put(Key key, IndexEntry entry) {
    IndexEntry previous = find(key);
    putAtCursor(entry, previous == null);
    return previous;
  }

  /** Adds a key whose record is only in the cache, unless the index has the key. */
  public void addIfAbsent(Key key) {
    if (!seek(key.getSlot(), key.getBytes())) {
      putAtCursor(IndexEntry.UNWRITTEN, true);
    }
  }

  /** Returns the entry that was removed, if any. */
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

  /** Visits the keys after {@code from}. Returns where to resume, or null after the last key. */
  public @Nullable ScanPosition walk(ScanPosition from, Visitor visitor) {
    if (seek(from.slot(), from.afterKey())) {
      leaf.advance();
    }
    leaf.setPreviousKey(target, targetLength);
    while (true) {
      for (; leaf.hasEntry(); leaf.advance()) {
        int keyLength = leaf.decodeKey() - Short.BYTES;
        Key key = Key.copyOf(leaf.getCurrentKey(), Short.BYTES, keyLength);
        if (!visitor.visit(key, leaf.getValue())) {
          return ScanPosition.after(key);
        }
      }
      long next = directory.getNext(position);
      if (next == NONE) {
        return null;
      }
      selectLeaf(next);
      leaf.rewind();
    }
  }

  public long getKeyCount() {
    return keyCount;
  }

  public long getUsedBytes() {
    return (long) leafCount * IndexLeaf.BYTES + LeafDirectory.computeUsedBytes(leafCount);
  }

  void release() {
    memory.release();
    foundKey = null;
    position = NONE;
  }

  private boolean seek(int slot, byte[] key) {
    foundKey = null;
    target[0] = (byte) (slot >>> Byte.SIZE);
    target[1] = (byte) slot;
    System.arraycopy(key, 0, target, Short.BYTES, key.length);
    targetLength = Short.BYTES + key.length;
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
    if (leaf.getLength() > IndexLeaf.BYTES) {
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
    int nextLength = tryLoadNextLeaf() ? nextLeaf.getLength() : IndexLeaf.BYTES;
    // Sharing with a neighbour that has room keeps leaves fuller than halving them would.
    int splitEntry = leaf.findEntryBefore((length + nextLength) / 2);
    boolean shares = length - splitEntry + nextLength <= MAX_SHARED_LEAF_BYTES;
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
    } else if (leaf.getLength() <= MAX_SPARSE_LEAF_BYTES
        && tryLoadNextLeaf()
        && leaf.getLength() + nextLeaf.getLength() <= IndexLeaf.BYTES) {
      leaf.append(nextLeaf);
      storeLeaf();
      freeLeaf(directory.getNext(position));
    }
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
      memory.copy(getOffset(leafCount), getOffset(number), IndexLeaf.BYTES);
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
    memory.read(getOffset(directory.getNumber(leafPosition)), copy.getBytes(), 0, IndexLeaf.BYTES);
  }

  private void storeLeaf() {
    position = directory.setFirstKey(position, leaf.getBytes(), FIRST_KEY, getFirstKeyLength());
    memory.write(getOffset(directory.getNumber(position)), leaf.getBytes(), 0, leaf.getLength());
  }

  private int getFirstKeyLength() {
    return IndexLeaf.getSuffixLength(leaf.getBytes(), FIRST_ENTRY);
  }

  private static long getOffset(int number) {
    return (long) number * IndexLeaf.BYTES;
  }
}
