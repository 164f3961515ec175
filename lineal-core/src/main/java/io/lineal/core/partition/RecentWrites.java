package io.lineal.core.partition;

import io.lineal.core.format.Change;
import io.lineal.core.format.RecentWrite;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * T1: the results of recent writes, by write ID and by key.
 *
 * <p>Entries sit in a ring of pages in arrival order and have consecutive numbers. Two hash tables
 * chain them from newest to oldest. A chain ends at the first number below {@code oldest}, so
 * expiry only has to advance that counter. Expired pages are dropped, so a burst of writes keeps
 * little memory.
 */
public final class RecentWrites {
  /** Longer than any timeout, with room for clock drift. */
  public static final int RETENTION_MILLIS = (int) Limits.MAX_TIMEOUT.toMillis() + 1000;

  private static final int INITIAL_CAPACITY = 64;

  /** Links wrap around after the first few writes, so that tests cover it. */
  private static final long FIRST_NUMBER = (1L << Integer.SIZE) - 10;

  private static final int KEY_HASH = 0;
  private static final int WRITE_ID = 1;
  private static final int VERSION = 2;
  private static final int RESULT = 3;
  private static final int EXPIRY_NANOS = 4;

  /** The link to the previous entry by ID, above the link to the previous entry by key. */
  private static final int LINKS = 5;

  private static final int ENTRY_LENGTH = 6;
  private static final int PAGE_ENTRY_COUNT = 256;
  private static final long[] NO_PAGE = {};

  private final LongSupplier clockNanos;
  private long[][] pages = createPageTable(INITIAL_CAPACITY);
  private long[] sparePage = NO_PAGE;
  private int[] newestById = new int[INITIAL_CAPACITY];
  private int[] newestByKey = new int[INITIAL_CAPACITY];
  private long oldest = FIRST_NUMBER;
  private long next = FIRST_NUMBER;
  private @Nullable StoredWrites restored;
  private long restoredNanos;

