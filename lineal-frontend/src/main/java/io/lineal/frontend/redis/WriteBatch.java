package io.lineal.frontend.redis;

import io.lineal.client.WriteLink;
import io.lineal.frontend.service.LinkedWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Consecutive writes of one connection to one key, which wait together. They are sent in rounds,
 * each a chain that shares a commit (T6). The first write of a round runs as it would alone. Any
 * other that is refused had no effect, nor had those behind it, so it stays for the next round.
 * Confined to the connection's event loop.
 */
final class WriteBatch {
  private static final int ROUND_GROWTH_FACTOR = 4;

  private record Member(
      Function<LinkedWrite, CompletableFuture<Reply>> action, CompletableFuture<Reply> result) {}

  private final Executor eventLoop;
  private final List<Member> members = new ArrayList<>();
  private final CompletableFuture<Reply> end = new CompletableFuture<>();

  WriteBatch(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Returns the reply to a write. {@code action} may run several times, and must not fail. */
  CompletableFuture<Reply> addWrite(Function<LinkedWrite, CompletableFuture<Reply>> action) {
    Member member = new Member(action, new CompletableFuture<>());
    members.add(member);
    return member.result();
  }

  /** The result completes after all replies. */
  CompletableFuture<Reply> runWrites() {
    runRound(members.size());
    return end;
  }

  private void runRound(int maxWriteCount) {
    List<Member> round = members.subList(0, Math.min(maxWriteCount, members.size()));
    List<CompletableFuture<?>> attempts = new ArrayList<>();
    WriteLink link = null;
    for (Member member : round) {
      link = link == null ? WriteLink.createFirst() : link.createNext();
      boolean isFirst = !link.hasPredecessor();
      attempts.add(
          member
              .action()
              .apply(new LinkedWrite(link))
              .thenAccept(
                  reply -> {
                    if (isFirst || !(reply instanceof Reply.Refusal)) {
                      member.result().complete(reply);
                    }
                  }));
    }
    var _ =
        CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new))
            .thenRunAsync(() -> endRound(round), eventLoop);
  }

  /** A chain that breaks again and again, as at a remote master, must waste few attempts. */
  private void endRound(List<Member> round) {
    int sentCount = round.size();
    round.removeIf(member -> member.result().isDone());
    if (members.isEmpty()) {
      end.complete(Reply.OK);
    } else if (round.isEmpty()) {
      runRound(ROUND_GROWTH_FACTOR * sentCount);
    } else {
      runRound(1 + sentCount - round.size());
    }
  }
}
