package io.lineal.encryption;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The parameters of AES-GCM. */
final class Aes {
  static final int KEY_BYTES = 32;
  static final int TAG_BYTES = 16;

  /** On Linux, every call mixes in new output of the kernel's generator. */
  private static final SecureRandom RANDOM = new SecureRandom();

  private Aes() {}

  static SecretKey generateKey() {
    byte[] bytes = new byte[KEY_BYTES];
    RANDOM.nextBytes(bytes);
    return createKey(bytes);
  }

  static SecretKey createKey(byte[] bytes) {
    return new SecretKeySpec(bytes, "AES");
  }

  static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static GCMParameterSpec createParameters(long nonceHigh, int nonceLow) {
    ByteBuffer nonce = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    return new GCMParameterSpec(
        TAG_BYTES * Byte.SIZE, nonce.putLong(nonceHigh).putInt(nonceLow).array());
  }
}
