package io.lineal.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What replicas are compared by, in place of a record.
 *
 * @param origin with {@code sequence}, the mutation that produced {@code version}
 * @param hash of the whole {@link RecordFormat} encoding
 */
public record RecordDigest(long version, int origin, long sequence, long hash, boolean tombstone) {
  /** The digest of a key that never existed, or was purged. */
  public static final RecordDigest ABSENT = new RecordDigest(0, 0, 0, 0, false);

  private static final int BYTES = 3 * Long.BYTES + 2;

  // The function is part of the wire protocol.
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  public static RecordDigest of(byte[] record) {
    long version = RecordFormat.getVersion(record, 0);
    return version == 0
        ? ABSENT
        : new RecordDigest(
            version,
            RecordFormat.getOrigin(record, 0),
            RecordFormat.getSequence(record, 0),
            HASHER.hashBytesToLong(record),
            !RecordFormat.isPresent(record, 0) && !RecordFormat.isDamaged(record, 0));
  }

  public static RecordDigest decode(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return new RecordDigest(
        input.getLong(), input.get(), input.getLong(), input.getLong(), input.get() != 0);
  }

  /** Returns true if both are digests of one record. */
  public boolean matches(RecordDigest other) {
    return isSameMutation(other) && hash == other.hash;
  }

  /** Returns true if one mutation produced both records, so that their hashes must be equal. */
  public boolean isSameMutation(RecordDigest other) {
    return version == other.version && origin == other.origin && sequence == other.sequence;
  }

  public byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(version)
        .put((byte) origin)
        .putLong(sequence)
        .putLong(hash)
        .put((byte) (tombstone ? 1 : 0))
        .array();
  }
}
