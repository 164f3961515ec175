package io.lineal.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * T7: what a <b>keyed</b> write, one with an idempotency key, has besides its write ID.
 *
 * @param createdMillis the Unix time in the idempotency key
 * @param fingerprint the result of {@link #computeFingerprint} for the caller's request
 * @param tag is recorded with a failed condition, and is the affected count of each reply to it
 */
public record IdempotencyStamp(long createdMillis, long fingerprint, int tag) {
  /** The promised 60 s from a key's creation, with room for the difference between clocks. */
  public static final long RETENTION_MILLIS = 65_000;

  /** How far the creation time may be ahead of the master's clock. */
  public static final long MAX_AHEAD_MILLIS = 5_000;

  /** The time of a version 7 UUID has 48 bits. */
  public static final long MAX_CREATED_MILLIS = (1L << 48) - 1;

  /** The tag of an attempt whose condition is not the caller's. Its failure is not recorded. */
  public static final int PROVISIONAL_TAG = 255;

  /** The tag of an attempt that only tests the caller's condition. Its success is not recorded. */
  public static final int CONDITION_TEST_TAG = 254;

  /** Added to an encoded operation if a stamp follows. */
  public static final int OPERATION_FLAG = 32;

  public IdempotencyStamp {
    Limits.checkRange("the time of the idempotency key", createdMillis, 0, MAX_CREATED_MILLIS);
    Limits.checkRange("tag", tag, 0, PROVISIONAL_TAG);
  }

  /** Covers what decides the effect of {@code write}, and so not its deadline or site count. */
  public static long computeFingerprint(WriteRequest write) {
    return Hashing.komihash5_0()
        .hashStream()
        .putString(write.operation().name())
        .putLong(write.condition())
        .putInt(write.masterSite())
        .putLong(write.expiry().encode())
        .putByteArray(write.fields())
        .getAsLong();
  }

  /**
   * Returns a write ID that depends on both parameters. The hash is cryptographic, so that no
   * identity can choose a key that has the ID of another identity's key.
   */
  public static long deriveWriteId(long parentId, String name) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(ByteBuffer.allocate(Long.BYTES).putLong(parentId).array());
      return Bytes.getLong(digest.digest(name.getBytes(UTF_8)), 0);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  public IdempotencyStamp withTag(int newTag) {
    return new IdempotencyStamp(createdMillis, fingerprint, newTag);
  }

  /** Returns true if every attempt that the master answers with a result gets {@code status}. */
  public boolean isFinal(Status status) {
    return switch (status) {
      case OK, NOT_AN_INTEGER, OVERFLOW, TOO_LARGE, KEY_REUSED, ALIAS_TAKEN -> true;
      case CONDITION_FAILED -> tag != PROVISIONAL_TAG;
      case UNCHANGED -> tag != CONDITION_TEST_TAG;
      default -> false;
    };
  }
}
