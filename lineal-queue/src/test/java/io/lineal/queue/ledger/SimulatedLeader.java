package io.lineal.queue.ledger;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.ledger.Simulation.Bug;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** One attempt to lead a log: recovers the last ledger, claims the next, appends and trims. */
final class SimulatedLeader implements QuorumWriter.Listener {
  private static final int MAX_UNCOMMITTED_COUNT = 8;

  private final Simulation simulation;
  private final LogModel model;
  private final LedgerClient client;
  private final int ledgerId;
  private long appendedCount;
  private long committedCount;
  private boolean failed;
  private IntConsumer onFirstCommit = _ -> {};

  SimulatedLeader(Simulation simulation, LogModel model, LedgerClient client) {
    this.simulation = simulation;
    this.model = model;
    this.client = client;
    ledgerId = model.getLastLedgerId() + 1;
  }

  long getCommittedCount() {
    return committedCount;
  }

  /** {@code listener} gets the ledger's ID. */
  void setFirstCommitListener(IntConsumer listener) {
    onFirstCommit = listener;
  }

  /** Opens the log, and then appends {@code entryCount} entries. */
  void start(int entryCount) {
    CompletableFuture<Long> recovery = client.recoverLedger(ledgerId - 1, simulation.getEnsemble());
    var _ =
        recovery.thenAccept(
            recoveredCount -> {
              model.checkRecovery(ledgerId - 1, recoveredCount);
              simulation.schedule(
                  simulation.drawLatency(), () -> claimLedger(recoveredCount, entryCount));
            });
  }

  private void claimLedger(long recoveredCount, int entryCount) {
    if (model.tryEndLedger(ledgerId - 1, recoveredCount)) {
      appendEntries(client.createWriter(ledgerId, simulation.getEnsemble(), this), entryCount);
    }
  }

  private void appendEntries(QuorumWriter writer, int entryCount) {
    if (failed || appendedCount == entryCount) {
      return;
    }
    if (appendedCount - committedCount < MAX_UNCOMMITTED_COUNT) {
      writer.append(LogModel.createBody(new EntryAddress(ledgerId, appendedCount++)));
    }
    simulation.schedule(4 * simulation.drawLatency(), () -> appendEntries(writer, entryCount));
  }

  @Override
  public void onCommitted(long entryId, long recoveryEntryId) {
    model.checkCommit(ledgerId, entryId);
    if (committedCount == 0) {
      onFirstCommit.accept(ledgerId);
    }
    committedCount = entryId + 1;
    if (simulation.random.nextInt(20) == 0) {
      boolean isPlanted = simulation.bug == Bug.TRIM_PAST_RECOVERY_START;
      model.trimLog(new EntryAddress(ledgerId, isPlanted ? committedCount : recoveryEntryId));
    }
  }

  @Override
  public void onFailed(IOException cause) {
    failed = true;
  }
}
