package io.lineal.core.catchup;

import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Message;
import io.lineal.core.message.Message.AuditPage;
import io.lineal.core.message.Message.AuditRequest;
import io.lineal.core.message.Message.DigestReply;
import io.lineal.core.message.Message.RepairReply;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * C11: compares the records of a slot range with those of a <b>witness</b> at another site, and
 * holds a vote on each that differs. It has one page in flight, which paces it.
 */
final class AuditPass {
  private static final long PAGE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int PAGE_BYTES = 256 << 10;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RecordRepairer repairer;
  private final SequenceVector base;
  private final SlotRange slots;
  private final Peers peers;
  private final ArrayDeque<Key> differingKeys = new ArrayDeque<>();
  private final Set<Integer> usedWitnesses = new HashSet<>();
  private @Nullable RecordVote vote;
  private ScanPosition position;
  private boolean isAwaitingPage;
  private boolean isComparing;
  private int timeoutCount;
  private long requestId;
  private long requestNanos;
  private long lastPageNanos;

  /** The replicas that a pass asks. */
  interface Peers {
    /** Returns the replicas that can serve a page. The next one is asked after a timeout. */
    List<Integer> listWitnesses();

    List<Integer> listVoters();

    /** Returns an ID that no other request of this replica has. */
    long createRequestId();
  }

  /** Compares the records in {@code slots} that {@code base} does not cover. */
  AuditPass(
      ReplicaView replica,
      RecordRepairer repairer,
      SequenceVector base,
      SlotRange slots,
      Peers peers) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.repairer = repairer;
    this.base = base;
    this.slots = slots;
    this.peers = peers;
    this.position = ScanPosition.atSlot(slots.firstSlot());
    this.requestNanos = runtime.getNanos();
    this.lastPageNanos = runtime.getNanos();
  }

  boolean isFinished() {
    return position.slot() >= slots.endSlot() && vote == null && differingKeys.isEmpty();
  }

  /** Returns the fraction of the slots that has been compared. */
  double getProgress() {
    return Math.min((double) (position.slot() - slots.firstSlot()) / slots.getSlotCount(), 1);
  }

  /** Returns when the last page was compared, or else when this pass started. */
  long getLastPageNanos() {
    return lastPageNanos;
  }

  /** Returns the witnesses that have served a page. */
  Set<Integer> getUsedWitnesses() {
    return usedWitnesses;
  }

  void tick() {
    if (vote != null && vote.isFinished()) {
      vote = null;
    }
    if (vote != null) {
      vote.tick();
    } else if (!differingKeys.isEmpty()) {
      vote = new RecordVote(replica, repairer, differingKeys.removeFirst(), peers.listVoters());
    } else if (!isFinished() && !isComparing && runtime.hasReached(requestNanos)) {
      requestPage();
    }
  }

  void handleMessage(int node, Message message) {
    if (message instanceof AuditPage page && isAwaitingPage && page.requestId() == requestId) {
      isAwaitingPage = false;
      isComparing = true;
      usedWitnesses.add(node);
      scanPage(replica, base, position, own -> comparePages(own, page));
    } else if (message instanceof RepairReply reply && vote != null) {
      vote.handleReply(node, reply);
    }
  }

  private void requestPage() {
    List<Integer> witnesses = peers.listWitnesses();
    if (witnesses.isEmpty()) {
      position = ScanPosition.atSlot(slots.endSlot());
      return;
    }
    timeoutCount += isAwaitingPage ? 1 : 0;
    isAwaitingPage = true;
    requestId = peers.createRequestId();
    requestNanos = runtime.getNanos() + PAGE_TIMEOUT_NANOS;
    runtime.send(
        witnesses.get(Math.floorMod(timeoutCount, witnesses.size())),
        new AuditRequest(requestId, base, position));
  }

  private void comparePages(ScanPage own, AuditPage other) {
    isComparing = false;
    Map<Key, RecordDigest> ownDigests =
        listDigests(own).stream().collect(Collectors.toMap(DigestReply::key, DigestReply::digest));
    for (DigestReply entry : other.digests()) {
      RecordDigest digest = ownDigests.get(entry.key());
      if (digest != null
          && entry.key().getSlot() < slots.endSlot()
          && digest.isSameMutation(entry.digest())
          && !digest.matches(entry.digest())) {
        differingKeys.add(entry.key());
      }
    }
    ScanPosition ownNext = resolvePosition(own.next());
    ScanPosition otherNext = resolvePosition(other.next());
    position = isBefore(ownNext, otherNext) ? ownNext : otherNext;
    requestNanos = runtime.getNanos();
    lastPageNanos = runtime.getNanos();
  }

  private static boolean isBefore(ScanPosition first, ScanPosition second) {
    return first.slot() == second.slot()
        ? Arrays.compareUnsigned(first.afterKey(), second.afterKey()) < 0
        : first.slot() < second.slot();
  }

  private ScanPosition resolvePosition(@Nullable ScanPosition next) {
    return next == null ? ScanPosition.atSlot(slots.endSlot()) : next;
  }

  static void scanPage(
      ReplicaView replica, SequenceVector base, ScanPosition from, Consumer<ScanPage> onPage) {
    replica
        .runtime()
        .scheduler()
        .executeInBackground(
            () ->
                replica
                    .store()
                    .scan(
                        from,
                        PAGE_BYTES,
                        (origin, sequence) -> !base.covers(origin, sequence),
                        onPage));
  }

  static List<DigestReply> listDigests(ScanPage page) {
    return page.entries().stream()
        .map(entry -> new DigestReply(entry.key(), RecordDigest.of(entry.record())))
        .toList();
  }
}
