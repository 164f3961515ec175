package io.lineal.store.log;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Limits;
import java.util.Arrays;

/**
 * A heap copy of one leaf of a {@link LeafList}, with a cursor. A leaf is its u16 length, then its
 * entries in key order:
 *
 * <pre>
 * u8   bytes that the key shares with the previous one, at most 255
 * u16  suffix length * 32 + length of the varints - 6
 *      the key's suffix
 * u24  file number;  u24 offset
 *      varints: sites, entry length, record length, version, sequence, field mask
 * </pre>
 */
final class IndexLeaf {
  static final int FIRST_ENTRY = Short.BYTES;
  static final int ENTRY_HEADER_BYTES = 3;
  static final int MAX_KEY_BYTES = Short.BYTES + Limits.MAX_KEY_BYTES;

  private static final int MAX_SHARED_BYTES = 255;
  private static final int VARINT_LENGTH_BITS = 5;
  private static final int VARINT_LENGTH_MASK = (1 << VARINT_LENGTH_BITS) - 1;
  private static final int VARINT_COUNT = 6;
  private static final int MIN_VALUE_BYTES = 6 + VARINT_COUNT;
  private static final int MAX_EDIT_BYTES =
      2 * ENTRY_HEADER_BYTES + MAX_KEY_BYTES + MIN_VALUE_BYTES + VARINT_LENGTH_MASK;

  private final int maxLength;

  /** Has room for one entry more than a leaf, which is then split. */
  private final byte[] bytes;

  private final byte[] edit = new byte[MAX_EDIT_BYTES];
  private final byte[] currentKey = new byte[MAX_KEY_BYTES];
  private int cursor;
  private boolean found;

  /** What the sought key shares with the entry before the cursor, and with the one at it. */
  private int sharedWithPrevious;

  private int sharedWithNext;

