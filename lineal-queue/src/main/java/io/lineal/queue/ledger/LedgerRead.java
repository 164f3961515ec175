package io.lineal.queue.ledger;

import io.lineal.queue.ledger.LedgerMessage.Entries;
import io.lineal.queue.ledger.LedgerMessage.Failure;
import io.lineal.queue.ledger.LedgerMessage.Read;
import io.lineal.queue.ledger.LedgerMessage.Reply;
import java.time.Duration;
import java.util.List;

/** Reads committed entries from one member, and from the next if that one fails or is slow. */
final class LedgerRead extends Query<List<StoredEntry>> {
  private static final Duration NEXT_MEMBER_DELAY = Duration.ofMillis(15);

  /** A member reads each entry from its disk, so a long read is not slow after 15 ms. */
  private static final Duration DELAY_PER_ENTRY = Duration.ofNanos(200_000);

  private static final int MAX_DELAYING_ENTRY_COUNT = 512;

  private final Read request;
  private final Network network;
  private final MemberSet inFlight = new MemberSet();
  private final MemberSet failed = new MemberSet();
  private String lastFailure = "";

  LedgerRead(Context context, Read request, Network network) {
    super(context);
    this.request = request;
    this.network = network;
  }

  void askNextMember() {
    if (result.isDone()) {
      return;
    }
    for (int offset = 0; offset < getMemberCount(); offset++) {
      int member = Math.floorMod(context.id() + offset, getMemberCount());
      if (!inFlight.contains(member) && !failed.contains(member) && trySend(member, request)) {
        inFlight.add(member);
        int entryCount = Math.min(request.maxCount(), MAX_DELAYING_ENTRY_COUNT);
        network.schedule(
            NEXT_MEMBER_DELAY.plus(DELAY_PER_ENTRY.multipliedBy(entryCount - 1L)),
            this::askNextMember);
        return;
      }
    }
    if (inFlight.size() == 0 && isMajority(failed)) {
      reportFailure(lastFailure);
    }
  }

  @Override
  void handleReply(int member, Reply reply) {
    if (reply instanceof Entries read && !read.entries().isEmpty()) {
      reportResult(read.entries());
      return;
    }
    String cause =
        reply instanceof Failure failure ? failure.cause() : request.first() + " is absent";
    lastFailure = "queue node " + getNodeId(member) + " reports: " + cause;
    inFlight.remove(member);
    failed.add(member);
    askNextMember();
  }

  @Override
  void handleLinkChange(int member) {
    inFlight.remove(member);
    askNextMember();
  }
}
