package io.lineal.core.partition;

import java.util.Arrays;

/**
 * Entries of {@code long} fields, in arrival order, by write ID and by the hash of their key.
 *
 * <p>Entries sit in a ring of pages and have consecutive numbers. Two hash tables chain them from
 * newest to oldest. A chain ends at the first number below {@code oldest}, so a removal only has to
 * advance that counter. Empty pages are dropped, so a burst of writes keeps little memory.
 */
final class WriteTable {
  /** The number of no entry. */
  static final long NONE = -1;

  static final int KEY_HASH = 0;
  static final int WRITE_ID = 1;

  /** The link to the previous entry by ID, above the link to the previous entry by key. */
  private static final int LINKS = 2;

  /** The index of the first field that the owner defines. */
  static final int FIRST_FIELD = 3;

  private static final int INITIAL_CAPACITY = 64;

  /** Links wrap around after the first few writes, so that tests cover it. */
  private static final long FIRST_NUMBER = (1L << Integer.SIZE) - 10;

  private static final int PAGE_ENTRY_COUNT = 256;
  private static final long[] NO_PAGE = {};

  private final int entryLength;
  private long[][] pages = createPageTable(INITIAL_CAPACITY);
  private long[] sparePage = NO_PAGE;
  private int[] newestById = new int[INITIAL_CAPACITY];
  private int[] newestByKey = new int[INITIAL_CAPACITY];
  private long oldest = FIRST_NUMBER;
  private long next = FIRST_NUMBER;

  /** {@code entryLength} counts the fields below {@link #FIRST_FIELD} too. */
  WriteTable(int entryLength) {
    this.entryLength = entryLength;
  }

  long getOldestNumber() {
    return oldest;
  }

  /** Returns a number above that of every entry that was added so far. */
  long getNextNumber() {
    return next;
  }

  int getCount() {
    return (int) (next - oldest);
  }

  /** Returns the number of a new entry, whose other fields the caller must set. */
  long addEntry(long keyHash, long writeId) {
    if (next - oldest == newestById.length) {
      growTable();
    }
    acquirePage(next);
    setField(next, KEY_HASH, keyHash);
    setField(next, WRITE_ID, writeId);
    linkEntry(next);
    return next++;
  }

  /** Returns the number of the newest entry of that write, or {@link #NONE}. */
  long findEntry(long keyHash, long writeId) {
    long number = resolveLink(newestById[getBucket(keyHash ^ writeId)], next);
    while (number >= oldest) {
      if (getField(number, WRITE_ID) == writeId && getField(number, KEY_HASH) == keyHash) {
        return number;
      }
      number = resolveLink((int) (getField(number, LINKS) >>> Integer.SIZE), number);
    }
    return NONE;
  }

  /** Returns the number of the newest entry with {@code keyHash}, or {@link #NONE}. */
  long findNewestOfKey(long keyHash) {
    return followKeyChain(keyHash, resolveLink(newestByKey[getBucket(keyHash)], next));
  }

  /** Returns the number of the previous entry with the same key hash, or {@link #NONE}. */
  long findPreviousOfKey(long number) {
    return followKeyChain(getField(number, KEY_HASH), getPreviousInKeyBucket(number));
  }

  private long followKeyChain(long keyHash, long startNumber) {
    long number = startNumber;
    while (number >= oldest && getField(number, KEY_HASH) != keyHash) {
      number = getPreviousInKeyBucket(number);
    }
    return number >= oldest ? number : NONE;
  }

  private long getPreviousInKeyBucket(long number) {
    return resolveLink((int) getField(number, LINKS), number);
  }

  void removeOldest() {
    if (getOffset(oldest + 1) == 0) {
      sparePage = pages[getPageIndex(pages, oldest)];
      pages[getPageIndex(pages, oldest)] = NO_PAGE;
    }
    oldest++;
  }

  long getField(long number, int field) {
    return pages[getPageIndex(pages, number)][getOffset(number) + field];
  }

  void setField(long number, int field, long value) {
    pages[getPageIndex(pages, number)][getOffset(number) + field] = value;
  }

  private void linkEntry(long number) {
    long[] entries = pages[getPageIndex(pages, number)];
    int offset = getOffset(number);
    int idBucket = getBucket(entries[offset + KEY_HASH] ^ entries[offset + WRITE_ID]);
    int keyBucket = getBucket(entries[offset + KEY_HASH]);
    entries[offset + LINKS] =
        ((long) newestById[idBucket] << Integer.SIZE)
            | Integer.toUnsignedLong(newestByKey[keyBucket]);
    newestById[idBucket] = (int) number;
    newestByKey[keyBucket] = (int) number;
  }

  /**
   * Returns the highest number below {@code limit} whose low 32 bits are {@code link}. An unused or
   * very old link can lead into another chain, which is harmless: lookups compare the key's hash.
   */
  private static long resolveLink(int link, long limit) {
    return limit - 1 - Integer.toUnsignedLong((int) (limit - 1) - link);
  }

  private void growTable() {
    int capacity = 2 * newestById.length;
    long[][] previousPages = pages;
    pages = createPageTable(capacity);
    newestById = new int[capacity];
    newestByKey = new int[capacity];
    for (long number = oldest; number < next; number++) {
      pages[getPageIndex(pages, number)] = previousPages[getPageIndex(previousPages, number)];
      linkEntry(number);
    }
  }

  /** Reuses the last empty page: a new one would live long enough to need a full collection. */
  private void acquirePage(long number) {
    int index = getPageIndex(pages, number);
    if (pages[index].length == 0) {
      pages[index] = sparePage.length == 0 ? new long[PAGE_ENTRY_COUNT * entryLength] : sparePage;
      sparePage = NO_PAGE;
    }
  }

  /** Has room for twice {@code capacity}, because the first and the last page are partly used. */
  private static long[][] createPageTable(int capacity) {
    long[][] table = new long[2 * Math.ceilDiv(capacity, PAGE_ENTRY_COUNT)][];
    Arrays.fill(table, NO_PAGE);
    return table;
  }

  private static int getPageIndex(long[][] table, long number) {
    return (int) (number / PAGE_ENTRY_COUNT) & (table.length - 1);
  }

  private int getOffset(long number) {
    return ((int) number & (PAGE_ENTRY_COUNT - 1)) * entryLength;
  }

  private int getBucket(long hash) {
    return (int) hash & (newestById.length - 1);
  }
}
