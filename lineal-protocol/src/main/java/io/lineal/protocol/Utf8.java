package io.lineal.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Encodes text without altering it. {@link String#getBytes} turns what it cannot encode into ?. */
public final class Utf8 {
  private Utf8() {}

  /**
   * Returns the encoding of {@code text}.
   *
   * @throws IllegalArgumentException if there is none; the message names {@code subject}
   */
  public static byte[] encodeText(String text, String subject) {
    if (hasUnpairedSurrogate(text)) {
      throw new IllegalArgumentException(subject + " has an unpaired surrogate");
    }
    return text.getBytes(UTF_8);
  }

  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return !UTF_8.newEncoder().canEncode(text);
      }
    }
    return false;
  }
}
