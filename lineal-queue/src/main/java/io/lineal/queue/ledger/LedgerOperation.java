package io.lineal.queue.ledger;

import io.lineal.queue.ledger.LedgerMessage.Reply;
import java.util.List;

/**
 * A state machine that exchanges messages with the ensemble of one ledger. A member is an index in
 * that ensemble. Votes are sets of members, so a repeated reply is never counted twice.
 */
abstract class LedgerOperation {
  /** What the client assigns to an operation: the ID that its replies carry, and its links. */
  record Context(long id, List<NodeLink> links, Runnable unregister) {}

  final Context context;

  LedgerOperation(Context context) {
    this.context = context;
  }

  abstract void handleReply(int member, Reply reply);

  /**
   * The requests to {@code member} that have no reply will get none, and may be sent again. Its
   * votes in undecided rounds are void, because its disk may have been replaced (Q5).
   */
  abstract void handleLinkChange(int member);

  abstract void handleTick();

  /** Ends the operation and reports {@code cause}. */
  abstract void reportFailure(String cause);

  final boolean trySend(int member, LedgerMessage request) {
    return context.links().get(member).trySend(request);
  }

  final int getMemberCount() {
    return context.links().size();
  }

  final String getNodeId(int member) {
    return context.links().get(member).getNodeId();
  }

  final boolean isMajority(MemberSet members) {
    return members.size() > getMemberCount() / 2;
  }

  /** No event is delivered afterwards. */
  final void finish() {
    context.unregister().run();
  }
}
