package io.lineal.frontend.redis;

/**
 * Refuses a transaction as a whole. Clients pipeline its commands behind {@code MULTI}, so refusing
 * only that would apply writes which the client reports as failed or has discarded.
 */
final class TransactionGuard {
  private boolean inTransaction;

  /**
   * Throws {@link IllegalArgumentException} from {@code MULTI} to {@code EXEC} or {@code DISCARD}.
   */
  void checkCommand(String keyword) {
    if (inTransaction || keyword.equals("MULTI")) {
      inTransaction = !keyword.equals("EXEC") && !keyword.equals("DISCARD");
      throw new IllegalArgumentException(
          "transactions are not supported; no command from MULTI to EXEC or DISCARD is run");
    }
  }
}
