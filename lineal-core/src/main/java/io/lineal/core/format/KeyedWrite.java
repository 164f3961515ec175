package io.lineal.core.format;

import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Status;
import java.nio.ByteBuffer;

/**
 * T7: the result of a write with an idempotency key. It is encoded as its five components.
 *
 * @param versionAndMaster see {@link RecentWrite#encodeVersionAndMaster}
 * @param result see {@link RecentWrite#result}; for a failed condition, its tag
 * @param state from the lowest bit: the key's creation time (48 bits), the status (8), and whether
 *     the reported version is present (8)
 */
public record KeyedWrite(
    long writeId, long versionAndMaster, long result, long fingerprint, long state) {
  static final int BYTES = 5 * Long.BYTES;

  private static final int STATUS_SHIFT = 48;
  private static final int PRESENT_SHIFT = 56;
  private static final Status[] STATUSES = Status.values();

  /** The mutation must {@linkplain Change#hasStamp have a stamp}. */
  public static KeyedWrite ofMutation(Change mutation) {
    IdempotencyStamp stamp = mutation.getStamp();
    return create(RecentWrite.of(mutation, 0), stamp, Status.OK, !mutation.isTombstone());
  }

  /** C6: returns the result of a write that took no version at the record with {@code header}. */
  public static KeyedWrite ofRejection(
      long writeId, IdempotencyStamp stamp, Status status, byte[] header) {
    RecentWrite write =
        new RecentWrite(
            writeId,
            RecordFormat.getVersion(header, 0),
            RecordFormat.getMasterSite(header, 0),
            status == Status.CONDITION_FAILED ? stamp.tag() : 0,
            0);
    return create(write, stamp, status, RecordFormat.isPresent(header, 0));
  }

  @SuppressWarnings("EnumOrdinal") // The order of Status is part of the format.
  private static KeyedWrite create(
      RecentWrite write, IdempotencyStamp stamp, Status status, boolean isPresent) {
    return new KeyedWrite(
        write.writeId(),
        write.encodeVersionAndMaster(),
        write.result(),
        stamp.fingerprint(),
        stamp.createdMillis()
            | ((long) status.ordinal() << STATUS_SHIFT)
            | (isPresent ? 1L << PRESENT_SHIFT : 0));
  }

  public static KeyedWrite read(ByteBuffer input) {
    return new KeyedWrite(
        input.getLong(), input.getLong(), input.getLong(), input.getLong(), input.getLong());
  }

  public void write(ByteSink output) {
    output.putLong(writeId).putLong(versionAndMaster).putLong(result);
    output.putLong(fingerprint).putLong(state);
  }

  public long getCreatedMillis() {
    return state & IdempotencyStamp.MAX_CREATED_MILLIS;
  }

  public Status getStatus() {
    return STATUSES[Byte.toUnsignedInt((byte) (state >>> STATUS_SHIFT))];
  }

  public boolean isPresent() {
    return state >>> PRESENT_SHIFT != 0;
  }

  public RecentWrite toRecentWrite() {
    return RecentWrite.decode(writeId, versionAndMaster, result, 0);
  }
}
