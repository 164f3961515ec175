package io.lineal.queue.ledger;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.ledger.LedgerMessage.Add;
import io.lineal.queue.ledger.LedgerMessage.AddResult;
import io.lineal.queue.ledger.LedgerMessage.AddStatus;
import io.lineal.queue.ledger.LedgerMessage.Entries;
import io.lineal.queue.ledger.LedgerMessage.Failure;
import io.lineal.queue.ledger.LedgerMessage.Fence;
import io.lineal.queue.ledger.LedgerMessage.Fenced;
import io.lineal.queue.ledger.LedgerMessage.Read;
import io.lineal.queue.ledger.LedgerMessage.Reply;
import java.util.Map;
import java.util.TreeMap;

/**
 * F1: ends a ledger. The result is its entry count, which includes every entry that its writer has
 * committed or will commit. Each of those entries is then on a majority.
 *
 * <p>Concurrent recoveries can find different counts. Both are valid, and the compare-and-set of
 * the ledger chain selects one.
 */
final class LedgerRecovery extends Query<Long> {
  private enum Phase {
    /** Until a majority is fenced. Its last entries tell which entries are known as committed. */
    FENCING,
    /** Reads the later entries one by one, until a majority has never stored the next. */
    READING,
    /** Until each entry that was read is on a majority. */
    COPYING
  }

  private record Copy(Add request, MemberSet stored) {}

  private final long ledgerId;
  private final Map<Long, Copy> pendingCopies = new TreeMap<>();

  /** The members that are fenced or, while reading, that lack {@link #nextEntryId}. */
  private final MemberSet votes = new MemberSet();

  /** The members that have answered the current request, with a vote or with a failure. */
  private final MemberSet answered = new MemberSet();

  private Phase phase = Phase.FENCING;
  private long nextEntryId;
  private String lastFailure = "";

  LedgerRecovery(Context context, long ledgerId) {
    super(context);
    this.ledgerId = ledgerId;
  }

  /** Sends the request of the current phase and entry to every member. */
  void startRound() {
    votes.clear();
    answered.clear();
    for (int member = 0; member < getMemberCount(); member++) {
      sendRequest(member);
    }
  }

  private void sendRequest(int member) {
    switch (phase) {
      case FENCING -> trySend(member, new Fence(context.id(), ledgerId));
      // The read fences too, because this member may not be among those that were fenced.
      case READING ->
          trySend(
              member, new Read(context.id(), new EntryAddress(ledgerId, nextEntryId), 1, 1, true));
      case COPYING -> {}
    }
  }

  @Override
  void handleLinkChange(int member) {
    votes.remove(member);
    answered.remove(member);
    for (Copy copy : pendingCopies.values()) {
      copy.stored().remove(member);
      sendCopy(member, copy);
    }
    sendRequest(member);
  }

  private void sendCopy(int member, Copy copy) {
    if (!copy.stored().contains(member)) {
      trySend(member, copy.request());
    }
  }

  @Override
  void handleReply(int member, Reply reply) {
    switch (reply) {
      case Fenced fenced when phase == Phase.FENCING -> {
        nextEntryId = Math.max(nextEntryId, fenced.committedEntryId() + 1);
        countVote(member);
      }
      case Entries read when read.entries().isEmpty() -> {
        if (isBeingRead(read.firstEntryId())) {
          countVote(member);
        }
      }
      case Entries read when isBeingRead(read.firstEntryId()) ->
          copyEntry(member, read.entries().getFirst());
      case Entries lateRead -> countCopy(member, lateRead.firstEntryId());
      case AddResult added when added.status() == AddStatus.DURABLE ->
          countCopy(member, added.entryId());
      case Failure failure when phase == Phase.FENCING || isBeingRead(failure.entryId()) -> {
        // A trimmed or corrupt entry may have been committed, so a failure is not a vote (F5).
        lastFailure = "queue node " + getNodeId(member) + " reports: " + failure.cause();
        countAnswer(member);
      }
      default -> {}
    }
  }

  private boolean isBeingRead(long entryId) {
    return phase == Phase.READING && entryId == nextEntryId;
  }

  private void countVote(int member) {
    votes.add(member);
    if (!isMajority(votes)) {
      countAnswer(member);
    } else if (phase == Phase.FENCING) {
      phase = Phase.READING;
      startRound();
    } else {
      phase = Phase.COPYING;
      finishIfCopied();
    }
  }

  private void countAnswer(int member) {
    answered.add(member);
    if (answered.size() == getMemberCount()) {
      reportFailure(lastFailure);
    }
  }

  private void copyEntry(int source, StoredEntry entry) {
    Copy copy = new Copy(new Add(context.id(), entry, true), new MemberSet());
    pendingCopies.put(nextEntryId, copy);
    countCopy(source, nextEntryId);
    for (int member = 0; member < getMemberCount(); member++) {
      sendCopy(member, copy);
    }
    nextEntryId++;
    startRound();
  }

  /**
   * Notes that {@code member} has stored {@code entryId}. A successful read counts too, because a
   * node serves only durable entries.
   */
  private void countCopy(int member, long entryId) {
    Copy copy = pendingCopies.get(entryId);
    if (copy != null) {
      copy.stored().add(member);
      if (isMajority(copy.stored())) {
        pendingCopies.remove(entryId);
        finishIfCopied();
      }
    }
  }

  private void finishIfCopied() {
    if (phase == Phase.COPYING && pendingCopies.isEmpty()) {
      reportResult(nextEntryId);
    }
  }
}
