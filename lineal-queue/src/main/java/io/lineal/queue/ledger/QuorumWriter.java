package io.lineal.queue.ledger;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.ledger.LedgerMessage.Add;
import io.lineal.queue.ledger.LedgerMessage.AddResult;
import io.lineal.queue.ledger.LedgerMessage.AddStatus;
import io.lineal.queue.ledger.LedgerMessage.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends to one ledger. An entry commits once it and all earlier ones are on a majority. */
public final class QuorumWriter extends LedgerOperation {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /**
   * Applies while a majority answers. Its disks are then late, and a successor would have to wait
   * for them too, without serving reads (journal/admission.md).
   */
  private static final Duration SLOW_DISK_TIMEOUT = Duration.ofSeconds(10);

  private static final int NO_MEMBER = -1;

  public interface Listener {
    /**
     * Every entry up to {@code entryId} is committed.
     *
     * @param recoveryEntryId no recovery begins before this entry, so earlier ones may be trimmed
     */
    void onCommitted(long entryId, long recoveryEntryId);

    /** The outcome of the uncommitted entries is unknown. No event follows. */
    void onFailed(IOException cause);
  }

  private static final class PendingEntry {
    final Add request;
    final long appendTick;
    final MemberSet inFlight = new MemberSet();
    final MemberSet stored = new MemberSet();
    final MemberSet failed = new MemberSet();

    PendingEntry(Add request, long appendTick) {
      this.request = request;
      this.appendTick = appendTick;
    }
  }

  private final long ledgerId;
  private final Listener listener;
  private final List<Backlog> backlogs;
  private final List<PendingEntry> pendingEntries = new ArrayList<>();
  private @Nullable StoredEntry lastCommittedEntry;
  private long committedEntryId = -1;
  private long tick;
  private long commitTick;
  private boolean closed;

  QuorumWriter(Context context, long ledgerId, Listener listener) {
    super(context);
    this.ledgerId = ledgerId;
    this.listener = listener;
    backlogs = Stream.generate(Backlog::new).limit(context.links().size()).toList();
  }

  /** Appends {@code body} as the next entry. The caller limits the uncommitted entries. */
  public void append(ByteBuffer body) {
    if (closed) {
      return;
    }
    EntryAddress address = new EntryAddress(ledgerId, committedEntryId + pendingEntries.size() + 1);
    StoredEntry entry = StoredEntry.create(address, committedEntryId, body);
    pendingEntries.add(new PendingEntry(new Add(context.id(), entry, false), tick));
    sendPendingEntries();
  }

  @Nullable StoredEntry getLastCommittedEntry() {
    return lastCommittedEntry;
  }

  public void close() {
    closed = true;
    pendingEntries.clear();
    finish();
  }

  private void sendPendingEntries() {
    for (int member = 0; member < getMemberCount(); member++) {
      sendPendingEntries(member);
    }
  }

  private void sendPendingEntries(int member) {
    if (backlogs.get(member).isDraining() && isMajorityReachableWithout(member)) {
      return;
    }
    for (PendingEntry pending : pendingEntries) {
      if (!pending.inFlight.contains(member)
          && !pending.stored.contains(member)
          && !pending.failed.contains(member)
          && trySend(member, pending.request)) {
        pending.inFlight.add(member);
      }
    }
  }

  private boolean isMajorityReachableWithout(int excluded) {
    MemberSet reachable = new MemberSet();
    for (int member = 0; member < getMemberCount(); member++) {
      if (member != excluded && context.links().get(member).isReachable()) {
        reachable.add(member);
      }
    }
    return isMajority(reachable);
  }

  @Override
  void handleReply(int member, Reply reply) {
    if (!(reply instanceof AddResult result)) {
      return;
    }
    long index = result.entryId() - committedEntryId - 1;
    if (result.status() == AddStatus.FENCED) {
      reportFailure("queue node " + getNodeId(member) + " has fenced this writer");
    } else if (index < 0) {
      backlogs.get(member).removeEntry(result.entryId());
      sendPendingEntries(member);
    } else if (index < pendingEntries.size()) {
      countVote(member, pendingEntries.get((int) index), result.status());
    }
  }

  private void countVote(int member, PendingEntry pending, AddStatus status) {
    pending.inFlight.remove(member);
    if (status == AddStatus.DURABLE) {
      pending.stored.add(member);
      backlogs.get(member).raiseLimit(pending.request.entry().getSizeBytes());
      commitEntries();
      return;
    }
    pending.failed.add(member);
    if (isMajority(pending.failed)) {
      reportFailure(
          "a majority of queue nodes could not write entry "
              + pending.request.entry().getEntryId());
    }
  }

  private void commitEntries() {
    StoredEntry lastEntry = null;
    while (!pendingEntries.isEmpty() && isMajority(pendingEntries.getFirst().stored)) {
      PendingEntry committed = pendingEntries.removeFirst();
      lastEntry = committed.request.entry();
      committedEntryId++;
      for (int member = 0; member < getMemberCount(); member++) {
        if (committed.inFlight.contains(member)) {
          backlogs.get(member).addEntry(lastEntry, tick);
        }
      }
    }
    if (lastEntry != null) {
      lastCommittedEntry = lastEntry;
      commitTick = tick;
      // Any fenced majority has lastEntry or a later entry, and recovers from what that carries.
      listener.onCommitted(committedEntryId, lastEntry.getCommittedEntryId() + 1);
    }
  }

  @Override
  void handleLinkChange(int member) {
    backlogs.get(member).clear();
    for (PendingEntry pending : pendingEntries) {
      pending.inFlight.remove(member);
      pending.stored.remove(member);
    }
    sendPendingEntries();
  }

  @Override
  void handleTick() {
    tick++;
    backlogs.forEach(backlog -> backlog.handleTick(tick));
    sendPendingEntries();
    // A slow queue that still commits would be no faster for a successor.
    long waitTicks =
        pendingEntries.isEmpty()
            ? 0
            : tick - Math.max(pendingEntries.getFirst().appendTick, commitTick);
    if (waitTicks <= Ticks.of(TIMEOUT)) {
      return;
    }
    Duration timeout = isMajorityReachableWithout(NO_MEMBER) ? SLOW_DISK_TIMEOUT : TIMEOUT;
    if (waitTicks > Ticks.of(timeout)) {
      reportFailure(
          "no majority of queue nodes stored entry "
              + (committedEntryId + 1)
              + " in "
              + timeout.toMillis()
              + " ms");
    }
  }

  @Override
  void reportFailure(String cause) {
    close();
    listener.onFailed(new IOException(cause));
  }
}
