package io.lineal.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.VersionedRecord;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.Utf8;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;

/** How the text of one row represents bytes. */
public enum RowEncoding {
  /** The key, the names and the values are UTF-8. */
  TEXT,
  /** Like {@link #TEXT}, but the key and the values may start with {@link #ESCAPE_PREFIX}. */
  ESCAPED,
  /** The key and the values are base64; the names are UTF-8. */
  BASE64,
  /** The names are base64 too. */
  BASE64_ALL;

  /** Makes a spreadsheet take a cell as text. Every encoding but {@link #TEXT} removes one. */
  static final String ESCAPE_PREFIX = "'";

  /** In base64 an empty value is this, because an empty CSV cell is an absent field. */
  private static final String EMPTY_BASE64 = "=";

  /** Returns the most readable encoding that represents {@code record} exactly. */
  public static RowEncoding selectFor(VersionedRecord record) {
    RowEncoding encoding = isUtf8(record.getKey().getBytes()) ? TEXT : BASE64;
    for (FieldCursor field = record.createCursor(); field.next(); ) {
      if (!isUtf8(field.copyName())) {
        return BASE64_ALL;
      }
      if (!isUtf8(field.copyValue())) {
        encoding = BASE64;
      }
    }
    return encoding;
  }

  static RowEncoding parse(String label) {
    for (RowEncoding encoding : values()) {
      if (encoding.name().equalsIgnoreCase(label.strip())) {
        return encoding;
      }
    }
    throw new IllegalArgumentException(
        Row.ENCODING + " is unknown; expected text, escaped, base64 or base64_all");
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the encoding of a row's field names. */
  RowEncoding getNameEncoding() {
    return this == BASE64_ALL ? BASE64 : TEXT;
  }

  public String encode(byte[] bytes) {
    if (isText()) {
      return new String(bytes, UTF_8);
    }
    return bytes.length == 0 ? EMPTY_BASE64 : Base64.getEncoder().encodeToString(bytes);
  }

  /** Returns the bytes of {@code cell}. A failure's message names {@code subject}, not the text. */
  public byte[] decode(String cell, String subject) {
    String text = this != TEXT && cell.startsWith(ESCAPE_PREFIX) ? cell.substring(1) : cell;
    if (isText()) {
      return Utf8.encodeText(text, subject);
    }
    try {
      return Base64.getDecoder().decode(text.equals(EMPTY_BASE64) ? "" : text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(subject + " is not base64", e);
    }
  }

  private boolean isText() {
    return this == TEXT || this == ESCAPED;
  }

  static boolean isUtf8(byte[] bytes) {
    return Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes);
  }
}
