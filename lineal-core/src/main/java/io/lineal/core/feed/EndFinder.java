package io.lineal.core.feed;

import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.message.Message.EndReply;
import io.lineal.core.message.Message.EndRequest;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.protocol.ChangePage;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * W6: finds a cursor that covers every write that any site has acknowledged, by asking each site's
 * leader. No clock takes part in that.
 */
final class EndFinder {
  private static final long REPLY_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final Replication replication;
  private final Map<Long, Search> searchesByRequestId = new LinkedHashMap<>();
  private long nextRequestId;

  private record Search(
      FeedSource.Pull pull, Set<Integer> askedSites, Map<Integer, EndReply> replies) {}

  EndFinder(
      ReplicaView replica,
      long epoch,
      CommitLog commitLog,
      Leadership leadership,
      Replication replication) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.replication = replication;
    this.nextRequestId = runtime.settings().startId() + (epoch << Integer.SIZE);
  }

  void findEnd(FeedSource.Pull pull) {
    if (!canConfirmEnd()) {
      pull.onRefusal().accept(Status.NOT_LEADER);
      return;
    }
    long requestId = nextRequestId++;
    Search search = new Search(pull, new HashSet<>(Set.of(runtime.getSite())), new HashMap<>());
    searchesByRequestId.put(requestId, search);
    for (RemoteSite site : replication.getSites()) {
      if (site.getEpoch() != 0
          && site.isReachable()
          && !replication.getMembership().getPending().getMember(site.getSite()).isDrained()) {
        search.askedSites().add(site.getSite());
        site.send(new EndRequest(requestId));
      }
    }
    confirmOwnEnd(requestId, this::handleReply);
    runtime.scheduler().schedule(REPLY_TIMEOUT_NANOS, () -> finishSearch(requestId));
  }

  void handleRequest(int node, EndRequest request) {
    if (canConfirmEnd()) {
      confirmOwnEnd(request.requestId(), reply -> runtime.send(node, reply));
    }
  }

  void handleReply(EndReply reply) {
    Search search = searchesByRequestId.get(reply.requestId());
    if (search != null) {
      search.replies().put(reply.site(), reply);
      if (search.replies().keySet().containsAll(search.askedSites())) {
        finishSearch(reply.requestId());
      }
    }
  }

  void close() {
    searchesByRequestId
        .values()
        .forEach(search -> search.pull().onRefusal().accept(Status.NOT_LEADER));
    searchesByRequestId.clear();
  }

  /**
   * Returns true if this leader can tell where its site's mutations end. A site that is not
   * admitted may have a new log, which lacks what the old one ordered (F8).
   */
  private boolean canConfirmEnd() {
    return leadership.isActive()
        && replica.state().getMembership().getMember(runtime.getSite()).isAdmitted();
  }

  /**
   * Reports this site's end after a barrier, whose commit proves that no later leader had ordered
   * anything when the end was read (R4).
   */
  private void confirmOwnEnd(long requestId, Consumer<EndReply> onConfirmed) {
    SequenceVector end = commitLog.getAppended().copy();
    end.raiseTo(replica.state().getProgress().required());
    // K5: the final sequence of a lost site follows all its writes that survive.
    Membership pending = replication.getMembership().getPending();
    for (int site : pending.getSuccession().getLostSites().toList()) {
      end.set(site, Math.max(end.get(site), pending.getMember(site).getFinalSequence()));
    }
    EndReply reply =
        new EndReply(
            requestId, runtime.getSite(), runtime.scheduler().getWallMillis(), end, pending);
    commitLog.addBarrier(() -> onConfirmed.accept(reply));
  }

  private void finishSearch(long requestId) {
    Search search = searchesByRequestId.remove(requestId);
    if (search == null) {
      return;
    }
    if (search.replies().containsKey(runtime.getSite())) {
      search.pull().onPage().accept(createPage(search.replies()));
    } else {
      search.pull().onRefusal().accept(Status.NOT_LEADER);
    }
  }

  private ChangePage createPage(Map<Integer, EndReply> replies) {
    SequenceVector end = new SequenceVector();
    long earliestMillis = Long.MAX_VALUE;
    SiteSet sites = SiteSet.EMPTY;
    for (EndReply reply : replies.values()) {
      end.raiseTo(reply.end());
      sites = sites.union(runtime.getOtherSites(reply.membership()));
      earliestMillis = Math.min(earliestMillis, reply.wallMillis());
    }
    // A drained site writes again only after a site that knows of its undrain has moved a record
    // to it. So it may be left out if all the others have replied, and none knows of that. A
    // fenced site is not asked, but may know, until the takeover has sealed every survivor (K3).
    List<Integer> silentSites =
        sites.stream().filter(site -> !replies.containsKey(site)).boxed().toList();
    boolean hasFencedSite =
        replies.values().stream()
            .anyMatch(reply -> !reply.membership().getSuccession().getFencedSites().isEmpty());
    boolean isKnown =
        silentSites.stream()
            .allMatch(site -> !hasFencedSite && isDrainedInAll(replies.values(), site));
    if (!isKnown) {
      silentSites.forEach(site -> end.set(site, PullRequest.UNKNOWN_SEQUENCE));
    }
    return new ChangePage(
        List.of(),
        new FeedCursor(replica.state().getMembership().clusterId(), end, null).encode(),
        /* skipped= */ false,
        /* current= */ isKnown,
        runtime.scheduler().getWallMillis(),
        // Another mutation may follow within the same millisecond.
        isKnown ? earliestMillis - 1 : 0);
  }

  private static boolean isDrainedInAll(Collection<EndReply> replies, int site) {
    return replies.stream().allMatch(reply -> reply.membership().getMember(site).isDrained());
  }
}
