package io.lineal.core.role;

import io.lineal.core.message.Impairment;
import io.lineal.core.message.Message;
import io.lineal.core.message.Message.Candidacy;
import io.lineal.core.message.Message.Handover;
import io.lineal.core.message.Message.Heartbeat;
import io.lineal.core.message.Message.KeepAlive;
import io.lineal.core.message.Message.Push;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the site's leader, and fences it when it seems to have failed (F1, F2). */
public final class Standby implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(Standby.class);

  // A live leader needs this long to connect to a process that has just started.
  private static final long STARTUP_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long UNREADABLE_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RANK_DELAY_NANOS = Duration.ofMillis(150).toNanos();
  private static final long MAX_CANDIDATE_LAG_ENTRIES = 64;

  static final String MISSING_ROWS = "this replica lacks rows of the bulk load, which no log has";

  private final RoleContext context;
  private final ReplicaRuntime runtime;
  private final Eligibility eligibility;
  private final LeaderDetector detector;
  private @Nullable Follower follower;
  private @Nullable Handover ownHandover;
  private @Nullable Handover acceptedHandover;
  private long openingNanos;
  private boolean opening;
  private boolean failedToOpen;
  private boolean logTrimmed;
  private boolean rebuildRequested;
  private boolean closed;

  /**
   * Creates a standby that waits {@code extraDelayNanos} longer than usual for its first leader.
   */
  Standby(RoleContext context, long extraDelayNanos) {
    this.context = context;
    this.runtime = context.partition().runtime();
    this.eligibility = context.eligibility();
    this.detector = new LeaderDetector(context, extraDelayNanos);
  }

  /** Creates the first role of a process. */
  public static Standby createInitial(RoleContext context) {
    boolean alone = context.partition().runtime().getLocalNodes().size() == 1;
    return new Standby(context, alone ? 0 : STARTUP_DELAY_NANOS);
  }

  /** Q1: creates the role of a leader that hands over to itself. */
  static Standby createSuccessor(RoleContext context, Handover handover) {
    Standby standby = new Standby(context, 0);
    standby.ownHandover = handover;
    return standby;
  }

  @Override
  public void start() {
    if (ownHandover != null) {
      acceptHandover(ownHandover);
    }
  }

  @Override
  public void close() {
    closed = true;
    if (follower != null) {
      follower.close();
    }
  }

  @Override
  public Impairment getImpairment() {
    if (detector.isCutFromLeader()) {
      return Impairment.LEADER_UNREACHABLE;
    }
    return eligibility.isReadable() && hasLeader() && follower != null && follower.isLagging()
        ? Impairment.LAGGING
        : Impairment.NONE;
  }

  public boolean hasLeader() {
    return follower != null && !opening && detector.isLeaderHeard();
  }

  @Override
  public void tick() {
    if (!context.health().isImpaired()) {
      eligibility.serveProbation();
    }
    if (expectsHandover()) {
      context.health().verifyDisk();
    }
    if (follower != null) {
      follower.sendStatus();
    }
    if (opening) {
      announceCandidacy();
    } else {
      detector.probeTail();
    }
    openIfSuspected();
  }

  @Override
  public void startPeriod() {
    detector.renewContact();
    if (follower != null) {
      follower.sampleApplyProgress();
    }
  }

  @Override
  public boolean isSteady() {
    return follower != null && follower.isSteady() && hasLeader() && !expectsHandover();
  }

  @Override
  public boolean needsTick() {
    return follower == null || opening || detector.isLeaderLate() || follower.isApplyLate();
  }

  @Override
  public void handleMessage(int node, Message message) {
    switch (message) {
      case Message.Commit commit -> {
        Follower current = followLeader(node, commit.epoch());
        if (current != null) {
          current.submitCommitted(commit.position());
        }
      }
      case Push push -> {
        Follower current = followLeader(node, push.epoch());
        if (current != null) {
          current.handlePush(push);
        }
      }
      case Heartbeat heartbeat -> {
        Follower current = followLeader(node, heartbeat.epoch());
        if (current != null) {
          current.handleHeartbeat(heartbeat);
        }
      }
      case Message.DigestRequest request when follower != null ->
          follower.handleDigestRequest(node, request);
      case KeepAlive keepAlive when keepAlive.epoch() >= eligibility.getEpoch() -> {
        context.health().setPeerSites(keepAlive.stableSites());
        detector.handleKeepAlive(node, keepAlive);
      }
      case Candidacy candidacy when defersTo(candidacy) -> detector.handleCandidate(node);
      case Handover handover -> acceptHandover(handover);
      default -> {}
    }
  }

  /**
   * Extends the suspicion timeout, so that a starved {@code node} has time to read its handover.
   */
  void awaitSuccessor(int node) {
    detector.handleCandidate(node);
  }

  /** Skips the suspicion timeout if the process that has exited is the leader's. */
  public void handleDisconnect(int node) {
    detector.handleExit(node);
    openIfSuspected();
  }

  /** Returns true if no leader is heard, and the log no longer has what this replica lacks. */
  public boolean isLost() {
    return logTrimmed;
  }

  /**
   * Stops waiting for a replica that can replay the trimmed log. The next opening of the log starts
   * a {@link TrimmedLogRecovery}, provided that other sites exist to rebuild from (F8).
   */
  public void handleRebuildCommand() {
    rebuildRequested =
        logTrimmed
            && !runtime.getPossibleSites(context.partition().state().getMembership()).isEmpty();
  }

  private boolean expectsHandover() {
    return follower != null
        && runtime.isPreferred(runtime.settings().node(), follower.getLeaderNode())
        && eligibility.isPromotable()
        && eligibility.isWarm()
        && !eligibility.isOnProbation()
        && !context.health().isImpaired();
  }

  /** Returns the follower of {@code epoch}, or null if a later epoch exists. */
  private @Nullable Follower followLeader(int node, long epoch) {
    if (epoch < eligibility.getEpoch()) {
      return null;
    }
    detector.handleLeader(node);
    failedToOpen = false;
    logTrimmed = false;
    rebuildRequested = false;
    if (follower == null || follower.getEpoch() != epoch) {
      if (follower != null) {
        follower.close();
      }
      eligibility.setEpoch(epoch);
      eligibility.setProblem(
          eligibility.isReadable() ? "" : "catching up with the partition's leader");
      follower = new Follower(context, node, epoch);
      runtime.ticks().wake();
      follower.sendStatus();
    }
    return follower;
  }

  private void acceptHandover(Handover handover) {
    if (handover.epoch() == eligibility.getEpoch()) {
      acceptedHandover = handover;
      openLog();
    }
  }

  private void openIfSuspected() {
    long delayNanos =
        getRank() * RANK_DELAY_NANOS + (eligibility.isReadable() ? 0 : UNREADABLE_DELAY_NANOS);
    if (detector.isLeaderSuspected(delayNanos)) {
      openLog();
    }
  }

  /** Returns how many other standbys should try to lead before this one. */
  private long getRank() {
    List<Integer> nodes = runtime.getLocalNodes();
    // An impaired standby ranks after all other standbys: every node but itself and the leader.
    long healthyCount = context.health().isImpaired() ? Math.max(nodes.size() - 2, 0) : 0;
    return healthyCount
        + nodes.stream()
            .takeWhile(node -> node != runtime.settings().node())
            .filter(node -> follower == null || node != follower.getLeaderNode())
            .count();
  }

  private void openLog() {
    if (opening) {
      return;
    }
    if (!rebuildRequested && context.partition().state().getLoad().needsCopy()) {
      handleOpenFailure(new LogTrimmedException(MISSING_ROWS)); // L5
      return;
    }
    opening = true;
    openingNanos = runtime.getNanos();
    announceCandidacy();
    if (rebuildRequested) {
      context.log().open(Long.MAX_VALUE, this::startTrimmedLogRecovery, this::handleOpenFailure);
    } else {
      context.log().open(getPosition() + 1, this::handleOpened, this::handleOpenFailure);
    }
  }

  private long getPosition() {
    return context.partition().applier().getSubmittedPosition();
  }

  /**
   * Returns true if this standby should let the sender of {@code candidacy} lead. If only that one
   * is impaired, or it is far behind, fencing it is faster than waiting for its replay (F2).
   */
  private boolean defersTo(Candidacy candidacy) {
    return candidacy.impaired() == context.health().isImpaired()
        ? getPosition() - candidacy.position() <= MAX_CANDIDATE_LAG_ENTRIES
        : !candidacy.impaired();
  }

  /**
   * Asks the other standbys to wait, unless the last opening failed: a replica that cannot open the
   * log must not keep the others from trying.
   */
  private void announceCandidacy() {
    if (!failedToOpen) {
      runtime.broadcast(
          runtime.getSite(), new Candidacy(getPosition(), context.health().isImpaired()));
    }
  }

  private void handleOpened(PartitionLog.Writer writer) {
    opening = false;
    if (closed || writer.getEpoch() < eligibility.getEpoch()) {
      writer.close();
      return;
    }
    LOGGER.info(
        "Partition {} fenced the log in {} ms, with {} entries left to apply",
        runtime.settings().partition(),
        Duration.ofNanos(runtime.getNanos() - openingNanos).toMillis(),
        writer.getRecoveredPosition() - context.partition().state().getPosition());
    Handover handover =
        acceptedHandover != null && acceptedHandover.epoch() + 1 == writer.getEpoch()
            ? acceptedHandover
            : null;
    if (writer.getEpoch() > 1 && (handover == null || handover.cause() != Impairment.NONE)) {
      runtime.metrics().failovers++;
    }
    context
        .transition()
        .accept(
            new Recovery(
                context,
                writer,
                follower == null ? Map.of() : follower.getUncommittedEntries(),
                handover));
  }

  private void startTrimmedLogRecovery(PartitionLog.Writer writer) {
    opening = false;
    if (closed || !rebuildRequested) {
      writer.close();
    } else {
      context.transition().accept(new TrimmedLogRecovery(context, writer));
    }
  }

  private void handleOpenFailure(Exception cause) {
    opening = false;
    failedToOpen = true;
    logTrimmed |= cause instanceof LogTrimmedException;
    detector.restartTimeout();
    if (acceptedHandover != null && acceptedHandover.epoch() == eligibility.getEpoch()) {
      eligibility.recordFailedHandover();
      acceptedHandover = null;
    }
    String problem =
        cause instanceof LogTrimmedException
            ? "cannot lead without a copy from another replica: " + cause.getMessage()
            : "cannot open the log: " + cause.getMessage();
    if (!closed && !problem.equals(eligibility.getProblem())) {
      LOGGER.warn("Partition {} {}", runtime.settings().partition(), problem);
      eligibility.setProblem(problem);
    }
  }
}
