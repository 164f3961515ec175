package io.lineal.core.request;

import static java.util.Objects.requireNonNull;

import io.lineal.core.MemoryLimits;
import io.lineal.core.request.ShardCapacity.Resource;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * O1: counts the memory of a leader's calls. Writes and each read level have a limit of their own,
 * so that calls which wait for the queue or another site never block local reads. One key gets at
 * most three quarters of a limit (O6).
 */
final class CallBudget {
  private final Map<ReadLevel, Account> readAccounts = new EnumMap<>(ReadLevel.class);
  private final Account writeAccount;

  static final class Account {
    private final SharedPool.Share share;
    private final long ownLimitBytes;
    private final long limitBytes;

    /**
     * Counts only the calls that found the account half full, so that the others cost no lookup.
     */
    private final Map<Key, Long> lateBytesByKey = new HashMap<>();

    private Account(
        SharedPool.Share share, MemoryLimits limits, ToLongFunction<MemoryLimits> getLimitBytes) {
      this.share = share;
      this.ownLimitBytes = getLimitBytes.applyAsLong(limits);
      this.limitBytes = getLimitBytes.applyAsLong(limits.getLeaderPool());
    }
  }

  CallBudget(MemoryLimits limits, ShardCapacity capacity) {
    this.writeAccount =
        new Account(
            capacity.openShare(Resource.WRITE_CALL_BYTES), limits, MemoryLimits::getWriteCallBytes);
    for (ReadLevel level : ReadLevel.values()) {
      Resource resource =
          switch (level) {
            case ANY -> Resource.ANY_CALL_BYTES;
            case MONOTONIC -> Resource.MONOTONIC_CALL_BYTES;
            case LATEST -> Resource.LATEST_CALL_BYTES;
          };
      readAccounts.put(
          level, new Account(capacity.openShare(resource), limits, MemoryLimits::getReadCallBytes));
    }
  }

  /** Returns false, and counts nothing, if the limit for the kind of {@code call} is reached. */
  boolean tryCharge(Call call) {
    Account account = getAccount(call);
    if (!account.share.hasRoom(account.ownLimitBytes, account.limitBytes)) {
      return false;
    }
    if (account.share.getAmount() > account.limitBytes / 2) {
      long keyBytes = account.lateBytesByKey.getOrDefault(call.getKey(), 0L);
      if (keyBytes >= account.limitBytes / 4) {
        return false;
      }
      account.lateBytesByKey.put(call.getKey(), keyBytes + call.getMemoryBytes());
      call.chargedToKey = true;
    }
    account.share.add(call.getMemoryBytes());
    call.account = account;
    return true;
  }

  void release(Call call) {
    if (call.account != null) {
      int callBytes = call.getMemoryBytes();
      call.account.share.add(-callBytes);
      if (call.chargedToKey) {
        call.account.lateBytesByKey.computeIfPresent(
            call.getKey(), (_, keyBytes) -> keyBytes == callBytes ? null : keyBytes - callBytes);
      }
      call.account = null;
    }
  }

  private Account getAccount(Call call) {
    return call.request instanceof ReadRequest read
        ? requireNonNull(readAccounts.get(read.level()))
        : writeAccount;
  }
}
