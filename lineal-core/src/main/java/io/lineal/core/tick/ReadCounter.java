package io.lineal.core.tick;

/** Counts the store reads that the replicas of one shard have completed. */
public final class ReadCounter {
  private long count;

  public void countRead() {
    count++;
  }

  public long getCount() {
    return count;
  }
}
