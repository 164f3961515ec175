package io.lineal.core.replication;

import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.health.RunClock;
import io.lineal.core.message.Message;
import io.lineal.core.partition.RecentWrites;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * F10: keeps a replica from answering once another site knows of a later incarnation of its site.
 * Other sites send their statuses to the new nodes' addresses, so a replica that hears none asks.
 *
 * <p>F11: the site may have been replaced while the replica did not run. After a start or a long
 * pause, the replica therefore serves only {@code ANY} reads until it is confirmed.
 */
public final class IncarnationGuard {
  /** Bounds the wait of {@code ANY} reads. It covers a cold TLS connection. */
  private static final long ANSWER_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** Longer than the interval of the statuses that a standby receives. */
  private static final long SILENCE_NANOS = Duration.ofMillis(800).toNanos();

  /** Shorter than the silence that a takeover needs (K1). */
  private static final long ANSWER_VALIDITY_NANOS = Duration.ofSeconds(2).toNanos();

  /** No rebuild ends sooner than this after a site's last contact. */
  private static final long MIN_REBUILD_NANOS =
      Duration.ofMillis(RecentWrites.RETENTION_MILLIS).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RunClock clock;
  private final BooleanSupplier hasCurrentMembership;

  /** The last answer of each site since this replica's start or last long pause. */
  private final Map<Integer, Answer> answersBySite = new TreeMap<>();

  private record Answer(Membership membership, SequenceVector cursor, long receivedNanos) {}

  private boolean confirmed;
  private int reportedIncarnation;
  private int removedIncarnation = -1;
  private boolean awaitingAnswer;
  private long pauseCount;
  private long waitStartNanos;
  private long nextQueryNanos;
  private long pauseDeadlineNanos;

  /** {@code hasCurrentMembership} is false while the replica may lack entries of its log. */
  public IncarnationGuard(
      ReplicaView replica, RunClock clock, BooleanSupplier hasCurrentMembership) {
    this.hasCurrentMembership = hasCurrentMembership;
    this.replica = replica;
    this.runtime = replica.runtime();
    this.clock = clock;
    this.pauseDeadlineNanos = runtime.getDeadlineClockNanos() + MIN_REBUILD_NANOS;
    startWait();
  }

  /** Returns false while the replica's site is, or may just have been, replaced. */
  public boolean mayAnswer() {
    // Test the deadline here too, because after a pause a request can run before tick.
    return !awaitingAnswer
        && runtime.scheduler().getInputNanos() - pauseDeadlineNanos < 0
        && !isReplaced();
  }

  /** F11: returns false while the replica may serve no more than {@code ANY} reads. */
  public boolean isConfirmed() {
    return confirmed || isConfirmedByAnswers();
  }

  /** F11: returns the sites whose answer would count toward the confirmation. */
  public List<Integer> listAwaitedSites() {
    return getVoters().filter(site -> !hasAnswered(site)).union(getSilentNewSites()).toList();
  }

  /** F11: takes the word of the operator, or of a confirmed replica of this site. */
  public void confirmIncarnation() {
    confirmed = true;
    awaitingAnswer = false;
  }

  public Message.MembershipReply createReply(Message.MembershipRequest request) {
    return new Message.MembershipReply(
        request.pauseCount(),
        runtime.getSite(),
        confirmed && !runtime.isExpired(pauseDeadlineNanos) && !isReplaced(),
        replica.state().getProgress().cursor(),
        replica.state().getMembership());
  }

  /** Returns the highest incarnation of this replica's site that another site has committed. */
  public int getReportedIncarnation() {
    return reportedIncarnation;
  }

  /** Returns why {@link #mayAnswer} is false, or an empty string. */
  public String describeProblem() {
    if (isRemoved()) {
      return "another site knows that this site was removed";
    }
    if (isReplaced()) {
      return "another site knows of a later rebuild or takeover of this site";
    }
    return awaitingAnswer && isConfirmed()
        ? "asking the other sites whether this site was rebuilt"
        : "";
  }

