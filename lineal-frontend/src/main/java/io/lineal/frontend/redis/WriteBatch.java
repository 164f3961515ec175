package io.lineal.frontend.redis;

import io.lineal.client.WriteLink;
import io.lineal.frontend.service.LinkedWrite;
import io.lineal.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Consecutive writes of one connection to one key, which wait together. They are sent in rounds,
 * each a chain that shares a commit (T6). The first write of a round runs as it would alone. Any
 * other that is refused had no effect, nor had those behind it, so it stays for the next round.
 * Confined to the connection's event loop.
 */
final class WriteBatch extends KeyedQueue.Task {
  private static final int ROUND_GROWTH_FACTOR = 4;

  interface Member {
    /** Must be followed by one call of {@link #endAttempt}. */
    void startAttempt(LinkedWrite link);

    boolean hasReply();
  }

  private final KeyedQueue queue;
  private final Executor eventLoop;
  private final List<Member> members = new ArrayList<>();
  private int roundSize;
  private int runningCount;

  WriteBatch(List<Key> keys, KeyedQueue queue, Executor eventLoop) {
    super(keys);
    this.queue = queue;
    this.eventLoop = eventLoop;
  }

  boolean hasStarted() {
    return roundSize > 0;
  }

  void addWrite(Member member) {
    members.add(member);
  }

  @Override
  public void run() {
    runRound(members.size());
  }

  void endAttempt() {
    if (--runningCount == 0) {
      eventLoop.execute(this::endRound);
    }
  }

  private void runRound(int maxWriteCount) {
    roundSize = Math.min(maxWriteCount, members.size());
    runningCount = roundSize;
    WriteLink link = null;
    for (Member member : members.subList(0, roundSize)) {
      link = link == null ? WriteLink.createFirst() : link.createNext();
      member.startAttempt(new LinkedWrite(link));
    }
  }

  /**
   * A chain that breaks again and again, as with writes without effect, must waste few attempts.
   */
  private void endRound() {
    List<Member> round = members.subList(0, roundSize);
    round.removeIf(Member::hasReply);
    if (members.isEmpty()) {
      queue.finish(this);
    } else {
      runRound(
          round.isEmpty()
              ? ROUND_GROWTH_FACTOR * roundSize
              : Math.max(roundSize / 2, 1 + roundSize - round.size()));
    }
  }
}
