package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;

/** Decodes an import file so that a malformed byte is reported with its row, not its buffer. */
final class TextInput {
  static final String BYTE_ORDER_MARK = "\uFEFF";

  /** An unpaired surrogate, which no valid input decodes to. */
  private static final char MALFORMED = '\uDC00';

  private TextInput() {}

  /** {@link #isMalformed} is true for the text that replaces malformed bytes. */
  static Reader createReader(InputStream input, Charset charset) {
    return new InputStreamReader(
        input,
        charset
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .replaceWith(String.valueOf(MALFORMED)));
  }

  static boolean isMalformed(String text) {
    return text.indexOf(MALFORMED) >= 0 && !UTF_8.newEncoder().canEncode(text);
  }

  static boolean hasUtf16Mark(byte[] prefix) {
    return prefix.length >= 2
        && ((prefix[0] == (byte) 0xFF && prefix[1] == (byte) 0xFE)
            || (prefix[0] == (byte) 0xFE && prefix[1] == (byte) 0xFF));
  }

  /** Without a byte order mark, UTF-16 shows in the zero byte of an ASCII character. */
  static void checkNotUtf16(byte[] prefix) throws IOException {
    if (hasUtf16Mark(prefix) || (prefix.length >= 2 && (prefix[0] == 0 || prefix[1] == 0))) {
      throw new IOException(
          "line 1: the file is UTF-16 or UTF-32; save it as UTF-8, for example with iconv -f UTF-16 -t UTF-8");
    }
  }
}