  public void tick() {
    // Read the clock once, or a pause between two readings would go unnoticed.
    long nowNanos = runtime.getDeadlineClockNanos();
    if (nowNanos - pauseDeadlineNanos >= 0) {
      pauseCount++;
      startWait();
    }
    pauseDeadlineNanos = nowNanos + MIN_REBUILD_NANOS;
    if (clock.getNanosSince(waitStartNanos) >= ANSWER_TIMEOUT_NANOS) {
      awaitingAnswer = false;
    }
    // An outdated membership may lack voters, so a confirmation by its answers must not last.
    confirmed =
        confirmed
            || (hasCurrentMembership.getAsBoolean()
                && replica.state().isServing()
                && isConfirmedByAnswers());
    // A rebuild keeps its answers, because it can end during a cut and has not stopped.
    if (replica.state().isServing()) {
      answersBySite.values().removeIf(this::isOutdated);
    }
    if (clock.getNanosSince(nextQueryNanos) >= 0 && !isReplaced()) {
      nextQueryNanos = clock.getNanos() + QUERY_INTERVAL_NANOS;
      SiteSet sites =
          isConfirmed() ? getPossibleSites() : getPossibleSites().with(runtime.getSite());
      for (int site : sites.toList()) {
        runtime.broadcast(site, new Message.MembershipRequest(pauseCount));
      }
    }
  }

  /**
   * Learns this site's incarnation from {@code status}. After a pause, that does not end the wait
   * for an answer, because the status may have waited in a socket since before a rebuild.
   */
  public void handleStatus(Message.SiteStatus status) {
    handleMembership(
        status.site(),
        status.membership(),
        status.cursor(),
        /* isCurrent= */ pauseCount == 0 || confirmed);
  }

  public void handleReply(Message.MembershipReply reply) {
    boolean isCurrent = reply.pauseCount() == pauseCount;
    if (reply.site() != runtime.getSite()) {
      handleMembership(reply.site(), reply.membership(), reply.cursor(), isCurrent);
    } else if (isCurrent && reply.confirmed() && hasSameLog(reply.membership())) {
      confirmIncarnation();
    }
  }

  /** An old node can reach the nodes that have replaced it, until it has read its queue's ID. */
  private boolean hasSameLog(Membership local) {
    int site = runtime.getSite();
    return local.getMember(site).isSameIncarnation(replica.state().getMembership().getMember(site));
  }

  private void handleMembership(
      int site, Membership remote, SequenceVector cursor, boolean isCurrent) {
    if (!replica.state().getMembership().isSameCluster(remote)) {
      return;
    }
    Member view = remote.getMember(runtime.getSite());
    reportedIncarnation = Math.max(reportedIncarnation, view.incarnation());
    if (view.phase() == Member.Phase.REMOVED) {
      removedIncarnation = Math.max(removedIncarnation, view.incarnation());
    }
    if (isCurrent) {
      answersBySite.put(site, new Answer(remote, cursor, runtime.getNanos()));
      awaitingAnswer = awaitingAnswer && !hasQuorum();
      if (isConfirmed()) {
        nextQueryNanos = clock.getNanos() + SILENCE_NANOS;
      }
    }
  }

  /**
   * Any one site may have the mutations that show a rollback (F12), so a quorum suffices only once
   * the others have had time to answer.
   */
  private boolean isConfirmedByAnswers() {
    return hasQuorum()
        && getSilentNewSites().isEmpty()
        && (listAwaitedSites().isEmpty()
            || clock.getNanosSince(waitStartNanos) >= ANSWER_TIMEOUT_NANOS)
        && answersBySite.values().stream().noneMatch(this::isAheadOfReplica);
  }

  /** Evidence of a rollback stays true, however old it is. */
  private boolean isOutdated(Answer answer) {
    return runtime.hasReached(answer.receivedNanos() + ANSWER_VALIDITY_NANOS)
        && !isAheadOfReplica(answer);
  }

  private boolean isAheadOfReplica(Answer answer) {
    int site = runtime.getSite();
    return replica
        .state()
        .getMembership()
        .getMember(site)
        .isRolledBack(
            replica.state().getProgress().required().get(site),
            answer.membership().getMember(site),
            answer.cursor().get(site));
  }

