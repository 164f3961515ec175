package io.lineal.frontend.redis;

import java.util.List;

/**
 * Refuses a transaction as a whole. Clients pipeline its commands behind {@code MULTI}, so refusing
 * only that would apply writes which the client reports as failed or has discarded. It sees each
 * command as it is decoded, because any of them can be shed afterwards.
 */
final class TransactionGuard {
  private static final String BEGIN_KEYWORD = "MULTI";

  private static final RedisRequest REJECTION =
      new RedisRequest.Rejected(
          "ERR transactions are not supported; no command from MULTI to EXEC or DISCARD is run",
          /* fatal= */ false);

  private boolean inTransaction;

  /** Returns a rejection from {@code MULTI} to {@code EXEC} or {@code DISCARD}. */
  RedisRequest createRequest(List<byte[]> words) {
    if (inTransaction || words.getFirst().length == BEGIN_KEYWORD.length()) {
      String keyword = Invocation.toKeyword(words.getFirst());
      if (inTransaction || keyword.equals(BEGIN_KEYWORD)) {
        inTransaction = !keyword.equals("EXEC") && !keyword.equals("DISCARD");
        return REJECTION;
      }
    }
    return new RedisRequest.Command(words);
  }
}
