package io.lineal.encryption;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;

/**
 * Encrypts under a new random data key. Not thread-safe.
 *
 * <p>No nonce can repeat: no other object can encrypt with that key, in this process or a later
 * one, and this one refuses a nonce that is not above its last. A nonce is not stored. The caller
 * derives it from the data's location, so data that was moved fails authentication.
 */
public final class Encryptor {
  /** What {@link #encrypt} adds. */
  public static final int TAG_BYTES = Aes.TAG_BYTES;

  /** What {@link #encryptEnvelope} adds: the wrapped data key before, and the tag after. */
  public static final int ENVELOPE_BYTES = DataKey.WRAPPED_BYTES + TAG_BYTES;

  /** A fifth of what TLS 1.3 allows for one AES-GCM key (RFC 8446, section 5.5). */
  private static final long MAX_KEY_USAGE_BYTES = 1L << 36;

  private final Cipher cipher = Aes.createCipher();
  private final DataKey key;
  private long lastNonceHigh = Long.MIN_VALUE;
  private int lastNonceLow;
  private long usageBytes;

  public Encryptor(MasterKey masterKey) {
    key = masterKey.generateDataKey();
  }

  public DataKey getKey() {
    return key;
  }

  /** Returns true if the caller should continue with a new encryptor. */
  public boolean isExhausted() {
    return usageBytes > MAX_KEY_USAGE_BYTES;
  }

  /** Encrypts in place, and writes the tag after the {@code length} bytes. */
  public void encrypt(long nonceHigh, int nonceLow, byte[] bytes, int offset, int length) {
    encrypt(nonceHigh, nonceLow, bytes, offset, length, bytes, offset);
  }

  /** Returns {@code prefixLength} zeros, the wrapped data key, the ciphertext and the tag. */
  public byte[] encryptEnvelope(
      long nonceHigh, int nonceLow, byte[] source, int length, int prefixLength) {
    byte[] envelope = new byte[prefixLength + ENVELOPE_BYTES + length];
    System.arraycopy(key.copyWrapped(), 0, envelope, prefixLength, DataKey.WRAPPED_BYTES);
    encrypt(nonceHigh, nonceLow, source, 0, length, envelope, prefixLength + DataKey.WRAPPED_BYTES);
    return envelope;
  }

  private void encrypt(
      long nonceHigh,
      int nonceLow,
      byte[] source,
      int offset,
      int length,
      byte[] target,
      int targetOffset) {
    if (nonceHigh < lastNonceHigh || (nonceHigh == lastNonceHigh && nonceLow <= lastNonceLow)) {
      throw new IllegalArgumentException(
          "the nonce (%s, %s) is not above the previous one, (%s, %s)"
              .formatted(nonceHigh, nonceLow, lastNonceHigh, lastNonceLow));
    }
    lastNonceHigh = nonceHigh;
    lastNonceLow = nonceLow;
    usageBytes += length + TAG_BYTES;
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key.getSecret(), Aes.createParameters(nonceHigh, nonceLow));
      cipher.doFinal(source, offset, length, target, targetOffset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
