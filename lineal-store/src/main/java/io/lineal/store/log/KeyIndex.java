package io.lineal.store.log;

import static io.lineal.store.log.IndexLeaf.ENTRY_HEADER_BYTES;
import static io.lineal.store.log.IndexLeaf.FIRST_ENTRY;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.store.memory.PagePool;
import io.lineal.store.memory.PagedBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Every key of a store, in {@link Key} order: one sorted array of off-heap leaves. Keys are stored
 * whole, after their big-endian slot, so an absent key and a filtered scan need no disk read.
 */
public final class KeyIndex {
  private static final int NO_LEAF = -1;
  private static final int MAX_SPARSE_LEAF_BYTES = IndexLeaf.BYTES / 3;

  /** Leaves room for the prefix that the first key of a leaf cannot share. */
  private static final int MAX_SHARED_LEAF_BYTES = IndexLeaf.BYTES - 256;

  private final PagedBuffer memory;
  private final IndexLeaf leaf = new IndexLeaf();
  private final IndexLeaf nextLeaf = new IndexLeaf();
  private final byte[] target = new byte[IndexLeaf.MAX_KEY_BYTES];
  private final byte[] probe = new byte[ENTRY_HEADER_BYTES + IndexLeaf.MAX_KEY_BYTES];

  /** In key order: the slot of each leaf's first key, above the leaf's number in memory. */
  private long[] leaves = {0};

  private int leafCount = 1;
  private int targetSlot;
  private int targetLength;

  /** The position in {@link #leaves} of the one that {@link #leaf} holds. */
  private int position = NO_LEAF;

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
    memory.resize(IndexLeaf.BYTES);
    leaf.setLength(FIRST_ENTRY);
    storeLeaf(0);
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
      storeLeaf(position);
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
      if (position == leafCount - 1) {
        return null;
      }
      selectLeaf(position + 1);
      leaf.rewind();
    }
  }

  public long getKeyCount() {
    return keyCount;
  }

  public long getUsedBytes() {
    return (long) leafCount * IndexLeaf.BYTES + (long) leaves.length * Long.BYTES;
  }

  void release() {
    memory.release();
    foundKey = null;
    position = NO_LEAF;
  }

  private boolean seek(int slot, byte[] key) {
    foundKey = null;
    target[0] = (byte) (slot >>> Byte.SIZE);
    target[1] = (byte) slot;
    System.arraycopy(key, 0, target, Short.BYTES, key.length);
    targetSlot = slot;
    targetLength = Short.BYTES + key.length;
    selectLeaf(findTargetLeaf());
    return leaf.seek(target, targetLength);
  }

  /** Returns the position of the last leaf that starts at or before the target, or else 0. */
  private int findTargetLeaf() {
    int low = 0;
    int high = leafCount - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (isAfterTarget(leaves[middle])) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  private boolean isAfterTarget(long reference) {
    int slot = (int) (reference >>> Integer.SIZE);
    if (slot != targetSlot) {
      return slot > targetSlot;
    }
    int keyEnd = readFirstKey((int) reference, targetLength + 1);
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
      storeLeaf(position);
    } else {
      int start = leaf.getCursor();
      memory.write(
          getOffset((int) leaves[position]) + start, leaf.getBytes(), start, changedEnd - start);
    }
  }

  private void splitLeaf() {
    foundKey = null;
    int length = leaf.getLength();
    int nextLength = IndexLeaf.BYTES;
    if (position < leafCount - 1) {
      loadLeaf(position + 1, nextLeaf);
      nextLength = nextLeaf.getLength();
    }
    // Sharing with a neighbour that has room keeps leaves fuller than halving them would.
    int splitEntry = leaf.findEntryBefore((length + nextLength) / 2);
    boolean shares = length - splitEntry + nextLength <= MAX_SHARED_LEAF_BYTES;
    splitEntry = shares ? splitEntry : leaf.findSplitEntry();
    leaf.setLength(splitEntry);
    storeLeaf(position);
    leaf.setLength(length);
    leaf.removeBefore(splitEntry);
    if (shares) {
      leaf.append(nextLeaf);
      storeLeaf(++position);
      return;
    }
    if (leafCount == leaves.length) {
      leaves = Arrays.copyOf(leaves, 2 * leafCount);
    }
    position++;
    System.arraycopy(leaves, position, leaves, position + 1, leafCount - position);
    leaves[position] = leafCount++;
    memory.resize(getOffset(leafCount));
    storeLeaf(position);
  }

  private void mergeSparseLeaf() {
    if (leaf.getLength() == FIRST_ENTRY && leafCount > 1) {
      freeLeaf(position);
    } else if (leaf.getLength() <= MAX_SPARSE_LEAF_BYTES && position < leafCount - 1) {
      loadLeaf(position + 1, nextLeaf);
      if (leaf.getLength() + nextLeaf.getLength() <= IndexLeaf.BYTES) {
        leaf.append(nextLeaf);
        storeLeaf(position);
        freeLeaf(position + 1);
      }
    }
  }

  /** Keeps the memory dense, by moving the leaf with the highest number into the gap. */
  private void freeLeaf(int freedPosition) {
    int number = (int) leaves[freedPosition];
    leafCount--;
    System.arraycopy(leaves, freedPosition + 1, leaves, freedPosition, leafCount - freedPosition);
    if (number != leafCount) {
      targetLength = readFirstKey(leafCount, IndexLeaf.MAX_KEY_BYTES) - ENTRY_HEADER_BYTES;
      System.arraycopy(probe, ENTRY_HEADER_BYTES, target, 0, targetLength);
      targetSlot = getSlot(target, 0);
      leaves[findTargetLeaf()] += number - leafCount;
      memory.copy(getOffset(leafCount), getOffset(number), IndexLeaf.BYTES);
    }
    memory.resize(getOffset(leafCount));
    position = NO_LEAF;
  }

  private void selectLeaf(int newPosition) {
    if (newPosition != position) {
      position = newPosition;
      loadLeaf(position, leaf);
    }
  }

  private void loadLeaf(int leafPosition, IndexLeaf copy) {
    long offset = getOffset((int) leaves[leafPosition]);
    memory.read(offset, copy.getBytes(), 0, FIRST_ENTRY);
    memory.read(offset, copy.getBytes(), 0, Bytes.getUnsignedShort(copy.getBytes(), 0));
  }

  private void storeLeaf(int leafPosition) {
    int number = (int) leaves[leafPosition];
    long slot = getSlot(leaf.getBytes(), FIRST_ENTRY + ENTRY_HEADER_BYTES);
    leaves[leafPosition] = slot << Integer.SIZE | number;
    memory.write(getOffset(number), leaf.getBytes(), 0, leaf.getLength());
  }

  private static int getSlot(byte[] bytes, int keyOffset) {
    return Byte.toUnsignedInt(bytes[keyOffset]) << Byte.SIZE
        | Byte.toUnsignedInt(bytes[keyOffset + 1]);
  }

  private static long getOffset(int number) {
    return (long) number * IndexLeaf.BYTES;
  }
}
