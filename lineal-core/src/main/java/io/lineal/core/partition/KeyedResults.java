package io.lineal.core.partition;

import static io.lineal.protocol.IdempotencyStamp.MAX_AHEAD_MILLIS;
import static io.lineal.protocol.IdempotencyStamp.RETENTION_MILLIS;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.Formats;
import io.lineal.core.format.KeyedWrite;
import io.lineal.core.format.KeyedWrites;
import io.lineal.protocol.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * T7: the results of the writes with an idempotency key. The clock decides only when one is
 * forgotten. That raises the {@link KeyFloor}, which alone keeps it from being applied again.
 */
public final class KeyedResults {
  /** An entry, and its share of the two hash tables just after they have doubled. */
  private static final int ENTRY_BYTES = 72;

  private static final int VERSION = WriteTable.FIRST_FIELD;
  private static final int RESULT = VERSION + 1;
  private static final int FINGERPRINT = RESULT + 1;
  private static final int STATE = FINGERPRINT + 1;

  private final LongSupplier earliestMillis;
  private final LongSupplier latestMillis;
  private final int maxCount;
  private final KeyFloor floor = new KeyFloor();
  private final WriteTable table = new WriteTable(STATE + 1);

  /**
   * The results whose time is far ahead after a step of the clock. In {@link #table} they would
   * delay the removal of all later ones, and as a floor they would refuse every new key.
   */
  private final WriteTable deferred = new WriteTable(STATE + 1);

  private final List<WriteTable> tables = List.of(table, deferred);

  /** A restart keeps the seed of its checkpoint, which has only the hashes of the keys. */
  private long hashSeed = Key.getHashSeed();

  /** The two clocks are the estimates of the {@link ExpiryClock}. */
  public KeyedResults(long maxBytes, LongSupplier earliestMillis, LongSupplier latestMillis) {
    this.maxCount = Math.clamp(maxBytes / ENTRY_BYTES, 1, 1 << 24);
    this.earliestMillis = earliestMillis;
    this.latestMillis = latestMillis;
  }

  public KeyFloor getFloor() {
    return floor;
  }

  public int getCount() {
    return table.getCount() + deferred.getCount();
  }

  /** Returns false if a master must refuse new keys. The last fifth is for moves and copies. */
  public boolean hasRoom() {
    return getCount() < maxCount - maxCount / 5;
  }

  public @Nullable KeyedWrite find(Key key, long writeId) {
    return find(computeHash(key), writeId);
  }

  private @Nullable KeyedWrite find(long keyHash, long writeId) {
    for (WriteTable source : tables) {
      long number = source.findEntry(keyHash, writeId);
      if (number != WriteTable.NONE) {
        return getWrite(source, number);
      }
    }
    return null;
  }

  /** Returns the writes to {@code key}, but stops at one more than {@code maxWriteCount}. */
  KeyedWrites collect(Key key, int maxWriteCount) {
    if (getCount() == 0 && floor.getMillis() == 0) {
      return KeyedWrites.NONE;
    }
    long keyHash = computeHash(key);
    List<KeyedWrite> writes = new ArrayList<>();
    for (WriteTable source : tables) {
      for (long number = source.findNewestOfKey(keyHash);
          number != WriteTable.NONE && writes.size() <= maxWriteCount;
          number = source.findPreviousOfKey(number)) {
        writes.add(getWrite(source, number));
      }
    }
    return new KeyedWrites(floor.getMillis(), writes.reversed());
  }

  /** Like {@link RecentWrites#addWritesOf}, for a change that has a record. */
  void addWritesOf(Change change, Key key, int ownSite) {
    int masterSite = change.getNextMasterSite();
    KeyedWrites carried = change.getKeyedWrites();
    if (!carried.isEmpty()) {
      floor.raiseTo(carried.floorMillis());
      for (KeyedWrite write : carried.writes()) {
        floor.recordWrite(masterSite, write);
        add(key, write);
      }
    }
    if (change.hasStamp()) {
      KeyedWrite write = KeyedWrite.ofMutation(change);
      floor.recordWrite(masterSite, write);
      if (change.getOrigin() == ownSite || change.getOrigin() != masterSite) {
        add(key, write);
      }
    }
  }

