package io.lineal.frontend.redis;

import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Splits an inline command into words, with the quoting rules of Redis. */
final class InlineParser {
  private final byte[] line;
  private int index;

  private InlineParser(byte[] line) {
    this.line = line;
  }

  /** Parses {@code line}, which ends with LF. */
  static List<byte[]> splitWords(byte[] line) {
    InlineParser parser = new InlineParser(line);
    List<byte[]> words = new ArrayList<>();
    while (parser.index < line.length) {
      if (isSpace(line[parser.index])) {
        parser.index++;
      } else {
        words.add(parser.readWord());
      }
    }
    return words;
  }

  private byte[] readWord() {
    ByteArrayOutputStream word = new ByteArrayOutputStream();
    while (!isSpace(line[index])) {
      byte character = line[index++];
      if (character == '"' || character == '\'') {
        readQuoted(character, word);
      } else if (character >= 0 && character < ' ') {
        // Binary protocols such as TLS must not be searched for lines that look like commands.
        throw new CorruptedFrameException("control character in inline command");
      } else {
        word.write(character);
      }
    }
    return word.toByteArray();
  }

  private void readQuoted(byte quote, ByteArrayOutputStream word) {
    for (byte character = readByte(); character != quote; character = readByte()) {
      boolean escape = character == '\\' && (quote == '"' || line[index] == quote);
      word.write(escape ? readEscape() : character);
    }
    if (!isSpace(line[index])) {
      throw new CorruptedFrameException("expected a space after a closing quote");
    }
  }

  private int readEscape() {
    byte character = readByte();
    if (character == 'x'
        && HexFormat.isHexDigit(line[index])
        && HexFormat.isHexDigit(line[index + 1])) {
      return HexFormat.fromHexDigit(readByte()) << 4 | HexFormat.fromHexDigit(readByte());
    }
    return switch (character) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'b' -> '\b';
      case 'a' -> 7;
      default -> character;
    };
  }

  private byte readByte() {
    if (index == line.length - 1) {
      throw new CorruptedFrameException("unbalanced quotes in inline command");
    }
    return line[index++];
  }

  private static boolean isSpace(byte character) {
    return character == ' ' || character == '\t' || character == '\r' || character == '\n';
  }
}
