package io.lineal.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The secrets of service identities. */
public final class Tokens {
  /** Lets secret scanners recognize a token, and versions its format. */
  private static final String PREFIX = "lineal1_";

  private static final int RANDOM_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Tokens() {}

  public static String generateToken() {
    byte[] secret = new byte[RANDOM_BYTES];
    RANDOM.nextBytes(secret);
    return PREFIX + HexFormat.of().formatHex(secret);
  }

  /** Returns SHA-256 in hexadecimal. With 256 random bits, a salt or a slow hash adds nothing. */
  public static String computeHash(String token) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
