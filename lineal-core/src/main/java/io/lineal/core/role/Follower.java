package io.lineal.core.role;

import io.lineal.core.catchup.CopyReceiver;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Progress;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.message.Message.Heartbeat;
import io.lineal.core.message.Message.Push;
import io.lineal.core.message.Message.StandbyStatus;
import io.lineal.core.partition.Applier;
import io.lineal.core.partition.Host;
import io.lineal.core.partition.Partition;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a standby's state equal to that of one leader, from its pushes or else by a copy (B7). */
final class Follower {
  private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);

  private static final int ACKNOWLEDGEMENT_BYTES = 1 << 20;
  private static final int COPY_RANGE_COUNT = 4;

  private final RoleContext context;
  private final Partition partition;
  private final Host host;
  private final Applier applier;
  private final int leaderNode;
  private final long epoch;
  private final ArrayDeque<LogEntry> uncommitted = new ArrayDeque<>();
  private long generation;
  private long unacknowledgedBytes;
  private boolean lacksImports;
  private boolean closed;

  Follower(RoleContext context, int leaderNode, long epoch) {
    this.context = context;
    this.partition = context.partition();
    this.host = partition.host();
    this.applier = partition.applier();
    this.leaderNode = leaderNode;
    this.epoch = epoch;
  }

  int getLeaderNode() {
    return leaderNode;
  }

  long getEpoch() {
    return epoch;
  }

  /** Returns the pushed entries that are not known to be committed, by position. */
  Map<Long, LogEntry> getUncommittedEntries() {
    Map<Long, LogEntry> entries = new HashMap<>();
    long position = applier.getSubmittedPosition();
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
    if (!isCopying() && push.position() == getReceivedPosition() + 1) {
      uncommitted.add(LogEntry.parse(push.entry()));
    }
    submitCommitted(push.appliedPosition());
  }

  void handleHeartbeat(Heartbeat heartbeat) {
    if (isCopying()) {
      return;
    }
    submitCommitted(heartbeat.applied().position());
    if (heartbeat.generation() == generation
        && heartbeat.pushedPosition() != getReceivedPosition()) {
      generation++;
    }
    boolean canAdopt = heartbeat.applied().position() >= applier.getSubmittedPosition();
    if (canAdopt
        && (lacksImports || getReceivedPosition() + 1 < heartbeat.firstRetainedPosition())) {
      startCopy(heartbeat.applied());
    } else if (applier.getSubmittedPosition() >= heartbeat.applied().position()) {
      applier.afterSubmitted(() -> compareWithLeader(heartbeat));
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
    } else if (own.isComplete()
        && heartbeat.standbyIncarnation() == host.settings().incarnation()
        && heartbeat.readyPosition() >= 0) {
      context.eligibility().markReadable();
      context.eligibility().setProblem("");
    }
  }

  void sendStatus() {
    unacknowledgedBytes = 0;
    host.send(
        leaderNode,
        new StandbyStatus(
            epoch,
            host.settings().incarnation(),
            generation,
            getReceivedPosition(),
            partition.state().getPosition(),
            partition.checkpointer().getCheckpoint().position(),
            isCopying(),
            context.eligibility().isPromotable()));
  }

  private long getReceivedPosition() {
    return applier.getSubmittedPosition() + uncommitted.size();
  }

  private boolean isCopying() {
    return context.copyReceiver().isActive();
  }

  private void submitCommitted(long committedPosition) {
    while (!uncommitted.isEmpty() && applier.getSubmittedPosition() < committedPosition) {
      LogEntry entry = uncommitted.removeFirst();
      applier.submitEntry(entry, () -> acknowledge(entry));
    }
  }

  private void acknowledge(LogEntry entry) {
    unacknowledgedBytes += entry.bytes().length;
    if (!closed && unacknowledgedBytes >= ACKNOWLEDGEMENT_BYTES) {
      sendStatus();
    }
  }

  private void startCopy(Progress target) {
    LOGGER.info(
        "Partition {} copies from its leader: position {}, target {}",
        host.settings().partition(),
        partition.state().getPosition(),
        target.position());
    uncommitted.clear();
    lacksImports = false;
    context
        .copyReceiver()
        .start(new LeaderCopy(partition.state().getProgress().cursor(), target), COPY_RANGE_COUNT);
    sendStatus();
  }

  /** A copy within the site. It bypasses the log, which the leader has written already. */
  private final class LeaderCopy implements CopyReceiver.Copy {
    private final SequenceVector base;
    private final Progress target;

    private LeaderCopy(SequenceVector base, Progress target) {
      this.base = base;
      this.target = target;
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
    public OptionalInt selectSource() {
      return OptionalInt.of(leaderNode);
    }

    @Override
    public void consume(byte[] copies, Runnable onConsumed) {
      applier.submitCopies(copies, onConsumed);
    }

    @Override
    public void finish() {
      // Until this checkpoint, the site may have only one durable copy of what the log has trimmed.
      applier.submitLocalCopyEnd(target, partition.checkpointer()::requestCheckpoint);
      generation++;
      sendStatus();
    }
  }
}