  IndexLeaf(int maxLength) {
    this.maxLength = maxLength;
    bytes = new byte[maxLength + MAX_EDIT_BYTES];
  }

  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return Bytes.getUnsignedShort(bytes, 0);
  }

  void setLength(int length) {
    Bytes.putShort(bytes, 0, length);
  }

  int getCursor() {
    return cursor;
  }

  static int getSuffixLength(byte[] leaf, int entry) {
    return Bytes.getUnsignedShort(leaf, entry + 1) >>> VARINT_LENGTH_BITS;
  }

  /** Moves the cursor to the first entry that is not below the key, and returns true if equal. */
  boolean seek(byte[] key, int keyLength) {
    int end = getLength();
    int matched = 0;
    int entry = FIRST_ENTRY;
    found = false;
    for (; entry < end; entry = getNextEntry(entry)) {
      int shared = getSharedLength(entry);
      if (shared < matched) {
        sharedWithNext = shared;
        break;
      }
      if (shared == matched) {
        int suffix = entry + ENTRY_HEADER_BYTES;
        int suffixEnd = suffix + getSuffixLength(bytes, entry);
        // Most differ in the first byte, for which a library call is slow.
        int index =
            suffix < suffixEnd && matched < keyLength && bytes[suffix] != key[matched]
                ? 0
                : Arrays.mismatch(bytes, suffix, suffixEnd, key, matched, keyLength);
        found = index < 0;
        sharedWithNext = Math.min(matched + index, MAX_SHARED_BYTES);
        if (found
            || matched + index == keyLength
            || (suffix + index < suffixEnd
                && Byte.compareUnsigned(bytes[suffix + index], key[matched + index]) > 0)) {
          break;
        }
        matched = sharedWithNext;
      }
    }
    cursor = entry;
    sharedWithPrevious = matched;
    return found;
  }

  IndexEntry getValue() {
    ByteCursor input =
        new ByteCursor(bytes, cursor + ENTRY_HEADER_BYTES + getSuffixLength(bytes, cursor));
    int fileNumber = input.getInt24();
    int offset = input.getInt24();
    int sites = (int) input.getVarint();
    return new IndexEntry(
        fileNumber,
        offset,
        (int) input.getVarint(),
        (int) input.getVarint(),
        sites,
        input.getVarint(),
        input.getVarint(),
        input.getVarint());
  }

  /** Inserts or replaces the key of the last {@link #seek}, and returns the changed bytes' end. */
  int put(byte[] key, int keyLength, IndexEntry value) {
    int suffixLength = keyLength - sharedWithPrevious;
    ByteCursor output = new ByteCursor(edit, ENTRY_HEADER_BYTES);
    output.put(key, sharedWithPrevious, suffixLength);
    output.putInt24(value.fileNumber()).putInt24(value.offset());
    int varints = output.getOffset();
    output.putVarint(value.sites());
    output.putVarint(value.length()).putVarint(value.recordLength());
    output.putVarint(value.version()).putVarint(value.sequence()).putVarint(value.fieldMask());
    int editLength = output.getOffset();
    if (value.version() < 0 || value.sequence() < 0) { // Their varints would be too long.
      throw new IllegalArgumentException("negative version or sequence in " + value);
    }
    putHeader(0, sharedWithPrevious, suffixLength, editLength - varints - VARINT_COUNT);
    if (found) {
      return replaceWithEdit(getNextEntry(cursor), editLength);
    }
    if (cursor == getLength()) {
      return replaceWithEdit(cursor, editLength);
    }
    int trimmedLength = sharedWithNext - getSharedLength(cursor);
    putShiftedHeader(editLength, cursor, trimmedLength);
    return replaceWithEdit(
        cursor + ENTRY_HEADER_BYTES + trimmedLength, editLength + ENTRY_HEADER_BYTES);
  }

  /** Removes the entry that the last {@link #seek} of {@code key} found. */
  void remove(byte[] key) {
    int next = getNextEntry(cursor);
    int shared = getSharedLength(cursor);
    if (next == getLength() || getSharedLength(next) <= shared) {
      replaceWithEdit(next, 0);
    } else {
      unshareBytes(next, key, shared);
    }
  }

  /**
   * Returns the entry at which an overfull leaf is best split after a {@link #put}. Keys often
   * arrive in ascending order within their slot, and leaves that were halved would stay half empty.
   */
  int findSplitEntry() {
    int next = getNextEntry(cursor);
    if (next == getLength()) {
      return cursor;
    }
    if (cursor > maxLength / 2 && next <= maxLength && isCursorAtRunEnd()) {
      return next;
    }
    return findEntryBefore(getLength() / 2);
  }

  /** Returns true if no key of the same slot follows the cursor's in this leaf. */
  boolean isCursorAtRunEnd() {
    int next = getNextEntry(cursor);
    return next == getLength() || getSharedLength(next) < Short.BYTES;
  }

  /** Returns the last entry that starts by {@code offset}, which is beyond the first entry. */
  int findEntryBefore(int offset) {
    int entry = FIRST_ENTRY;
    while (getNextEntry(entry) <= Math.min(offset, getLength() - 1)) {
      entry = getNextEntry(entry);
    }
    return entry;
  }

  /** Removes the entries before {@code entry}. */
  void removeBefore(int entry) {
    for (rewind(); cursor < entry; advance()) {
      decodeKey();
    }
    rewind();
    unshareBytes(entry, currentKey, 0);
  }

  /** Appends the entries of a leaf whose keys are all greater. */
  void append(IndexLeaf other) {
    other.rewind();
    int keyLength = other.decodeKey();
    seek(other.currentKey, keyLength);
    put(other.currentKey, keyLength, other.getValue());
    other.advance();
    int restLength = other.getLength() - other.cursor;
    System.arraycopy(other.bytes, other.cursor, bytes, getLength(), restLength);
    setLength(getLength() + restLength);
  }

  void rewind() {
    cursor = FIRST_ENTRY;
  }

  boolean hasEntry() {
    return cursor < getLength();
  }

  void advance() {
    cursor = getNextEntry(cursor);
  }

  /** Prepares {@link #decodeKey} for the entry at which a {@link #seek} of {@code key} ended. */
  void setPreviousKey(byte[] key, int keyLength) {
    System.arraycopy(key, 0, currentKey, 0, keyLength);
  }

  /** Updates {@link #getCurrentKey}, which must have the previous key, and returns its length. */
  int decodeKey() {
    int shared = getSharedLength(cursor);
    int suffixLength = getSuffixLength(bytes, cursor);
    System.arraycopy(bytes, cursor + ENTRY_HEADER_BYTES, currentKey, shared, suffixLength);
    return shared + suffixLength;
  }

  byte[] getCurrentKey() {
    return currentKey;
  }

  /** Removes the entries from the cursor to {@code entry}, which then shares {@code shared}. */
  private void unshareBytes(int entry, byte[] previousKey, int shared) {
    int addedLength = getSharedLength(entry) - shared;
    putShiftedHeader(0, entry, -addedLength);
    System.arraycopy(previousKey, shared, edit, ENTRY_HEADER_BYTES, addedLength);
    replaceWithEdit(entry + ENTRY_HEADER_BYTES, ENTRY_HEADER_BYTES + addedLength);
  }

  /** Encodes the header that {@code entry} has if it shares {@code shift} bytes more. */
  private void putShiftedHeader(int editOffset, int entry, int shift) {
    putHeader(
        editOffset,
        getSharedLength(entry) + shift,
        getSuffixLength(bytes, entry) - shift,
        bytes[entry + 1] & VARINT_LENGTH_MASK);
  }

  private void putHeader(int editOffset, int shared, int suffixLength, int varintLength) {
    edit[editOffset] = (byte) shared;
    Bytes.putShort(edit, editOffset + 1, suffixLength << VARINT_LENGTH_BITS | varintLength);
  }

  /** Replaces the bytes from the cursor to {@code end}, and returns the changed bytes' end. */
  private int replaceWithEdit(int end, int editLength) {
    int editEnd = cursor + editLength;
    if (editEnd != end) {
      System.arraycopy(bytes, end, bytes, editEnd, getLength() - end);
      setLength(getLength() + editEnd - end);
    }
    System.arraycopy(edit, 0, bytes, cursor, editLength);
    return editEnd == end ? end : getLength();
  }

  int getSharedLength(int entry) {
    return Byte.toUnsignedInt(bytes[entry]);
  }

  private int getNextEntry(int entry) {
    int lengths = Bytes.getUnsignedShort(bytes, entry + 1);
    return entry
        + ENTRY_HEADER_BYTES
        + MIN_VALUE_BYTES
        + (lengths >>> VARINT_LENGTH_BITS)
        + (lengths & VARINT_LENGTH_MASK);
  }
}
