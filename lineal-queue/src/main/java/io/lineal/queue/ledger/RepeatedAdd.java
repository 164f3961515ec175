package io.lineal.queue.ledger;

import io.lineal.queue.ledger.LedgerMessage.Add;
import io.lineal.queue.ledger.LedgerMessage.AddResult;
import io.lineal.queue.ledger.LedgerMessage.AddStatus;
import io.lineal.queue.ledger.LedgerMessage.Reply;

/**
 * Stores a committed entry on a majority again. Like a commit, that proves that no recovery of the
 * ledger had fenced a majority before, but the ledger does not grow.
 */
final class RepeatedAdd extends Query<StoredEntry> {
  private final Add request;
  private final MemberSet stored = new MemberSet();

  RepeatedAdd(Context context, StoredEntry entry) {
    super(context);
    request = new Add(context.id(), entry, false);
  }

  void start() {
    for (int member = 0; member < getMemberCount(); member++) {
      trySend(member, request);
    }
  }

  @Override
  void handleLinkChange(int member) {
    stored.remove(member);
    trySend(member, request);
  }

  @Override
  void handleReply(int member, Reply reply) {
    if (!(reply instanceof AddResult result)) {
      return;
    }
    if (result.status() == AddStatus.FENCED) {
      reportFailure("queue node " + getNodeId(member) + " has fenced this writer");
    } else if (result.status() == AddStatus.DURABLE) {
      stored.add(member);
      if (isMajority(stored)) {
        reportResult(request.entry());
      }
    }
  }
}
