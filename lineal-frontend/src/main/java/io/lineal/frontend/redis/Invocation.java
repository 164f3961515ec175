package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.ReadOptions;
import io.lineal.frontend.service.Caller;
import io.lineal.protocol.Counters;
import io.lineal.protocol.Key;
import java.util.List;
import java.util.Locale;

/**
 * One invocation of a command. Invalid arguments cause an {@link IllegalArgumentException}.
 *
 * @param words the command name at index 0, then the arguments
 * @param readOptions those of the connection when the command arrived
 */
record Invocation(
    List<byte[]> words,
    List<Key> keys,
    ReadOptions readOptions,
    Caller caller,
    ConnectionState connection) {
  private static final int MAX_KEYWORD_BYTES = 64;

  Key getKey() {
    return keys.getFirst();
  }

  int getWordCount() {
    return words.size();
  }

  /** Returns the words from {@code index} on. */
  List<byte[]> getWordsFrom(int index) {
    return words.subList(index, words.size());
  }

  byte[] getBytes(int index) {
    if (index >= words.size()) {
      throw createSyntaxError("argument " + index + " is missing");
    }
    return words.get(index);
  }

  String getText(int index) {
    return new String(getBytes(index), UTF_8);
  }

  String getKeyword(int index) {
    return toKeyword(getBytes(index));
  }

  long getInteger(int index) {
    return parseInteger(getBytes(index), "value is not an integer or out of range");
  }

  static long parseInteger(byte[] word, String errorMessage) {
    return Counters.parseValue(word, 0, word.length)
        .orElseThrow(() -> new IllegalArgumentException(errorMessage));
  }

  /** Returns {@code word} in upper case, truncated so that an error can quote it. */
  static String toKeyword(byte[] word) {
    return new String(word, 0, Math.min(word.length, MAX_KEYWORD_BYTES), UTF_8)
        .toUpperCase(Locale.ROOT);
  }

  static IllegalArgumentException createSyntaxError(String cause) {
    return new IllegalArgumentException("syntax error: " + cause);
  }

  IllegalArgumentException createUnknownSubcommand() {
    return new IllegalArgumentException(
        "unknown subcommand '%s' of %s".formatted(getKeyword(1), getKeyword(0)));
  }

  static IllegalArgumentException createArityError(String commandName) {
    return new IllegalArgumentException(
        "wrong number of arguments for '%s' command"
            .formatted(commandName.toLowerCase(Locale.ROOT)));
  }
}
