package io.lineal.queue;

import io.lineal.encryption.MasterKey;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.Inventory;
import io.lineal.queue.journal.LedgerIds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.jute.BinaryInputArchive;

/**
 * The metadata of a partition log, changed only by compare-and-set. Each epoch writes one ledger,
 * which ends where the next begins; the last one is open.
 *
 * @param openToken a random number by which the last writer recognizes its own change when the
 *     reply to that change is lost
 * @param firstPosition the lowest position that is not trimmed; it lies in the first ledger
 * @param ensemble where the last ledger is written. Its nodes copy the earlier ledgers (Q2).
 * @param keyTrimMillis when the last ledger of a master key, or the last without one, left the
 *     chain; else 0. Older journal files may still have its bytes.
 */
record LedgerChain(
    long openToken,
    long firstPosition,
    List<Ledger> ledgers,
    Ensemble ensemble,
    long keyTrimMillis) {
  static final LedgerChain EMPTY = new LedgerChain(0, 1, List.of(), Ensemble.NONE, 0);

  static final int VERSION = 2;

  /** Has master keys. Only a log that is or was encrypted has this version. */
  static final int ENCRYPTED_VERSION = 3;

  private static final int UNCOMPRESSED_VERSION = 1;
  private static final SharedValue.Format<LedgerChain> FORMAT =
      new SharedValue.Format<>(
          ENCRYPTED_VERSION,
          LedgerChain::write,
          input -> read(input, in -> readLedgers(in, true)).withKeyTrimMillis(input.readLong()),
          Map.of(
              VERSION,
              input -> read(input, in -> readLedgers(in, false)),
              UNCOMPRESSED_VERSION,
              input -> read(input, in -> MetadataEncoding.readList(in, Ledger::read))),
          chain -> chain.hasKeys() ? ENCRYPTED_VERSION : VERSION);

  /**
   * Entry 0 of the ledger of {@code epoch} has the position {@code startPosition}. All its entries
   * are under the master key {@code masterKeyId}.
   */
  record Ledger(long epoch, long startPosition, long masterKeyId) {
    private static Ledger read(DataInput input) throws IOException {
      return new Ledger(input.readLong(), input.readLong(), MasterKey.NO_KEY_ID);
    }
  }

  /** Returns the epoch of the last writer, or 0. */
  long getEpoch() {
    return ledgers.isEmpty() ? 0 : ledgers.getLast().epoch();
  }

  /** Ends the last ledger after {@code entryCount} entries, and adds that of the next epoch. */
  LedgerChain withNextEpoch(long entryCount, long token, Ensemble assigned, long masterKeyId) {
    List<Ledger> next = new ArrayList<>(ledgers);
    long startPosition = ledgers.isEmpty() ? 1 : ledgers.getLast().startPosition() + entryCount;
    if (entryCount == 0 && !ledgers.isEmpty()) {
      next.removeLast();
    }
    next.add(new Ledger(getEpoch() + 1, startPosition, masterKeyId));
    return new LedgerChain(
            token,
            firstPosition,
            next,
            assigned.supersedes(ensemble) ? assigned : ensemble,
            keyTrimMillis)
        .withFirstPosition(firstPosition);
  }

  LedgerChain withFirstPosition(long position) {
    List<Ledger> retained = ledgers.subList(findIndex(position), ledgers.size());
    return new LedgerChain(openToken, position, List.copyOf(retained), ensemble, keyTrimMillis);
  }

  /** Sets {@link #keyTrimMillis} if this chain lacks a master key that {@code previous} had. */
  LedgerChain recordKeyTrim(LedgerChain previous, long nowMillis) {
    return listMasterKeyIds().containsAll(previous.listMasterKeyIds())
        ? this
        : withKeyTrimMillis(Math.max(nowMillis, keyTrimMillis + 1));
  }

  /** Includes {@link MasterKey#NO_KEY_ID} if a ledger is not encrypted. */
  Set<Long> listMasterKeyIds() {
    return ledgers.stream().map(Ledger::masterKeyId).collect(Collectors.toSet());
  }

  private LedgerChain withKeyTrimMillis(long millis) {
    return new LedgerChain(openToken, firstPosition, ledgers, ensemble, millis);
  }

  private boolean hasKeys() {
    return keyTrimMillis != 0
        || ledgers.stream().anyMatch(ledger -> ledger.masterKeyId() != MasterKey.NO_KEY_ID);
  }

  /** Returns the untrimmed entries of all ledgers but the last. */
  List<Inventory.EntryRange> listClosedRanges(int partition) {
    List<Inventory.EntryRange> ranges = new ArrayList<>();
    for (long position = firstPosition;
        position < ledgers.getLast().startPosition();
        position = getLedgerEnd(position) + 1) {
      EntryAddress first = getAddress(partition, position);
      long endEntryId = first.entryId() + getLedgerEnd(position) + 1 - position;
      ranges.add(new Inventory.EntryRange(first.ledgerId(), first.entryId(), endEntryId));
    }
    return ranges;
  }

  EntryAddress getAddress(int partition, long position) {
    Ledger ledger = ledgers.get(findIndex(position));
    return new EntryAddress(
        LedgerIds.of(partition, ledger.epoch()), position - ledger.startPosition());
  }

  boolean isEncrypted(long position) {
    return ledgers.get(findIndex(position)).masterKeyId() != MasterKey.NO_KEY_ID;
  }

  /** Returns the last position of the ledger that holds {@code position}. */
  long getLedgerEnd(long position) {
    int nextIndex = findIndex(position) + 1;
    return nextIndex < ledgers.size() ? ledgers.get(nextIndex).startPosition() - 1 : Long.MAX_VALUE;
  }

  private int findIndex(long position) {
    int index =
        Collections.binarySearch(
            ledgers, new Ledger(0, position, 0), Comparator.comparingLong(Ledger::startPosition));
    return index >= 0 ? index : -index - 2;
  }

  byte[] encode() throws IOException {
    return FORMAT.encode(this);
  }

  static LedgerChain decode(byte[] bytes) throws IOException {
    return FORMAT.decode(bytes);
  }

  private static void write(DataOutput output, LedgerChain chain) throws IOException {
    output.writeLong(chain.openToken());
    output.writeLong(chain.firstPosition());
    writeLedgers(output, chain.ledgers(), chain.hasKeys());
    Ensemble.write(output, chain.ensemble());
    if (chain.hasKeys()) {
      output.writeLong(chain.keyTrimMillis());
    }
  }

  private static LedgerChain read(DataInput input, MetadataEncoding.Decoder<List<Ledger>> decoder)
      throws IOException {
    return new LedgerChain(
        input.readLong(), input.readLong(), decoder.read(input), Ensemble.read(input), 0);
  }

  /** Compresses the differences between the ledgers, because ZooKeeper limits a value to 1 MB. */
  private static void writeLedgers(DataOutput output, List<Ledger> ledgers, boolean hasKeys)
      throws IOException {
    ByteBuffer differences = ByteBuffer.allocate(ledgers.size() * (hasKeys ? 3 : 2) * Long.BYTES);
    Ledger previous = new Ledger(0, 0, 0);
    for (Ledger ledger : ledgers) {
      differences.putLong(ledger.epoch() - previous.epoch());
      differences.putLong(ledger.startPosition() - previous.startPosition());
      if (hasKeys) {
        differences.putLong(ledger.masterKeyId() - previous.masterKeyId());
      }
      previous = ledger;
    }
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream stream = new DeflaterOutputStream(compressed)) {
      stream.write(differences.array());
    }
    output.writeInt(compressed.size());
    output.write(compressed.toByteArray());
  }

  private static List<Ledger> readLedgers(DataInput input, boolean hasKeys) throws IOException {
    byte[] compressed = MetadataEncoding.readBytes(input, BinaryInputArchive.maxBuffer);
    try (InputStream stream = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      ByteBuffer differences = ByteBuffer.wrap(stream.readAllBytes());
      List<Ledger> ledgers = new ArrayList<>();
      for (Ledger last = new Ledger(0, 0, 0); differences.hasRemaining(); ledgers.add(last)) {
        last =
            new Ledger(
                last.epoch() + differences.getLong(),
                last.startPosition() + differences.getLong(),
                last.masterKeyId() + (hasKeys ? differences.getLong() : 0));
      }
      return ledgers;
    }
  }
}