  public RecentWrites(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /** Adds the writes of {@code checkpoint}. They stay aside until their key is used. */
  void restore(byte[] checkpoint) {
    StoredWrites writes = StoredWrites.parse(checkpoint);
    restored = writes.isEmpty() ? null : writes;
    restoredNanos = clockNanos.getAsLong();
  }

  /** Returns true if there are at most {@code maxCount} writes, and none is still set aside. */
  boolean isStorable(int maxCount) {
    removeExpired(clockNanos.getAsLong());
    return findRestored() == null && next - oldest <= maxCount;
  }

  /** Passes on the writes that have not expired. Requires {@link #isStorable}. */
  void store(StoredWrites.Encoder encoder) {
    for (long number = oldest; number < next; number++) {
      RecentWrite write = getUnexpired(number);
      if (write != null) {
        encoder.add(getField(number, KEY_HASH), write);
      }
    }
  }

  public void add(Key key, RecentWrite write) {
    addWrite(key, write, clockNanos.getAsLong());
  }

  /**
   * Remembers the write IDs in {@code change}. Only a master answers retries, and a move brings it
   * the key's recent writes (B3). So a mutation of another site than {@code ownSite} is remembered
   * only if it is a move, because a copy from this replica may reach the new master in its place.
   */
  void addWritesOf(Change change, Key key, int ownSite) {
    for (int index = 0; index < change.getRecentWriteCount(); index++) {
      RecentWrite write = change.getRecentWrite(index);
      if (find(key, write.writeId()) == null) {
        add(key, write);
      }
    }
    int origin = change.getOrigin();
    if (change.isMutation() && (origin == ownSite || origin != change.getNextMasterSite())) {
      add(key, RecentWrite.of(change, RETENTION_MILLIS));
    }
  }

  private void addWrite(Key key, RecentWrite write, long startNanos) {
    removeExpired(startNanos);
    if (next - oldest == newestById.length) {
      growTable();
    }
    long[] entries = acquirePage(next);
    int offset = getOffset(next);
    entries[offset + KEY_HASH] = key.getHash();
    entries[offset + WRITE_ID] = write.writeId();
    entries[offset + VERSION] = write.encodeVersionAndMaster();
    entries[offset + RESULT] = write.result();
    entries[offset + EXPIRY_NANOS] =
        startNanos + TimeUnit.MILLISECONDS.toNanos(write.remainingMillis());
    linkWrite(next++);
  }

  /** Returns the result of {@code writeId}, or null if it is not known or has expired. */
  public @Nullable RecentWrite find(Key key, long writeId) {
    adoptRestored(key);
    long number = resolveLink(newestById[getBucket(key.getHash() ^ writeId)], next);
    while (number >= oldest) {
      if (getField(number, WRITE_ID) == writeId && getField(number, KEY_HASH) == key.getHash()) {
        return getUnexpired(number);
      }
      number = resolveLink((int) (getField(number, LINKS) >>> Integer.SIZE), number);
    }
    return null;
  }

  /** Returns the writes to {@code key}, or null if there are too many to send with a record. */
  public @Nullable List<RecentWrite> collect(Key key) {
    adoptRestored(key);
    List<RecentWrite> writes = new ArrayList<>();
    long number = resolveLink(newestByKey[getBucket(key.getHash())], next);
    while (number >= oldest && writes.size() <= Change.MAX_RECENT_WRITE_COUNT) {
      RecentWrite write = getField(number, KEY_HASH) == key.getHash() ? getUnexpired(number) : null;
      if (write != null) {
        writes.add(write);
      }
      number = resolveLink((int) getField(number, LINKS), number);
    }
    return writes.size() <= Change.MAX_RECENT_WRITE_COUNT ? writes : null;
  }

  private void adoptRestored(Key key) {
    StoredWrites writes = findRestored();
    if (writes != null) {
      writes.removeWrites(key).forEach(write -> addWrite(key, write, restoredNanos));
    }
  }

  private @Nullable StoredWrites findRestored() {
    if (restored != null
        && clockNanos.getAsLong() - restoredNanos
            > TimeUnit.MILLISECONDS.toNanos(RETENTION_MILLIS)) {
      restored = null;
    }
    return restored;
  }

  /** Returns a number above that of every write that was added so far. */
  long getNextNumber() {
    return next;
  }

  /** Forgets the writes that were added before {@link #getNextNumber} returned {@code number}. */
  void removeBefore(long number) {
    while (oldest < number) {
      removeOldest();
    }
  }

  private void removeExpired(long nowNanos) {
    while (oldest < next && getField(oldest, EXPIRY_NANOS) - nowNanos < 0) {
      removeOldest();
    }
  }

  private void removeOldest() {
    if (getOffset(oldest + 1) == 0) {
      sparePage = pages[getPageIndex(pages, oldest)];
      pages[getPageIndex(pages, oldest)] = NO_PAGE;
    }
    oldest++;
  }

  private @Nullable RecentWrite getUnexpired(long number) {
    long remainingNanos = getField(number, EXPIRY_NANOS) - clockNanos.getAsLong();
    if (remainingNanos <= 0) {
      return null;
    }
    int remainingMillis = (int) Math.ceilDiv(remainingNanos, TimeUnit.MILLISECONDS.toNanos(1));
    return RecentWrite.decode(
        getField(number, WRITE_ID),
        getField(number, VERSION),
        getField(number, RESULT),
        remainingMillis);
  }

  private void linkWrite(long number) {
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
      linkWrite(number);
    }
  }

  /** Reuses the last expired page: a new one would live long enough to need a full collection. */
  private long[] acquirePage(long number) {
    int index = getPageIndex(pages, number);
    if (pages[index].length == 0) {
      pages[index] = sparePage.length == 0 ? new long[PAGE_ENTRY_COUNT * ENTRY_LENGTH] : sparePage;
      sparePage = NO_PAGE;
    }
    return pages[index];
  }

  private long getField(long number, int field) {
    return pages[getPageIndex(pages, number)][getOffset(number) + field];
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

  private static int getOffset(long number) {
    return ((int) number & (PAGE_ENTRY_COUNT - 1)) * ENTRY_LENGTH;
  }

  private int getBucket(long hash) {
    return (int) hash & (newestById.length - 1);
  }
}
