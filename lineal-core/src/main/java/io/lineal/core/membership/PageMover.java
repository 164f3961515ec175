package io.lineal.core.membership;

import io.lineal.core.spi.Responder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Submits the moves of one page of a {@link MastershipScan} through a sliding window. A page holds
 * thousands of small records. Clients' requests would queue behind that many moves, for the disk
 * and for the log, and be refused (journal/bursts-and-cold-sites.md).
 */
final class PageMover implements Responder {
  static final int MAX_PENDING_COUNT = 128;

  private final Iterator<Move> moves;
  private final MoveSubmitter submitter;
  private final BooleanSupplier canContinue;
  private final Consumer<Boolean> onHandled;
  private int pendingCount;
  private boolean succeeded = true;
  private boolean submitting;

  record Move(Key key, int namedSite, int targetSite) {}

  /** {@code onHandled} gets true after the last reply if every record has moved. */
  PageMover(
      List<Move> moves,
      MoveSubmitter submitter,
      BooleanSupplier canContinue,
      Consumer<Boolean> onHandled) {
    this.moves = moves.iterator();
    this.submitter = submitter;
    this.canContinue = canContinue;
    this.onHandled = onHandled;
  }

  void submitMoves() {
    if (submitting) {
      return; // The reply came inside submitMove, and the loop below continues.
    }
    submitting = true;
    while (succeeded && moves.hasNext() && pendingCount < MAX_PENDING_COUNT) {
      Move move = moves.next();
      pendingCount++;
      submitter.submitMove(move.key(), move.namedSite(), move.targetSite(), this);
    }
    submitting = false;
    if (pendingCount == 0) {
      onHandled.accept(succeeded);
    }
  }

  @Override
  public void respond(
      long requestId, Status status, int affectedCount, byte[] record, int recordLength) {
    pendingCount--;
    succeeded &=
        status == Status.OK
            || status == Status.UNCHANGED
            || (status == Status.NOT_LEADER && recordLength > 0);
    if (moves.hasNext()) {
      succeeded &= canContinue.getAsBoolean();
    }
    submitMoves();
  }
}