  /** Applies a change of the kind {@code OUTCOME}. */
  void addOutcome(Change outcome) {
    KeyedWrites carried = outcome.getKeyedWrites();
    floor.raiseTo(carried.floorMillis());
    carried.writes().forEach(write -> add(outcome.getOutcomeKey(), write));
  }

  public void add(Key key, KeyedWrite write) {
    long keyHash = computeHash(key);
    if (find(keyHash, write.writeId()) == null) {
      add(keyHash, write);
    }
  }

  private void add(long keyHash, KeyedWrite write) {
    if (getCount() >= maxCount) {
      forgetOldest(table.getCount() > 0 ? table : deferred);
    }
    floor.recordRejection(write);
    addEntry(table, keyHash, write);
  }

  private static void addEntry(WriteTable target, long keyHash, KeyedWrite write) {
    long number = target.addEntry(keyHash, write.writeId());
    target.setField(number, VERSION, write.versionAndMaster());
    target.setField(number, RESULT, write.result());
    target.setField(number, FINGERPRINT, write.fingerprint());
    target.setField(number, STATE, write.state());
  }

  /** The lower estimate of the time lags after a step, so it counts only while there is room. */
  public void removeExpired() {
    if (getCount() == 0) {
      return;
    }
    long nowMillis = (hasRoom() ? earliestMillis : latestMillis).getAsLong();
    if (deferred.getCount() > 0) {
      floor.limitRejections(latestMillis.getAsLong());
    }
    forgetUpTo(deferred, nowMillis - RETENTION_MILLIS);
    forgetUpTo(table, nowMillis - RETENTION_MILLIS);
    while (table.getCount() > 0
        && getOldest(table).getCreatedMillis() > nowMillis + 2 * MAX_AHEAD_MILLIS) {
      long keyHash = table.getField(table.getOldestNumber(), WriteTable.KEY_HASH);
      addEntry(deferred, keyHash, getOldest(table));
      table.removeOldest();
    }
  }

  private void forgetUpTo(WriteTable source, long createdMillis) {
    while (source.getCount() > 0 && getOldest(source).getCreatedMillis() <= createdMillis) {
      forgetOldest(source);
    }
  }

  private void forgetOldest(WriteTable source) {
    floor.raiseTo(getOldest(source).getCreatedMillis());
    source.removeOldest();
  }

  /** Returns a number above that of every result that was added so far. */
  long getNextNumber() {
    return table.getNextNumber();
  }

  /**
   * Appends the floor and the results below {@code endNumber} to a checkpoint, whose replay
   * restores the later ones. Appends nothing if no key was ever used.
   */
  void store(ByteSink output, long endNumber) {
    if (getCount() == 0 && floor.isUnused()) {
      return;
    }
    floor.write(output);
    int tableCount = (int) Math.max(endNumber - table.getOldestNumber(), 0);
    output.putLong(hashSeed).putInt(deferred.getCount() + tableCount);
    storeOldest(output, deferred, deferred.getCount());
    storeOldest(output, table, tableCount);
  }

  private static void storeOldest(ByteSink output, WriteTable source, int count) {
    for (int index = 0; index < count; index++) {
      long number = source.getOldestNumber() + index;
      getWrite(source, number).write(output.putLong(source.getField(number, WriteTable.KEY_HASH)));
    }
  }

  /** Reads what {@link #store} has appended, if anything remains in {@code input}. */
  void restore(ByteBuffer input) {
    if (!input.hasRemaining()) {
      return;
    }
    floor.restore(input);
    hashSeed = input.getLong();
    for (int count = Formats.readCount(input); count > 0; count--) {
      add(input.getLong(), KeyedWrite.read(input));
    }
  }

  private long computeHash(Key key) {
    return hashSeed == Key.getHashSeed() ? key.getHash() : key.computeHash(hashSeed);
  }

  private static KeyedWrite getOldest(WriteTable source) {
    return getWrite(source, source.getOldestNumber());
  }

  private static KeyedWrite getWrite(WriteTable source, long number) {
    return new KeyedWrite(
        source.getField(number, WriteTable.WRITE_ID),
        source.getField(number, VERSION),
        source.getField(number, RESULT),
        source.getField(number, FINGERPRINT),
        source.getField(number, STATE));
  }
}
