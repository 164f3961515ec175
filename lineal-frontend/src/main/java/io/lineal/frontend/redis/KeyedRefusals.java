package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.client.UnknownOutcomeException;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * T3: reports the refusal of a command with an idempotency key as an unknown outcome, because it
 * says nothing about the other attempts. Until its reply is encoded, it counts as a refusal.
 */
final class KeyedRefusals {
  static final String OPTION = "IDEMPOTENCYKEY";
  static final String PREFIX = "UNKNOWN " + UnknownOutcomeException.describeRefusedAttempt("");

  private static final String REFUSAL_PREFIX = "REFUSED ";

  private KeyedRefusals() {}

  /** Returns {@code refusal} in the form for {@code request}. */
  static RedisRequest.Rejected adaptRequest(RedisRequest request, RedisRequest.Rejected refusal) {
    return isKeyed(request)
        ? new RedisRequest.Rejected(
            PREFIX + refusal.error().substring(REFUSAL_PREFIX.length()), refusal.fatal())
        : refusal;
  }

  /** Returns {@code encoded}, or releases it and returns its form for {@code request}. */
  static ByteBuf adaptReply(RedisRequest request, ByteBuf encoded, boolean resp3) {
    if (encoded.getByte(encoded.readerIndex()) != '-' || !isKeyed(request)) {
      return encoded;
    }
    String error = encoded.toString(UTF_8).substring(1).strip();
    if (!error.startsWith(REFUSAL_PREFIX)) {
      return encoded;
    }
    encoded.release();
    return RespWriter.encodeReply(
        Reply.error(PREFIX + error.substring(REFUSAL_PREFIX.length())), resp3);
  }

  /** Every {@code RECORD.} write has the names of its options at even indexes, before FIELDS. */
  private static boolean isKeyed(RedisRequest request) {
    if (!(request instanceof RedisRequest.Command(List<byte[]> words))
        || !Invocation.toKeyword(words.getFirst()).startsWith("RECORD.")) {
      return false;
    }
    boolean isIncrement =
        Invocation.toKeyword(words.getFirst()).equals(RecordWriteCommands.INCREMENT);
    for (int index = isIncrement ? 4 : 2; index < words.size(); index += 2) {
      String keyword = Invocation.toKeyword(words.get(index));
      if (keyword.equals(OPTION) || keyword.equals("FIELDS")) {
        return keyword.equals(OPTION);
      }
    }
    return false;
  }
}
