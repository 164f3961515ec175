package io.lineal.frontend.http;

import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of a {@link ScanPosition}: format version, slot, and the key in hexadecimal. */
final class ScanCursor {
  private static final Pattern FORMAT = Pattern.compile("1-([0-9]{1,5})-([0-9a-f]*)");

  private ScanCursor() {}

  static String format(ScanPosition position) {
    return "1-" + position.slot() + "-" + HexFormat.of().formatHex(position.afterKey());
  }

  static ScanPosition parse(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (!parts.matches()
        || Integer.parseInt(parts.group(1)) >= Slots.COUNT
        || parts.group(2).length() % 2 != 0
        || parts.group(2).length() > 2 * Limits.MAX_KEY_BYTES) {
      throw Parameters.createProblem("cursor is invalid; expected the next_cursor of a scan");
    }
    return new ScanPosition(
        Integer.parseInt(parts.group(1)), HexFormat.of().parseHex(parts.group(2)));
  }
}
