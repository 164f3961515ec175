package io.lineal.core.role;

import io.lineal.core.format.LogEntry;
import io.lineal.core.message.ClockReading;
import io.lineal.core.message.Message;
import io.lineal.core.partition.Applier;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.LogTrimmedException;
import io.lineal.core.spi.PartitionLog;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** F1: applies the log, which this replica has just fenced, up to its end. */
public final class Recovery implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

  private static final int READ_BYTES = 4 << 20;

  private final RoleContext context;
  private final ReplicaRuntime runtime;
  private final Applier applier;
  private final PartitionLog.Writer writer;
  private final Map<Long, LogEntry> pushedEntries;
  private final Message.@Nullable Handover acceptedHandover;
  private boolean promoted;
  private boolean closed;

  Recovery(
      RoleContext context,
      PartitionLog.Writer writer,
      Map<Long, LogEntry> pushedEntries,
      Message.@Nullable Handover acceptedHandover) {
    this.context = context;
    this.runtime = context.partition().runtime();
    this.applier = context.partition().applier();
    this.writer = writer;
    this.pushedEntries = pushedEntries;
    this.acceptedHandover = acceptedHandover;
  }

  @Override
  public void start() {
    if (applier.getSubmittedPosition() > writer.getRecoveredPosition()) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "the queue has lost committed entries: its log ends at %d, but this replica has applied %d",
              writer.getRecoveredPosition(),
              applier.getSubmittedPosition()));
    }
    context.eligibility().setEpoch(writer.getEpoch());
    context.eligibility().setProblem("replaying the log");
    readNextEntries();
  }

  @Override
  public void tick() {
    runtime.broadcast(
        runtime.getSite(),
        new Message.Candidacy(applier.getSubmittedPosition(), context.health().isImpaired()));
  }

  @Override
  public void handleMessage(int node, Message message) {
    if (message instanceof Message.Heartbeat heartbeat && heartbeat.epoch() > writer.getEpoch()) {
      context.transition().accept(new Standby(context, 0));
    }
  }

  @Override
  public void close() {
    closed = true;
    if (!promoted) {
      writer.close();
    }
  }

  private void readNextEntries() {
    if (closed) {
      return;
    }
    long nextPosition = applier.getSubmittedPosition() + 1;
    if (nextPosition > writer.getRecoveredPosition()) {
      applier.afterSubmitted(this::readDeletionLimit);
    } else {
      writer.read(
          nextPosition,
          writer.getRecoveredPosition(),
          // O1: all replicas of a node can recover at once, and none takes a copy meanwhile.
          (int) Math.min(READ_BYTES, runtime.settings().memoryLimits().getCopyBytes()),
          this::submitEntries,
          this::handleReadFailure);
    }
  }

  private void submitEntries(List<byte[]> entries) {
    if (closed) {
      return;
    }
    for (byte[] bytes : entries) {
      LogEntry logged = LogEntry.parse(bytes);
      if (!context.partition().state().getLoad().mayApply(logged)) {
        handleReadFailure(new LogTrimmedException(Standby.MISSING_ROWS));
        return;
      }
      // Prefer the pushed entry of the same epoch, which also has the payloads of imports by
      // reference (B2).
      LogEntry pushed = pushedEntries.get(applier.getSubmittedPosition() + 1);
      applier.submitEntry(
          pushed != null && pushed.epoch() == logged.epoch() ? pushed : logged, () -> {});
    }
    applier.afterSubmitted(this::readNextEntries);
  }

  /** E6: a checkpoint of an older release has no limit, but the log's last entry has a time. */
  private void readDeletionLimit() {
    long position = writer.getRecoveredPosition();
    if (closed
        || position < writer.getFirstPosition()
        || runtime.expiryClock().getStoredLimitMillis() != ClockReading.UNKNOWN) {
      becomeLeader();
      return;
    }
    writer.read(
        position,
        position,
        /* maxBytes= */ 1,
        entries -> {
          runtime
              .expiryClock()
              .addStoredLimit(LogEntry.parse(entries.getFirst()).deletionLimitMillis());
          becomeLeader();
        },
        this::handleReadFailure);
  }

  private void handleReadFailure(Exception cause) {
    if (!closed) {
      LOGGER.warn(
          "Partition {} cannot replay its log: {}",
          runtime.settings().partition(),
          cause.toString());
      context
          .transition()
          .accept(new Standby(context, context.eligibility().computeBackoffNanos(0)));
    }
  }

  private void becomeLeader() {
    if (!closed) {
      promoted = true;
      context.transition().accept(new Leader(context, writer, acceptedHandover));
    }
  }
}
