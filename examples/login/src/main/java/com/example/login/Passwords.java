package com.example.login;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** Password hashes of the form {@code iterations:salt:key}, from PBKDF2. */
final class Passwords {
  private static final int ITERATION_COUNT = 600_000;
  private static final int SALT_BYTES = 16;
  private static final int KEY_BITS = 256;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final HexFormat HEX = HexFormat.of();

  private Passwords() {}

  static String hashPassword(String password) {
    byte[] salt = new byte[SALT_BYTES];
    RANDOM.nextBytes(salt);
    byte[] key = deriveKey(password, salt, ITERATION_COUNT);
    return ITERATION_COUNT + ":" + HEX.formatHex(salt) + ":" + HEX.formatHex(key);
  }

  static boolean verifyPassword(String password, String hash) {
    String[] parts = hash.split(":");
    byte[] key = deriveKey(password, HEX.parseHex(parts[1]), Integer.parseInt(parts[0]));
    return MessageDigest.isEqual(key, HEX.parseHex(parts[2]));
  }

  private static byte[] deriveKey(String password, byte[] salt, int iterationCount) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
          .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterationCount, KEY_BITS))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks PBKDF2WithHmacSHA256", e);
    }
  }
}
