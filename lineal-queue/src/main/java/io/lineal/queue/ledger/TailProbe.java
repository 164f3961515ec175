package io.lineal.queue.ledger;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.ledger.LedgerMessage.Reply;
import io.lineal.queue.ledger.LedgerMessage.Tail;
import io.lineal.queue.ledger.LedgerMessage.TailRequest;

/** Finds the last entry that a majority has of a log, without a fence. It may be uncommitted. */
final class TailProbe extends Query<EntryAddress> {
  private final int partition;
  private final MemberSet answered = new MemberSet();
  private EntryAddress lastEntry = new EntryAddress(-1, -1);

  TailProbe(Context context, int partition) {
    super(context);
    this.partition = partition;
  }

  void start() {
    for (int member = 0; member < getMemberCount(); member++) {
      handleLinkChange(member);
    }
  }

  @Override
  void handleLinkChange(int member) {
    trySend(member, new TailRequest(context.id(), partition));
  }

  @Override
  void handleReply(int member, Reply reply) {
    if (reply instanceof Tail tail) {
      answered.add(member);
      if (lastEntry.isBefore(tail.lastEntry())) {
        lastEntry = tail.lastEntry();
      }
      if (isMajority(answered)) {
        reportResult(lastEntry);
      }
    }
  }
}