  /**
   * Returns true if a site that would know of a replacement has answered. Every other site logs a
   * rebuild. A takeover may include further sites, but its survivors are a majority, or the half
   * with the lowest site ID (K1). Any other such set, this site included, has one of them.
   */
  private boolean hasQuorum() {
    SiteSet voters = getVoters();
    SiteSet silentSites = voters.filter(site -> !hasAnswered(site));
    SiteSet heardSites = voters.filter(this::hasAnswered).with(runtime.getSite());
    return silentSites.size() < heardSites.size()
        || (heardSites.size() > 1
            && silentSites.size() == heardSites.size()
            && heardSites.toList().getFirst() < silentSites.toList().getFirst());
  }

  /** Returns the other sites that may have served. */
  private SiteSet getVoters() {
    Membership membership = replica.state().getMembership();
    SiteSet sites = membership.getActiveSites(SiteSet.EMPTY).without(runtime.getSite());
    SiteSet joinedSites = sites.filter(site -> !isJoining(membership, site));
    // A joining site can catch up with any other one, and then serves without this site's
    // knowledge.
    return sites
        .filter(
            site -> joinedSites.contains(site) || (!joinedSites.isEmpty() && mayHaveJoined(site)))
        .filter(site -> !hasReportedOwnRemoval(site));
  }

  /**
   * F12: returns the listed sites that have not answered, if the log has no voter. The log may be a
   * copy from before they joined, and no voter would report that.
   */
  private SiteSet getSilentNewSites() {
    if (!replica.state().isServing() || !getVoters().isEmpty()) {
      return SiteSet.EMPTY;
    }
    Membership membership = replica.state().getMembership();
    return SiteSet.select(runtime.transport()::isSiteListed)
        .without(runtime.getSite())
        .filter(site -> membership.getMember(site).isActive() && !answersBySite.containsKey(site));
  }

  /** A removed site is told of no later takeover. This log may lack the removal. */
  private boolean hasReportedOwnRemoval(int site) {
    Answer answer = answersBySite.get(site);
    return answer != null && hasAnswered(site) && answer.membership().isRemovedSite(site);
  }

  private boolean mayHaveJoined(int site) {
    Answer answer = answersBySite.get(site);
    return replica.state().getMembership().getMember(site).isKnown()
        && (answer == null || !hasAnswered(site) || !isJoining(answer.membership(), site));
  }

  private static boolean isJoining(Membership membership, int site) {
    return membership.getMember(site).phase() == Member.Phase.JOINING;
  }

  /**
   * The empty or replaced nodes of {@code site} do not know what its current log has. A site that
   * has logged the proposal of a takeover may have missed its fence.
   */
  private boolean hasAnswered(int site) {
    Answer answer = answersBySite.get(site);
    if (answer == null
        || isProposedForTakeover(answer.membership(), runtime.getSite())
        || isProposedForTakeover(replica.state().getMembership(), site)) {
      return false;
    }
    Member responder = answer.membership().getMember(site);
    Member known = replica.state().getMembership().getMember(site);
    return responder.isSameIncarnation(known) || responder.incarnation() > known.incarnation();
  }

  private static boolean isProposedForTakeover(Membership membership, int site) {
    return membership.getMember(site).isActive()
        && membership.members().stream()
            .anyMatch(member -> member.takeover().proposedSites().contains(site));
  }

  private void startWait() {
    confirmed = false;
    answersBySite.clear();
    awaitingAnswer = !getPossibleSites().isEmpty();
    waitStartNanos = clock.getNanos();
    nextQueryNanos = waitStartNanos;
  }

  private boolean isReplaced() {
    return reportedIncarnation > getOwnIncarnation() || isRemoved();
  }

  private boolean isRemoved() {
    return removedIncarnation >= getOwnIncarnation();
  }

  private int getOwnIncarnation() {
    return replica.state().getIncarnation();
  }

  private SiteSet getPossibleSites() {
    return runtime.getPossibleSites(replica.state().getMembership());
  }
}
