package io.lineal.bench.verify;

import io.lineal.bench.workload.Hashes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * The highest version that each site has returned for the users of other shares, which only
 * multi-reads reach. Memory follows the keys that were read. Thread-safe.
 */
final class ForeignVersions {
  /** Small tables grow without a pause that would count as latency. */
  private static final int TABLES_PER_SITE = 1024;

  private final Table[] tables;

  ForeignVersions(int siteCount) {
    tables = new Table[siteCount * TABLES_PER_SITE];
    Arrays.setAll(tables, _ -> new Table());
  }

  int getVersion(int user, int site) {
    return getTable(user, site).getVersion(user);
  }

  void raiseVersion(int user, int site, int version) {
    getTable(user, site).raiseVersion(user, version);
  }

  private Table getTable(int user, int site) {
    return tables[site * TABLES_PER_SITE + user % TABLES_PER_SITE];
  }

  /** Linear probing. An entry has the user in its high half, and a positive version in the low. */
  private static final class Table {
    private MemorySegment entries = MemorySegment.ofArray(new long[2]);
    private int capacity = 2;
    private int count;

    synchronized int getVersion(int user) {
      return (int) entries.getAtIndex(ValueLayout.JAVA_LONG, findIndex(user));
    }

    synchronized void raiseVersion(int user, int version) {
      int previous = getVersion(user);
      if (version > previous) {
        putEntry((long) user << 32 | version);
        if (previous == 0 && 4L * ++count > 3L * capacity) {
          grow();
        }
      }
    }

    private void grow() {
      MemorySegment previous = entries;
      capacity *= 2;
      entries = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, capacity);
      for (int index = 0; index < capacity / 2; index++) {
        long entry = previous.getAtIndex(ValueLayout.JAVA_LONG, index);
        if (entry != 0) {
          putEntry(entry);
        }
      }
    }

    private void putEntry(long entry) {
      entries.setAtIndex(ValueLayout.JAVA_LONG, findIndex((int) (entry >>> 32)), entry);
    }

    private int findIndex(int user) {
      for (int index = (int) Hashes.computeHash(0, user); ; index++) {
        long entry = entries.getAtIndex(ValueLayout.JAVA_LONG, index & (capacity - 1));
        if (entry == 0 || entry >>> 32 == user) {
          return index & (capacity - 1);
        }
      }
    }
  }
}
