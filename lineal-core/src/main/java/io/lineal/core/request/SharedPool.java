package io.lineal.core.request;

/** An amount that the leaders of one shard use together. */
final class SharedPool {
  private long usedAmount;
  private int userCount;

  /** One leader's part. */
  final class Share {
    private long amount;
    private boolean closed;

    long getAmount() {
      return amount;
    }

    /** O1: a leader always has {@code ownLimit}, and may borrow what the others leave unused. */
    boolean hasRoom(long ownLimit, long shardLimit) {
      return amount < ownLimit || usedAmount < shardLimit;
    }

    /** Returns the number of leaders that use the pool, counting this one in any case. */
    int countUsers() {
      return amount == 0 ? userCount + 1 : userCount;
    }

    /** {@code change} is negative to release an amount. */
    void add(long change) {
      if (!closed) {
        userCount += Long.signum(amount + change) - Long.signum(amount);
        amount += change;
        usedAmount += change;
      }
    }

    /** Releases the whole amount, whose holders may never end after their leader has. */
    void close() {
      add(-amount);
      closed = true;
    }
  }
}
