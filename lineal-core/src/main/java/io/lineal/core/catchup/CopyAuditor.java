package io.lineal.core.catchup;

import io.lineal.core.format.SequenceVector;
import io.lineal.core.message.Message;
import io.lineal.core.message.Message.AuditPage;
import io.lineal.core.message.Message.AuditRequest;
import io.lineal.core.message.Message.DigestReply;
import io.lineal.core.message.Message.RepairReply;
import io.lineal.core.partition.RecordRepairer;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.partition.UnauditedCopy;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * C11: after a copy, compares the copied records with those of a <b>witness</b> at another site,
 * because the source may have altered one. It has one page in flight, which paces it.
 */
public final class CopyAuditor {
  /** Leaves the disks and links to the replay that follows a copy. */
  private static final long START_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long PAGE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int PAGE_BYTES = 256 << 10;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RecordRepairer repairer;
  private final Set<Integer> servedNodes = new HashSet<>();
  private final ArrayDeque<Key> differingKeys = new ArrayDeque<>();

  /**
   * The witnesses of the first pass. Any of them may have been a source of a copy between sites.
   */
  private final Set<Integer> firstWitnesses = new HashSet<>();

  private @Nullable UnauditedCopy copy;
  private @Nullable RecordVote vote;
  private ScanPosition position;
  private boolean isSecondPass;
  private boolean isAwaitingPage;
  private boolean isComparing;
  private int timeoutCount;
  private long requestId;
  private long requestNanos;

  public CopyAuditor(ReplicaView replica, RecordRepairer repairer) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.repairer = repairer;
    this.position = getFirstPosition();
    this.requestId = runtime.settings().startId();
  }

  /** Must run only while the replica is readable, like {@link #handleMessage}. */
  public void tick() {
    UnauditedCopy finished = replica.state().pollUnauditedCopy();
    if (finished != null) {
      startAudit(copy == null ? finished : copy.combine(finished));
    }
    if (vote != null && vote.isFinished()) {
      vote = null;
    }
    if (vote != null) {
      vote.tick();
    } else if (copy != null && !differingKeys.isEmpty()) {
      vote = new RecordVote(replica, repairer, differingKeys.removeFirst(), listVoters(copy));
    } else if (copy != null && !isComparing && runtime.hasReached(requestNanos)) {
      requestPage(copy);
    }
  }

  public void handleMessage(int node, Message message) {
    if (message instanceof AuditRequest request && servedNodes.add(node)) {
      scanPage(request.base(), request.from(), page -> sendPage(node, request, page));
    } else if (message instanceof AuditPage page
        && copy != null
        && isAwaitingPage
        && page.requestId() == requestId) {
      isAwaitingPage = false;
      isComparing = true;
      if (!isSecondPass) {
        firstWitnesses.add(node);
      }
      scanPage(copy.base(), position, own -> comparePages(own, page));
    } else if (message instanceof RepairReply reply && vote != null) {
      vote.handleReply(node, reply);
    }
  }

  private void startAudit(UnauditedCopy unaudited) {
    copy = unaudited;
    position = getFirstPosition();
    isSecondPass = false;
    isAwaitingPage = false;
    firstWitnesses.clear();
    requestId++;
    requestNanos = runtime.getNanos() + START_DELAY_NANOS;
  }

  private void requestPage(UnauditedCopy unaudited) {
    if (position.slot() >= runtime.getSlots().endSlot()) {
      if (isSecondPass || !unaudited.isFromOtherSite()) {
        copy = null;
        return;
      }
      isSecondPass = true;
      position = getFirstPosition();
    }
    // A site's last replica is usually a standby, which serves few requests.
    List<Integer> witnesses =
        listRemoteNodes().reversed().stream()
            .filter(node -> !isSecondPass || !firstWitnesses.contains(node))
            .toList();
    if (witnesses.isEmpty()) {
      copy = null;
      return;
    }
    timeoutCount += isAwaitingPage ? 1 : 0;
    isAwaitingPage = true;
    requestNanos = runtime.getNanos() + PAGE_TIMEOUT_NANOS;
    runtime.send(
        witnesses.get(Math.floorMod(timeoutCount, witnesses.size())),
        new AuditRequest(++requestId, unaudited.base(), position));
  }

  private void sendPage(int node, AuditRequest request, ScanPage page) {
    servedNodes.remove(node);
    runtime.send(node, new AuditPage(request.requestId(), page.next(), listDigests(page)));
  }

  private void comparePages(ScanPage own, AuditPage other) {
    isComparing = false;
    if (other.requestId() != requestId) {
      return; // Another copy has restarted the audit.
    }
    Map<Key, RecordDigest> ownDigests =
        listDigests(own).stream().collect(Collectors.toMap(DigestReply::key, DigestReply::digest));
    for (DigestReply entry : other.digests()) {
      RecordDigest digest = ownDigests.get(entry.key());
      if (digest != null
          && digest.isSameMutation(entry.digest())
          && !digest.matches(entry.digest())) {
        differingKeys.add(entry.key());
      }
    }
    ScanPosition ownNext = resolvePosition(own.next());
    ScanPosition otherNext = resolvePosition(other.next());
    position = isBefore(ownNext, otherNext) ? ownNext : otherNext;
    requestNanos = runtime.getNanos();
  }

  private static boolean isBefore(ScanPosition first, ScanPosition second) {
    return first.slot() == second.slot()
        ? Arrays.compareUnsigned(first.afterKey(), second.afterKey()) < 0
        : first.slot() < second.slot();
  }

  private void scanPage(SequenceVector base, ScanPosition from, Consumer<ScanPage> onPage) {
    runtime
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

  private static List<DigestReply> listDigests(ScanPage page) {
    return page.entries().stream()
        .map(entry -> new DigestReply(entry.key(), RecordDigest.of(entry.record())))
        .toList();
  }

  /** Returns the replicas whose records are not from the same copy as this one's. */
  private List<Integer> listVoters(UnauditedCopy unaudited) {
    Stream<Integer> localNodes =
        runtime.getLocalNodes().stream()
            .filter(node -> !unaudited.isFromOtherSite() && node != runtime.settings().node());
    return Stream.concat(localNodes, listRemoteNodes().stream()).toList();
  }

  private List<Integer> listRemoteNodes() {
    return runtime.getOtherSites(replica.state().getMembership()).toList().stream()
        .flatMap(site -> runtime.transport().getReplicaNodes(site).stream())
        .toList();
  }

  private ScanPosition getFirstPosition() {
    return ScanPosition.atSlot(runtime.getSlots().firstSlot());
  }

  private ScanPosition resolvePosition(@Nullable ScanPosition next) {
    return next == null ? ScanPosition.atSlot(runtime.getSlots().endSlot()) : next;
  }
}
