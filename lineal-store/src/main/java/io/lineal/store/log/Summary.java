package io.lineal.store.log;

import io.lineal.encryption.DataKey;
import io.lineal.encryption.Decryptor;
import io.lineal.encryption.Encryptor;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The list of a segment's entries, from which the index is rebuilt without reading them. For each:
 * a varint of twice the key length, plus 1 for a delta; the key, the varint sites, and the varints
 * entry length, record length, version, sequence, field mask and expiry time. The expiry time is 0,
 * for never.
 *
 * <p>An encrypted segment has it in an {@linkplain Encryptor#encryptEnvelope envelope}, so that the
 * file names its key.
 */
final class Summary {
  static final int MAX_ITEM_BYTES = Limits.MAX_KEY_BYTES + 8 * ByteCursor.MAX_VARINT_BYTES;

  /** Above the offset of every entry. */
  private static final int NONCE_OFFSET = Integer.MAX_VALUE;

  private final Decryptor decryptor = new Decryptor();
  private byte[] bytes = new byte[MAX_ITEM_BYTES];
  private int length;

  /** One entry of the segment. */
  record Item(Key key, IndexEntry entry, boolean isDelta, long expiryMillis) {}

  /** Iterates over the items of a summary that does not change meanwhile. */
  final class Reader {
    private final ByteCursor input = new ByteCursor(bytes, 0);
    private final int fileNumber;
    private int entryOffset;

    private Reader(int fileNumber) {
      this.fileNumber = fileNumber;
    }

    boolean hasNext() {
      return input.getOffset() < length;
    }

    /** Returns the file offset of the next item's entry. */
    int getEntryOffset() {
      return entryOffset;
    }

    Item next() {
      int lengthAndFlag = (int) input.getVarint();
      int keyLength = lengthAndFlag / 2;
      Key key = Key.copyOf(bytes, input.getOffset(), keyLength);
      input.skip(keyLength);
      int sites = (int) input.getVarint();
      IndexEntry entry =
          new IndexEntry(
              fileNumber,
              entryOffset,
              (int) input.getVarint(),
              (int) input.getVarint(),
              sites,
              input.getVarint(),
              input.getVarint(),
              input.getVarint());
      entryOffset += entry.length();
      return new Item(key, entry, lengthAndFlag % 2 == 1, input.getVarint());
    }
  }

  Reader createReader(Segment segment) {
    return new Reader(segment.fileNumber);
  }

  void add(Key key, IndexEntry entry, boolean isDelta, long expiryMillis) {
    ensureCapacity(length + MAX_ITEM_BYTES);
    byte[] keyBytes = key.getBytes();
    ByteCursor output = new ByteCursor(bytes, length);
    output.putVarint(2L * keyBytes.length + (isDelta ? 1 : 0));
    output.put(keyBytes, 0, keyBytes.length).putVarint(entry.sites());
    output.putVarint(entry.length()).putVarint(entry.recordLength());
    output
        .putVarint(entry.version())
        .putVarint(entry.sequence())
        .putVarint(entry.fieldMask())
        .putVarint(expiryMillis);
    length = output.getOffset();
  }

  /** Adopts the start of {@code source}, and returns true if it is the summary of the segment. */
  boolean load(Segment segment, byte[] source, int sourceLength) {
    ensureCapacity(sourceLength);
    System.arraycopy(source, 0, bytes, 0, sourceLength);
    length = sourceLength;
    return length == segment.summaryLength
        && computeChecksum(segment) == segment.summaryChecksum
        && tryDecrypt(segment);
  }

  /** Replaces the items by their stored form. */
  void encrypt(Encryptor encryptor, Segment segment) {
    byte[] envelope = encryptor.encryptEnvelope(segment.ordinal, NONCE_OFFSET, bytes, length, 0);
    length = envelope.length;
    ensureCapacity(length);
    System.arraycopy(envelope, 0, bytes, 0, length);
  }

  private boolean tryDecrypt(Segment segment) {
    DataKey key = segment.key;
    if (key == null) {
      return true;
    }
    System.arraycopy(bytes, DataKey.WRAPPED_BYTES, bytes, 0, length - DataKey.WRAPPED_BYTES);
    length -= Encryptor.ENVELOPE_BYTES;
    return decryptor.tryDecrypt(key, segment.ordinal, NONCE_OFFSET, bytes, 0, length);
  }

  /** Derives the summary from the entries in {@code data}, and returns false if one is damaged. */
  boolean rebuild(Segment segment, byte[] data, int dataLength) {
    EntryCodec codec = new EntryCodec();
    int offset = 0;
    clear();
    while (codec.tryOpenEntry(data, offset, dataLength, segment, offset)) {
      int entryLength = EntryCodec.getStoredLength(data, offset, segment);
      add(
          EntryCodec.getKey(data, offset),
          codec.describeEntry(data, offset).withLocation(segment.fileNumber, offset, entryLength),
          EntryCodec.isDelta(data, offset),
          codec.decodeExpiryMillis(data, offset));
      offset += entryLength;
    }
    return offset == segment.dataLength;
  }

  int computeChecksum(Segment segment) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue() ^ segment.salt;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  void clear() {
    length = 0;
  }

  private void ensureCapacity(int capacity) {
    if (bytes.length < capacity) {
      bytes = Arrays.copyOf(bytes, Math.max(capacity, 2 * bytes.length));
    }
  }
}
