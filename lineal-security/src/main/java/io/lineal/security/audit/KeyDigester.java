package io.lineal.security.audit;

import io.lineal.encryption.MasterKey;
import io.lineal.protocol.Key;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Computes what stands for a key in the audit log of an encrypted cluster. Not thread-safe. */
public final class KeyDigester {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int DIGEST_BYTES = 16;

  private final MasterKey masterKey;
  private final Mac mac;

  public KeyDigester(MasterKey masterKey) {
    this.masterKey = masterKey;
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(masterKey.deriveSecret("Lineal audit log"), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  MasterKey getMasterKey() {
    return masterKey;
  }

  /** Returns the first 128 bits of HMAC-SHA-256, in hexadecimal. */
  public String computeDigest(Key key) {
    return HexFormat.of().formatHex(mac.doFinal(key.getBytes()), 0, DIGEST_BYTES);
  }
}
