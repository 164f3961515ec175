package io.lineal.core.membership;

import static io.lineal.core.membership.PageMover.MAX_PENDING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageMoverTest {
  private static final int MOVE_COUNT = 20_000;

  private final Queue<Responder> pendingMoves = new ArrayDeque<>();
  private final List<Boolean> results = new ArrayList<>();
  private boolean canContinue = true;

  @Test
  void keepsTheWindowFullUntilEveryRecordHasMoved() {
    startMover((_, _, _, responder) -> pendingMoves.add(responder));
    for (int remainingCount = MOVE_COUNT; remainingCount > 0; remainingCount--) {
      assertThat(pendingMoves).hasSize(Math.min(remainingCount, MAX_PENDING_COUNT));
      assertThat(results).isEmpty();
      sendReply(pendingMoves.remove(), Status.OK);
    }
    assertThat(results).containsExactly(true);
  }

  @Test
  void acceptsRepliesInsideTheSubmission() {
    startMover((_, _, _, responder) -> sendReply(responder, Status.UNCHANGED));
    assertThat(results).containsExactly(true);
  }

  @Test
  void submitsNoMoreAfterAFailure() {
    startMover((_, _, _, responder) -> pendingMoves.add(responder));
    sendReply(pendingMoves.remove(), Status.NOT_LEADER);
    assertThat(acknowledgeAll()).isEqualTo(MAX_PENDING_COUNT - 1);
    assertThat(results).containsExactly(false);
  }

  @Test
  void submitsNoMoreOnceTheScanMustStop() {
    startMover((_, _, _, responder) -> pendingMoves.add(responder));
    canContinue = false;
    assertThat(acknowledgeAll()).isEqualTo(MAX_PENDING_COUNT);
    assertThat(results).containsExactly(false);
  }

  private void startMover(MoveSubmitter submitter) {
    List<PageMover.Move> moves =
        IntStream.range(0, MOVE_COUNT)
            .mapToObj(index -> new PageMover.Move(Key.of("key" + index), 0, 1))
            .toList();
    new PageMover(moves, submitter, () -> canContinue, results::add).submitMoves();
  }

  /** Returns the number of replies. */
  private int acknowledgeAll() {
    int replyCount = 0;
    for (; !pendingMoves.isEmpty(); replyCount++) {
      sendReply(pendingMoves.remove(), Status.OK);
    }
    return replyCount;
  }

  private static void sendReply(Responder responder, Status status) {
    responder.respond(0, status, 0, new byte[0], 0);
  }
}
