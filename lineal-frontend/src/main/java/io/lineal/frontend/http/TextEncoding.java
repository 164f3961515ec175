package io.lineal.frontend.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** How bytes are represented as a JSON string. No conversion ever substitutes a character. */
enum TextEncoding {
  UTF8,
  BASE64;

  /** Returns the text for a range of {@code bytes}, or null if this encoding has none. */
  @Nullable String encode(byte[] bytes, int offset, int length) {
    if (this == BASE64) {
      return Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, offset, offset + length));
    }
    if (PlainText.isPlain(bytes, offset, length)) {
      return new String(bytes, offset, length, ISO_8859_1);
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length)).toString();
    } catch (CharacterCodingException _) {
      return null;
    }
  }

  /** Returns the bytes of {@code text}; {@code subject} names it in an error. */
  byte[] decode(String text, String subject) {
    try {
      if (this == BASE64) {
        return Base64.getDecoder().decode(text);
      }
      ByteBuffer bytes = UTF_8.newEncoder().encode(CharBuffer.wrap(text.toCharArray()));
      byte[] result = new byte[bytes.remaining()];
      bytes.get(result);
      return result;
    } catch (CharacterCodingException _) {
      throw Problem.ofBadRequest("invalid_encoding", subject + " has an unpaired surrogate");
    } catch (IllegalArgumentException _) {
      throw Problem.ofBadRequest("invalid_encoding", subject + " is not valid base64");
    }
  }
}
