package io.lineal.client;

import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.WriteRequest;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names one write to one record, so that every repeat of it gets the first result, from any client
 * of the same identity at any site. It has its creation time, and is valid for 60 s from then.
 */
public final class IdempotencyKey {
  private static final Pattern UUID_V7 =
      Pattern.compile(
          "(\\p{XDigit}{8})-(\\p{XDigit}{4})-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");
  private static final Pattern TIMED_TEXT = Pattern.compile("([1-9][0-9]{0,13}):[!-~]{1,200}");
  private static final WriteIdGenerator RANDOM = new WriteIdGenerator();

  private final String text;
  private final long createdMillis;

  private IdempotencyKey(String text, long createdMillis) {
    this.text = text;
    this.createdMillis = createdMillis;
  }

  /** Returns a new version 7 UUID (RFC 9562). */
  public static IdempotencyKey generate() {
    long nowMillis = System.currentTimeMillis();
    long highBits = (nowMillis << 16) | 0x7000 | (RANDOM.generateId() & 0xfff);
    long lowBits = (RANDOM.generateId() >>> 2) | Long.MIN_VALUE;
    return new IdempotencyKey(new UUID(highBits, lowBits).toString(), nowMillis);
  }

  /**
   * Parses a version 7 UUID, or {@code UNIX_MILLIS:TEXT} with up to 200 visible ASCII characters.
   *
   * @throws IllegalArgumentException if {@code text} is neither
   */
  public static IdempotencyKey parse(String text) {
    Matcher uuid = UUID_V7.matcher(text);
    if (uuid.matches()) {
      long createdMillis = Long.parseLong(uuid.group(1) + uuid.group(2), 16);
      return new IdempotencyKey(text.toLowerCase(Locale.ROOT), createdMillis);
    }
    Matcher timed = TIMED_TEXT.matcher(text);
    if (timed.matches()) {
      return new IdempotencyKey(text, Long.parseLong(timed.group(1)));
    }
    throw new IllegalArgumentException(
        "an idempotency key must have its creation time; expected a version 7 UUID, or"
            + " UNIX_MILLIS:TEXT with 1 to 200 visible ASCII characters");
  }

  /** For a front end: returns the link that gives this key to {@code write}. */
  public WriteLink createLink(WriteRequest write) {
    return new WriteLink(
        IdempotencyStamp.deriveWriteId(/* parentId= */ 0, text),
        WriteRequest.NO_PREDECESSOR,
        new IdempotencyStamp(
            createdMillis, IdempotencyStamp.computeFingerprint(write), /* tag= */ 0));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IdempotencyKey key && text.equals(key.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  /** Returns the text for {@link #parse}, and for the HTTP and Redis interfaces. */
  @Override
  public String toString() {
    return text;
  }
}
