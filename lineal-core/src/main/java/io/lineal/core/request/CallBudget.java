package io.lineal.core.request;

import static java.util.Objects.requireNonNull;

import io.lineal.core.MemoryLimits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import java.util.EnumMap;
import java.util.Map;

/**
 * O1: counts the memory of a leader's calls. Writes and each read level have a limit of their own,
 * so that calls which wait for the queue or another site never block local reads.
 */
final class CallBudget {
  private final Map<ReadLevel, Account> readAccounts = new EnumMap<>(ReadLevel.class);
  private final Account writeAccount;

  static final class Account {
    private long freeBytes;

    private Account(long freeBytes) {
      this.freeBytes = freeBytes;
    }
  }

  CallBudget(MemoryLimits limits) {
    this.writeAccount = new Account(limits.getWriteCallBytes());
    for (ReadLevel level : ReadLevel.values()) {
      readAccounts.put(level, new Account(limits.getReadCallBytes()));
    }
  }

  /** Returns false, and counts nothing, if the limit for the kind of {@code call} is reached. */
  boolean tryCharge(Call call) {
    Account account = getAccount(call);
    if (account.freeBytes > 0) {
      account.freeBytes -= call.getMemoryBytes();
      call.account = account;
    }
    return call.account != null;
  }

  /** A call that has expired stays in memory until the load or commit that it waits for ends. */
  void releaseIfUnused(Call call) {
    if (call.account != null && call.finished && !call.suspended) {
      call.account.freeBytes += call.getMemoryBytes();
      call.account = null;
    }
  }

  private Account getAccount(Call call) {
    return call.request instanceof ReadRequest read
        ? requireNonNull(readAccounts.get(read.level()))
        : writeAccount;
  }
}
