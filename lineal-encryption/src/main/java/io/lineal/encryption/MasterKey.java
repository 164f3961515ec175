package io.lineal.encryption;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A 256-bit key that wraps data keys, with AES Key Wrap (RFC 3394), which needs no nonce. */
public final class MasterKey {
  /** Stands for the master key of data that is not encrypted. */
  public static final long NO_KEY_ID = 0;

  private static final String WRAP_ALGORITHM = "AES/KW/NoPadding";
  private static final String DERIVATION_ALGORITHM = "HmacSHA256";

  private final SecretKey secret;
  private final long id;

  private MasterKey(SecretKey secret) {
    this.secret = secret;
    id = ByteBuffer.wrap(deriveSecret("Lineal master key ID")).getLong() | 1;
  }

  /** Returns 32 bytes that reveal neither this key nor the result for another {@code purpose}. */
  public byte[] deriveSecret(String purpose) {
    try {
      Mac mac = Mac.getInstance(DERIVATION_ALGORITHM);
      mac.init(new SecretKeySpec(secret.getEncoded(), DERIVATION_ALGORITHM));
      return mac.doFinal(purpose.getBytes(US_ASCII));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public static MasterKey generate() {
    return new MasterKey(Aes.generateKey());
  }

  /** Returns null unless {@code text} is a key in Base64. */
  static @Nullable MasterKey tryParse(String text) {
    try {
      byte[] bytes = Base64.getDecoder().decode(text);
      return bytes.length == Aes.KEY_BYTES ? new MasterKey(Aes.createKey(bytes)) : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  public static long getIdOf(@Nullable MasterKey key) {
    return key == null ? NO_KEY_ID : key.id;
  }

  public static String formatId(long id) {
    return id == NO_KEY_ID ? "none" : HexFormat.of().toHexDigits(id);
  }

  /** Reverses {@link #toString}. */
  public static long parseId(String text) {
    return HexFormat.fromHexDigitsToLong(text);
  }

  /** Returns a fingerprint, so a wrong key is recognized before anything is decrypted. */
  public long getId() {
    return id;
  }

  String formatSecret() {
    return Base64.getEncoder().encodeToString(secret.getEncoded());
  }

  DataKey generateDataKey() {
    SecretKey dataSecret = Aes.generateKey();
    try {
      byte[] wrapped = createCipher(Cipher.ENCRYPT_MODE).doFinal(dataSecret.getEncoded());
      return new DataKey(
          this,
          ByteBuffer.allocate(DataKey.WRAPPED_BYTES).putLong(id).put(wrapped).array(),
          dataSecret);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns null if the wrapped key at {@code offset} is damaged. */
  @Nullable DataKey tryUnwrap(byte[] bytes, int offset) {
    byte[] wrapped = Arrays.copyOfRange(bytes, offset, offset + DataKey.WRAPPED_BYTES);
    try {
      Cipher cipher = createCipher(Cipher.DECRYPT_MODE);
      byte[] dataSecret = cipher.doFinal(wrapped, Long.BYTES, wrapped.length - Long.BYTES);
      return new DataKey(this, wrapped, Aes.createKey(dataSecret));
    } catch (IllegalBlockSizeException _) {
      return null; // The JDK reports a failed integrity check with this exception.
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private Cipher createCipher(int mode) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance(WRAP_ALGORITHM);
    cipher.init(mode, secret);
    return cipher;
  }

  @Override
  public String toString() {
    return formatId(id);
  }
}
