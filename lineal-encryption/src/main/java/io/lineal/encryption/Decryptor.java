package io.lineal.encryption;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;

/** Reverses an {@link Encryptor}. It costs nothing until its first use. Not thread-safe. */
public final class Decryptor {
  private @Nullable Cipher cipher;
  private @Nullable DataKey lastEnvelopeKey;

  /**
   * Decrypts in place the {@code length} bytes that precede their tag. Returns false, and leaves
   * them undefined, if they fail authentication.
   */
  public boolean tryDecrypt(
      DataKey key, long nonceHigh, int nonceLow, byte[] bytes, int offset, int length) {
    return tryDecrypt(key, nonceHigh, nonceLow, bytes, offset, length, bytes, offset);
  }

  /**
   * Returns the plaintext of the envelope that starts at {@code offset} and ends with {@code
   * bytes}, or null if it fails authentication.
   *
   * @param subject names the data in the exception
   */
  public byte @Nullable [] tryDecryptEnvelope(
      Keyring keyring, String subject, long nonceHigh, int nonceLow, byte[] bytes, int offset)
      throws MissingKeyException {
    int length = bytes.length - offset - Encryptor.ENVELOPE_BYTES;
    if (length < 0) {
      return null;
    }
    if (lastEnvelopeKey == null || !lastEnvelopeKey.isWrappedAt(bytes, offset)) {
      lastEnvelopeKey = keyring.tryUnwrapKey(bytes, offset, subject);
    }
    DataKey key = lastEnvelopeKey;
    byte[] plaintext = new byte[length];
    int start = offset + DataKey.WRAPPED_BYTES;
    return key != null && tryDecrypt(key, nonceHigh, nonceLow, bytes, start, length, plaintext, 0)
        ? plaintext
        : null;
  }

  private boolean tryDecrypt(
      DataKey key,
      long nonceHigh,
      int nonceLow,
      byte[] source,
      int offset,
      int length,
      byte[] target,
      int targetOffset) {
    if (cipher == null) {
      cipher = Aes.createCipher();
    }
    try {
      cipher.init(Cipher.DECRYPT_MODE, key.getSecret(), Aes.createParameters(nonceHigh, nonceLow));
      cipher.doFinal(source, offset, length + Aes.TAG_BYTES, target, targetOffset);
      return true;
    } catch (AEADBadTagException _) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
