package io.lineal.core.role;

import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.message.Message;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.spi.PartitionLog;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F8: skips to the end of a log that no replica can replay, so that the partition can be rebuilt.
 *
 * <p>It first commits an entry that stops the site from serving. Every later leader then knows that
 * a replica lacks the records of the skipped entries.
 */
final class TrimmedLogRecovery implements Role, PartitionLog.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrimmedLogRecovery.class);

  private final RoleContext context;
  private final Partition partition;
  private final ReplicaRuntime runtime;
  private final PartitionLog.Writer writer;
  private Runnable onCommitted = () -> {};
  private boolean closed;

  TrimmedLogRecovery(RoleContext context, PartitionLog.Writer writer) {
    this.context = context;
    this.partition = context.partition();
    this.runtime = partition.runtime();
    this.writer = writer;
  }

  @Override
  public void start() {
    context.eligibility().setEpoch(writer.getEpoch());
    writer.setListener(this);
    long position = writer.getRecoveredPosition();
    writer.read(position, position, 1, this::appendAfter, this::onFailed);
  }

  private void appendAfter(List<byte[]> lastEntries) {
    if (closed) {
      return;
    }
    LogEntry last = LogEntry.parse(lastEntries.getFirst());
    Member own = last.membership().getMember(runtime.getSite());
    Membership membership =
        own.isAdmitted()
            ? last.membership().withMember(runtime.getSite(), own.withPhase(Member.Phase.EXPORTING))
            : last.membership();
    Progress end =
        new Progress(
            writer.getRecoveredPosition() + 1,
            last.loggedBytes(),
            partition.state().getProgress().cursor(),
            last.required(),
            partition.state().getProgress().predecessors(),
            membership,
            partition.state().getProgress().copied());
    onCommitted = () -> skipTo(end);
    writer.append(
        LogEntry.create(
                writer.getEpoch(),
                last.loggedBytes(),
                last.createdMillis(),
                last.deletionLimitMillis(),
                last.exportedSequence(),
                last.required(),
                membership,
                List.of())
            .bytes());
  }

  private void skipTo(Progress end) {
    LOGGER.warn(
        "Partition {} skips from position {} to {}, in order to rebuild",
        runtime.settings().partition(),
        partition.state().getPosition(),
        end.position());
    partition.applier().submitLocalCopyEnd(end, partition.checkpointer()::requestCheckpoint);
    context.transition().accept(new Standby(context, 0));
  }

  @Override
  public void onCommitted(long position) {
    onCommitted.run();
  }

  @Override
  public void onFailed(Exception cause) {
    if (!closed) {
      LOGGER.warn(
          "Partition {} cannot start its rebuild: {}",
          runtime.settings().partition(),
          cause.toString());
      context.transition().accept(new Standby(context, 0));
    }
  }

  @Override
  public void tick() {
    runtime.broadcast(
        runtime.getSite(),
        new Message.Candidacy(writer.getRecoveredPosition(), /* impaired= */ false));
  }

  /** Ignores all messages. If another replica starts a later epoch, the append fails. */
  @Override
  public void handleMessage(int node, Message message) {}

  @Override
  public void close() {
    closed = true;
    writer.close();
  }
}
