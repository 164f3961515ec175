package io.lineal.encryption;

import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.crypto.SecretKey;

/**
 * A key that decrypts data. Only the {@link Encryptor} that generated it can encrypt with it. Its
 * stored form is the big-endian ID of its master key, and then the wrapped key. Immutable.
 */
public final class DataKey {
  public static final int WRAPPED_BYTES = Long.BYTES + Aes.KEY_BYTES + Long.BYTES;

  private final byte[] wrapped;
  private final SecretKey secret;
  private final MasterKey masterKey;

  DataKey(MasterKey masterKey, byte[] wrapped, SecretKey secret) {
    this.wrapped = wrapped;
    this.secret = secret;
    this.masterKey = masterKey;
  }

  /** Returns the master key that the wrapped key or the envelope at {@code offset} names. */
  public static long readMasterKeyId(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getLong(offset);
  }

  public MasterKey getMasterKey() {
    return masterKey;
  }

  public byte[] copyWrapped() {
    return wrapped.clone();
  }

  boolean isWrappedAt(byte[] bytes, int offset) {
    return Arrays.equals(wrapped, 0, WRAPPED_BYTES, bytes, offset, offset + WRAPPED_BYTES);
  }

  SecretKey getSecret() {
    return secret;
  }
}
