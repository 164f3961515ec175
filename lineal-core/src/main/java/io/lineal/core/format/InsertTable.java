package io.lineal.core.format;

import io.lineal.protocol.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * M9: the insert records of a partition. A key belongs to the record with its longest prefix.
 *
 * <p>Every change, also one that adds or removes a record, is made by the master of the keys that
 * it affects, and raises their version. So each key has one sequence of masters, and two tables
 * merge key by key, with no tombstone for a removed prefix (journal/insert-prefixes.md).
 *
 * @param records sorted by prefix. The first is the <b>default record</b>, whose prefix is empty
 */
public record InsertTable(List<InsertRecord> records) {
  /** Set in the default record's master site if other records follow, which 0.1.0 did not have. */
  private static final int HAS_PREFIXES_FLAG = 0x80;

  public static InsertTable createInitial(int masterSite, SequenceVector after) {
    return new InsertTable(List.of(InsertRecord.createDefault(0, masterSite, after)));
  }

  static InsertTable read(ByteBuffer input) {
    long version = input.getLong();
    int masterAndFlag = Byte.toUnsignedInt(input.get());
    InsertRecord defaultRecord =
        InsertRecord.createDefault(
            version, masterAndFlag & ~HAS_PREFIXES_FLAG, SequenceVector.read(input));
    if ((masterAndFlag & HAS_PREFIXES_FLAG) == 0) {
      return new InsertTable(List.of(defaultRecord));
    }
    InsertRecord[] records = new InsertRecord[1 + Formats.readCount(input)];
    records[0] = defaultRecord;
    for (int index = 1; index < records.length; index++) {
      KeyPrefix prefix = KeyPrefix.read(input);
      if (prefix.compareTo(records[index - 1].prefix()) <= 0) {
        throw new IllegalArgumentException("insert record " + index + " is out of order");
      }
      records[index] =
          new InsertRecord(
              prefix, input.get(), input.getLong(), input.get(), SequenceVector.read(input));
    }
    return new InsertTable(List.of(records));
  }

  void write(ByteSink output) {
    InsertRecord defaultRecord = getDefaultRecord();
    boolean hasPrefixes = records.size() > 1;
    output.putLong(defaultRecord.version());
    output.putByte(defaultRecord.masterSite() | (hasPrefixes ? HAS_PREFIXES_FLAG : 0));
    defaultRecord.after().write(output);
    if (hasPrefixes) {
      output.putInt(records.size() - 1);
      for (InsertRecord record : getPrefixRecords()) {
        record.prefix().write(output);
        output.putByte(record.homeSite()).putLong(record.version()).putByte(record.masterSite());
        record.after().write(output);
      }
    }
  }

  public InsertRecord getDefaultRecord() {
    return records.getFirst();
  }

  /** Returns all records except the default one. */
  public List<InsertRecord> getPrefixRecords() {
    return records.subList(1, records.size());
  }

  /** Returns the index in {@link #records} of the record that {@code key} belongs to. */
  public int findIndex(byte[] key) {
    int index = records.size() - 1;
    while (index > 0 && !records.get(index).prefix().isPrefixOf(key)) {
      index--;
    }
    return index;
  }

  public InsertRecord findRecord(Key key) {
    return records.get(findIndex(key.getBytes()));
  }

  /** Returns the record of {@code prefix}, or else the one that would be its parent. */
  public InsertRecord findRecord(KeyPrefix prefix) {
    return records.get(findIndex(prefix.getBytes()));
  }

  /** Returns the record that would have the keys of {@code record} without it. */
  public InsertRecord findParent(InsertRecord record) {
    byte[] prefix = record.prefix().getBytes();
    return records.get(findIndex(Arrays.copyOf(prefix, prefix.length - 1)));
  }

  public boolean hasMaster(int site) {
    return records.stream().anyMatch(record -> record.masterSite() == site);
  }

  /** Returns true if each key has the same version and master in {@code other}. */
  public boolean hasSameMasters(InsertTable other) {
    if (records.size() != other.records.size()) {
      return false;
    }
    for (int index = 0; index < records.size(); index++) {
      InsertRecord record = records.get(index);
      InsertRecord otherRecord = other.records.get(index);
      if (record.version() != otherRecord.version()
          || record.masterSite() != otherRecord.masterSite()
          || !record.prefix().equals(otherRecord.prefix())) {
        return false;
      }
    }
    return true;
  }

  /** Returns true if this table has {@code record}, or a later version of its keys. */
  public boolean covers(InsertRecord record) {
    return findRecord(record.prefix()).version() >= record.version();
  }

  /** Returns true if {@code other} has a later version for any key. */
  public boolean isBehind(InsertTable other) {
    for (InsertRecord record : other.records) {
      if (!covers(record)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the table that has the later of the two versions for each key. */
  public InsertTable merge(InsertTable other) {
    return createSorted(
        Stream.concat(
            records.stream()
                .filter(record -> record.version() >= other.findRecord(record.prefix()).version()),
            other.records.stream().filter(record -> !covers(record))));
  }

  /** Replaces each record by the result of {@code change}, which must keep its prefix. */
  public InsertTable mapRecords(UnaryOperator<InsertRecord> change) {
    return new InsertTable(records.stream().map(change).toList());
  }

  /** Sets the home site of {@code prefix}. A new record starts at the master of its parent. */
  public InsertTable withHomeSite(KeyPrefix prefix, int homeSite) {
    InsertRecord current = findRecord(prefix);
    InsertRecord next =
        new InsertRecord(
            prefix, homeSite, current.version() + 1, current.masterSite(), current.after());
    return withRecord(next);
  }

  /** Returns the keys of {@code record} to its parent, which must have the same master. */
  public InsertTable mergeIntoParent(InsertRecord record) {
    InsertRecord parent = findParent(record);
    SequenceVector after = parent.after().copy();
    after.raiseTo(record.after());
    long version = Math.max(parent.version(), record.version()) + 1;
    return createSorted(streamOtherRecords(record))
        .withRecord(
            new InsertRecord(
                parent.prefix(), parent.homeSite(), version, parent.masterSite(), after));
  }

  /** Adds {@code record}, or replaces the one with its prefix. */
  public InsertTable withRecord(InsertRecord record) {
    return createSorted(Stream.concat(streamOtherRecords(record), Stream.of(record)));
  }

  private Stream<InsertRecord> streamOtherRecords(InsertRecord excluded) {
    return records.stream().filter(record -> !record.prefix().equals(excluded.prefix()));
  }

  private static InsertTable createSorted(Stream<InsertRecord> records) {
    return new InsertTable(records.sorted(Comparator.comparing(InsertRecord::prefix)).toList());
  }
}
