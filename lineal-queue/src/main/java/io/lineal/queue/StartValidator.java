package io.lineal.queue;

import io.lineal.queue.StartClaim.Verdict;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Q5: judges a peer's {@link StartClaim}, and forwards it to the members that the peer has not
 * reached. Two clones that reach different nodes so meet at one of them, if those are connected.
 */
final class StartValidator {
  private static final Logger LOG = LoggerFactory.getLogger(StartValidator.class);

  private interface Request {
    Verdict send(RepairClient node) throws IOException;
  }

  private final QueueNodeSettings settings;
  private final QueueIdentityFile identity;
  private final StartRegistry starts;
  private final Supplier<QueueMembership> membership;

  StartValidator(
      QueueNodeSettings settings,
      QueueIdentityFile identity,
      StartRegistry starts,
      Supplier<QueueMembership> membership) {
    this.settings = settings;
    this.identity = identity;
    this.starts = starts;
    this.membership = membership;
  }

  /** Blocks for up to two timeouts of the repair port, and one write. */
  Verdict validateClaim(StartClaim claim, List<String> unreachedQueueNodeIds) {
    Verdict verdict =
        askMembers(Stream.of(claim.queueNodeId()), node -> checkRunningProcess(node, claim));
    if (verdict != Verdict.ACCEPTED) {
      return verdict;
    }
    return starts.tryAcceptClaim(claim)
        ? askMembers(unreachedQueueNodeIds.stream(), node -> node.claimStart(claim, List.of()))
        : Verdict.DIVERGED;
  }

  /** From here, the claimant's name can lead to another process than from the claimant. */
  private static Verdict checkRunningProcess(RepairClient node, StartClaim claim)
      throws IOException {
    PeerStatus status = node.fetchStatus();
    return status.diskState() == DiskState.CURRENT
            && status.getDiskId(claim.queueNodeId()) == claim.diskId()
        ? Verdict.SERVING
        : Verdict.ACCEPTED;
  }

  /** Asks in parallel. A member that does not answer in time has no objection. */
  private Verdict askMembers(Stream<String> queueNodeIds, Request request) {
    QueueMembership current = membership.get();
    List<CompletableFuture<Verdict>> verdicts =
        queueNodeIds
            .distinct()
            .flatMap(queueNodeId -> current.findMember(queueNodeId).stream())
            .map(member -> askNode(member.address(), request))
            .toList();
    return verdicts.stream()
        .map(CompletableFuture::join)
        .reduce(Verdict.ACCEPTED, Verdict::combineWith);
  }

  private CompletableFuture<Verdict> askNode(QueueNodeAddress address, Request request) {
    RepairClient node = new RepairClient(address, identity.getIdentity().site(), settings.tls());
    Supplier<Verdict> sendRequest =
        () -> {
          try {
            return request.send(node);
          } catch (IOException e) {
            LOG.debug("Cannot ask queue node {} about a start", node, e);
            return Verdict.ACCEPTED;
          }
        };
    return CompletableFuture.supplyAsync(
            sendRequest, Thread.ofPlatform().name("queue-start-validator").daemon()::start)
        .completeOnTimeout(Verdict.ACCEPTED, RepairServer.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}
