package io.lineal.queue.ledger;

import io.lineal.queue.journal.EntryAddress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * An entry as it is sent and stored: {@code ledgerId:8 entryId:8 committedEntryId:8 unused:8
 * crc32c:4 body}. The checksum covers all other bytes. Immutable.
 */
public final class StoredEntry {
  private static final int ENTRY_ID_OFFSET = 8;
  private static final int COMMITTED_ENTRY_ID_OFFSET = 16;
  private static final int CHECKSUM_OFFSET = 32;
  private static final int HEADER_BYTES = 36;

  private final ByteBuffer bytes;

  private StoredEntry(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  static StoredEntry create(EntryAddress address, long committedEntryId, ByteBuffer body) {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + body.remaining());
    bytes.putLong(0, address.ledgerId());
    bytes.putLong(ENTRY_ID_OFFSET, address.entryId());
    bytes.putLong(COMMITTED_ENTRY_ID_OFFSET, committedEntryId);
    bytes.put(HEADER_BYTES, body, body.position(), body.remaining());
    bytes.putInt(CHECKSUM_OFFSET, computeChecksum(bytes));
    return new StoredEntry(bytes);
  }

  /** Verifies the remaining bytes of {@code buffer}, which must not change afterwards. */
  static StoredEntry parse(ByteBuffer buffer) throws IOException {
    ByteBuffer bytes = buffer.slice();
    if (bytes.limit() < HEADER_BYTES || bytes.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
      throw new IOException("an entry of " + bytes.limit() + " bytes fails its checksum");
    }
    return new StoredEntry(bytes);
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(0, CHECKSUM_OFFSET));
    checksum.update(bytes.slice(HEADER_BYTES, bytes.limit() - HEADER_BYTES));
    return (int) checksum.getValue();
  }

  EntryAddress getAddress() {
    return new EntryAddress(bytes.getLong(0), getEntryId());
  }

  long getEntryId() {
    return bytes.getLong(ENTRY_ID_OFFSET);
  }

  /** Returns the last entry that the writer had committed when it created this one, or -1. */
  long getCommittedEntryId() {
    return bytes.getLong(COMMITTED_ENTRY_ID_OFFSET);
  }

  int getSizeBytes() {
    return bytes.limit();
  }

  ByteBuffer getBytes() {
    return bytes.duplicate();
  }

  public byte[] copyBody() {
    byte[] body = new byte[bytes.limit() - HEADER_BYTES];
    bytes.get(HEADER_BYTES, body);
    return body;
  }
}
