package io.lineal.core.role;

import io.lineal.core.catchup.CopyReceiver;
import io.lineal.core.format.ByteSink;
import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Progress;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.message.Message.DigestRequest;
import io.lineal.core.message.Message.Heartbeat;
import io.lineal.core.message.Message.Push;
import io.lineal.core.message.Message.StandbyStatus;
import io.lineal.core.partition.Applier;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.FilePosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a standby's state equal to that of one leader, from its pushes or else by a copy (B7). */
final class Follower {
  private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);

  private static final int ACKNOWLEDGEMENT_BYTES = 1 << 20;
  private static final int MAX_QUEUED_TARGETS = 1000;
  // A copy has one page in flight, so its pages are larger than those between sites.
  private static final int COPY_PAGE_BYTES = 512 << 10;

  private final RoleContext context;
  private final Partition partition;
  private final ReplicaRuntime runtime;
  private final Applier applier;
  private final int leaderNode;
  private final long epoch;
  private final ArrayDeque<LogEntry> uncommitted = new ArrayDeque<>();
  private final LagTimer lagTimer;
  private @Nullable LeaderCopy copy;
  private long pushRestartCount;
  private long unacknowledgedBytes;
  private long polledPosition;
  private boolean lacksImports;
  private boolean applyLate;
  private boolean closed;

  Follower(RoleContext context, int leaderNode, long epoch) {
    this.context = context;
    this.partition = context.partition();
    this.runtime = partition.runtime();
    this.applier = partition.applier();
    this.leaderNode = leaderNode;
    this.epoch = epoch;
    this.lagTimer = new LagTimer(context.health().getClock());
  }

  int getLeaderNode() {
    return leaderNode;
  }

  boolean isLagging() {
    return lagTimer.isLagging();
  }

  boolean isSteady() {
    return !isCopying() && !lacksImports && !isApplyLate();
  }

  /** H6: returns true if an entry that was submitted before the last period is not applied. */
  boolean isApplyLate() {
    return applyLate;
  }

  /** Runs once per period. */
  void sampleApplyProgress() {
    applyLate = partition.state().getPosition() < polledPosition;
    polledPosition = applier.getSubmittedPosition();
  }

  long getEpoch() {
    return epoch;
  }

  /** Returns the pushed entries that are not known to be committed, by position. */
  Map<Long, LogEntry> getUncommittedEntries() {
    Map<Long, LogEntry> entries = new HashMap<>();
    long position = getSubmittedPosition();
    for (LogEntry entry : uncommitted) {
      entries.put(++position, entry);
    }
    return entries;
  }

  void close() {
    closed = true;
    context.copyReceiver().cancel();
  }

  void handlePush(Push push) {
    if (push.position() == getReceivedPosition() + 1) {
      uncommitted.add(LogEntry.parse(push.entry()));
    }
    submitCommitted(push.appliedPosition());
  }

  /** Another site's leader can ask too, and its epoch and position are those of another log. */
  void handleDigestRequest(int node, DigestRequest request) {
    if (node == leaderNode && request.epoch() == epoch) {
      submitCommitted(request.appliedPosition());
    }
  }

  void handleHeartbeat(Heartbeat heartbeat) {
    partition.state().getWriteExpiry().raiseTo(heartbeat.expiredPosition());
    partition
        .state()
        .getFenceTimer()
        .followLeader(heartbeat.applied().membership(), heartbeat.fenceWaitNanos());
    submitCommitted(heartbeat.applied().position());
    lagTimer.update(heartbeat.applied().position(), partition.state().getPosition());
    if (heartbeat.pushRestartCount() == pushRestartCount
        && heartbeat.pushedPosition() != getReceivedPosition()) {
      pushRestartCount++;
      runtime.ticks().requestTick();
    }
    boolean isBeyondHistory = getReceivedPosition() + 1 < heartbeat.firstRetainedPosition();
    // A copy that has consumed no page starts again if its target is beyond the leader's history.
    // After a pause, the heartbeat that started it can be so old that the leader cannot push the
    // entries after that target.
    if (copy != null && (copy.hasConsumedPage || !isBeyondHistory)) {
      copy.offerTarget(heartbeat.applied());
      return;
    }
    boolean canAdopt = heartbeat.applied().position() >= applier.getSubmittedPosition();
    if (canAdopt && (lacksImports || isBeyondHistory)) {
      startCopy(heartbeat.applied());
    } else if (applier.getSubmittedPosition() >= heartbeat.applied().position()) {
      applier.afterSubmittedUnlessDiscarded(() -> compareWithLeader(heartbeat));
    }
  }

  /** Runs with this replica at or past the position of {@code heartbeat}. */
  private void compareWithLeader(Heartbeat heartbeat) {
    Progress own = partition.state().getProgress();
    if (closed || isCopying()) {
      return;
    }
    if (!own.cursor().covers(heartbeat.applied().cursor())) {
      lacksImports = true;
      runtime.ticks().wake();
    } else if (partition.state().isServingAllKeys()
        && heartbeat.standbyStartId() == runtime.settings().startId()
        && heartbeat.readyPosition() >= 0) {
      if (!context.eligibility().isReadable()
          && partition.checkpointer().getCheckpoint().position() == 0) {
        // A relocation keeps the old replica until the new one has a checkpoint (N2).
        partition.checkpointer().requestCheckpoint();
      }
      context.eligibility().markReadable();
      context.eligibility().setProblem("");
    }
  }

  void sendStatus() {
    unacknowledgedBytes = 0;
    runtime.send(
        leaderNode,
        new StandbyStatus(
            epoch,
            runtime.settings().startId(),
            pushRestartCount,
            getReceivedPosition(),
            copy == null ? partition.state().getPosition() : copy.target.position(),
            partition.checkpointer().getCheckpoint().position(),
            partition.checkpointer().getCheckpoint().cursor(),
            isCopying(),
            context.eligibility().isPromotable(),
            context.eligibility().isWarm() && context.health().isDiskVerified(),
            partition.state().getProgress().countMissingImports(),
            context.health().getImpairment(),
            context.health().isStoreImpaired(),
            context.eligibility().isOnProbation(),
            context.health().getSiteContacts().getStableSites()));
  }

  private long getReceivedPosition() {
    return getSubmittedPosition() + uncommitted.size();
  }

  /** Returns the position before the first of {@link #uncommitted}. */
  private long getSubmittedPosition() {
    return copy == null ? applier.getSubmittedPosition() : copy.target.position();
  }

  private boolean isCopying() {
    return copy != null;
  }

  void submitCommitted(long committedPosition) {
    while (!isCopying()
        && !uncommitted.isEmpty()
        && applier.getSubmittedPosition() < committedPosition) {
      if (!partition.state().getLoad().mayApply(uncommitted.getFirst())) {
        lacksImports = true; // L5: the next heartbeat starts a copy.
        return;
      }
      LogEntry entry = uncommitted.removeFirst();
      applier.submitEntry(entry, new Acknowledgement(this, entry));
    }
  }

  private record Acknowledgement(Follower follower, LogEntry entry) implements Runnable {
    @Override
    public void run() {
      follower.acknowledgeEntry(entry);
    }
  }

  private void acknowledgeEntry(LogEntry entry) {
    unacknowledgedBytes += entry.bytes().length;
    if (!closed && unacknowledgedBytes >= ACKNOWLEDGEMENT_BYTES) {
      sendStatus();
    }
  }

  private void startCopy(Progress target) {
    LOGGER.info(
        "Partition {} copies from its leader: position {}, target {}",
        runtime.settings().partition(),
        partition.state().getPosition(),
        target.position());
    // The copy repeats them, and meanwhile the leader's history could pass its target.
    applier.discardWaitingEntries();
    uncommitted.clear();
    lacksImports = false;
    pushRestartCount++;
    runtime.ticks().wake();
    copy = new LeaderCopy(partition.state().getProgress().cursor(), target);
    context.copyReceiver().start(copy, /* maxRangeCount= */ 1);
    sendStatus();
  }

  /**
   * A copy within the site. It bypasses the log, which the leader has written already.
   *
   * <p>Its target follows the leader, so that it ends at a position that the leader can still push.
   * Pushed entries are applied only between pages, of which one is in flight. Every page is
   * therefore at least as new as the entries before it, and a delta lacks its base only if its page
   * is yet to be requested.
   *
   * <p>O3: the entries get no more time than the pages. If that is too little for them, the leader
   * slows its writes, so the copy ends at any load.
   */
  private final class LeaderCopy implements CopyReceiver.Copy {
    private final SequenceVector base;
    private final ArrayDeque<Progress> nextTargets = new ArrayDeque<>();
    private Progress target;
    private long phaseStartNanos = runtime.getNanos();
    private long entryBudgetNanos;
    private boolean hasConsumedPage;

    private LeaderCopy(SequenceVector base, Progress target) {
      this.base = base;
      this.target = target;
    }

    private void offerTarget(Progress applied) {
      Progress last = nextTargets.isEmpty() ? target : nextTargets.getLast();
      if (applied.position() > last.position() && nextTargets.size() < MAX_QUEUED_TARGETS) {
        nextTargets.add(applied);
      }
    }

    /** Returns the time since the last page or run of entries was applied. */
    private long endPhase() {
      long startNanos = phaseStartNanos;
      phaseStartNanos = runtime.getNanos();
      return phaseStartNanos - startNanos;
    }

    private void applyEntries(int reachedSlot, Runnable onApplied) {
      if (closed || entryBudgetNanos <= 0 || !hasReceivedNextTarget()) {
        entryBudgetNanos = Math.min(entryBudgetNanos, 0);
        onApplied.run();
        return;
      }
      advanceTarget(reachedSlot);
      applier.afterSubmitted(
          () -> {
            entryBudgetNanos -= endPhase();
            applyEntries(reachedSlot, onApplied);
          });
    }

    private boolean hasReceivedNextTarget() {
      return !nextTargets.isEmpty() && nextTargets.getFirst().position() <= getReceivedPosition();
    }

    private void advanceTarget(int reachedSlot) {
      Progress next = nextTargets.removeFirst();
      List<LogEntry> entries = new ArrayList<>();
      while (target.position() + entries.size() < next.position()) {
        entries.add(uncommitted.removeFirst());
      }
      // Set before the entries are submitted, because acknowledgeEntry reports its position.
      target = next;
      for (LogEntry entry : entries) {
        applier.submitAhead(
            selectChanges(entry, reachedSlot), new Acknowledgement(Follower.this, entry));
      }
    }

    /**
     * Returns the changes of {@code entry} up to {@code reachedSlot}. A later page brings the other
     * records anyway, and applying their changes would cost a disk read each after a restart.
     */
    private static ChangeReader selectChanges(LogEntry entry, int reachedSlot) {
      ByteSink selected = new ByteSink(0);
      for (ChangeReader changes = entry.readChanges(); changes.hasNext(); ) {
        Change change = changes.next();
        if (change.hasRecord()
            ? change.getKey().getSlot() <= reachedSlot
            : change.getKind() == Change.Kind.OUTCOME) {
          change.write(selected);
        }
      }
      return new ChangeReader(selected.finish(), 0);
    }

    @Override
    public SequenceVector getBase() {
      return base;
    }

    @Override
    public SequenceVector getTarget() {
      return target.cursor();
    }

    @Override
    public long getMinPosition() {
      return target.position();
    }

    @Override
    public long getSourceEpoch() {
      return epoch;
    }

    /**
     * Only an empty replica copies in file order (S8). That reads all of the leader's records
     * sequentially, whereas key order costs a disk read for each changed record.
     */
    @Override
    public FilePosition getFirstFilePosition() {
      return partition.state().getPosition() == 0 ? FilePosition.START : FilePosition.NONE;
    }

    @Override
    public List<Integer> getSourceNodes() {
      return List.of(leaderNode);
    }

    @Override
    public int reservePage(int node, long inFlightBytes, int excessBytes) {
      return COPY_PAGE_BYTES;
    }

    @Override
    public void consume(byte[] copies, int reachedSlot, Runnable onConsumed) {
      PurgeRound round = new ChangeReader(copies, 0).findSweepRound();
      if (round.number() > target.membership().purge().completed().number()
          || !target.cursor().covers(round.end())) {
        // G6: the entries after the target could need a record that the page omits.
        context.copyReceiver().cancel();
        uncommitted.clear();
        copy = null;
        lacksImports = true;
        return;
      }
      hasConsumedPage = true;
      applier.submitAhead(
          new ChangeReader(copies, 0),
          () -> {
            entryBudgetNanos += endPhase();
            applyEntries(reachedSlot, onConsumed);
          });
    }

    @Override
    public void finish() {
      // Until the end is applied, statuses have the old position. Without this one, the leader
      // would push nothing meanwhile, and its history could pass the target.
      sendStatus();
      // Requests a checkpoint, because until then only the leader's disk may have the records whose
      // entries the log has trimmed.
      applier.submitLocalCopyEnd(target, partition.checkpointer()::requestCheckpoint);
      copy = null;
      sendStatus();
    }
  }
}
