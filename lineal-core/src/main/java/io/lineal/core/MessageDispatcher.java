package io.lineal.core;

import io.lineal.core.format.LoadResult;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.core.partition.Partition;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.replication.IncarnationGuard;
import io.lineal.core.role.Leader;
import io.lineal.core.role.Role;
import io.lineal.core.role.RoleContext;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Status;
import java.util.function.Consumer;

/** Handles the messages of a {@link PartitionReplica} that do not belong to its role. */
final class MessageDispatcher {
  private final ReplicaRuntime runtime;
  private final RoleContext context;
  private final Partition partition;
  private final IncarnationGuard incarnationGuard;

  MessageDispatcher(
      ReplicaRuntime runtime, RoleContext context, IncarnationGuard incarnationGuard) {
    this.runtime = runtime;
    this.context = context;
    this.partition = context.partition();
    this.incarnationGuard = incarnationGuard;
  }

  /**
   * Passes a message to the component that handles it for every role, or queues it for a later
   * leader.
   */
  void dispatchMessage(int node, Message message, Role role) {
    if (message instanceof Message.CopyPage page) {
      context.copyReceiver().handlePage(page);
    } else if (message instanceof Message.LoadRequest request) {
      handleLoadRequest(node, request, role);
    } else if (message instanceof Message.HotKeys hotKeys) {
      partition.store().cacheHotKeys(hotKeys.keys());
    } else if (message instanceof Message.RepairRequest request) {
      partition.repairer().handleRequest(node, request);
    } else if (message instanceof Message.RepairReply reply) {
      partition.repairer().handleReply(reply);
    } else if (message instanceof Message.CopyProgress progress) {
      context.copyReceiver().setCommittedProgress(progress);
    } else if (message instanceof Message.SiteStatus status && !(role instanceof Leader)) {
      context.statusInbox().add(node, status);
    }
  }

  private void handleLoadRequest(int node, Message.LoadRequest request, Role role) {
    Consumer<LoadResult> onResult =
        result ->
            runtime.send(
                node, new Message.LoadReply(request.requestId(), result.withoutDuplicates()));
    if (!request.isForSite()) {
      context.rowInstaller().submitBatch(request.batch(), onResult);
    } else if (role instanceof Leader leader) {
      leader.getLoadRelay().handleSiteBatch(request.batch(), onResult);
    } else {
      onResult.accept(LoadResult.createRefusal(LoadResult.Outcome.UNAVAILABLE, runtime.getSite()));
    }
  }

  /**
   * Passes other sites' memberships to {@code incarnationGuard}, and answers their requests for
   * this one's (F10). Only a leader or a readable standby answers, because another replica may have
   * an outdated membership.
   */
  void exchangeMembership(Message message, Role role, Consumer<byte[]> returnPath) {
    if (message instanceof Message.SiteStatus status) {
      incarnationGuard.handleStatus(status);
      partition
          .state()
          .getCopies()
          .boundUnknownCopies(status.site(), status.membership(), status.appended());
    } else if (message instanceof Message.MembershipReply reply) {
      incarnationGuard.handleReply(reply);
    } else if (message instanceof Message.MembershipRequest request
        && context.eligibility().hasCurrentMembership(role)) {
      returnPath.accept(MessageCodec.encode(incarnationGuard.createReply(request)));
    }
  }

  /** Tells the sender that this attempt is over, so that its retry can still fail definitely. */
  void refuseForward(int node, Message.Forward forward) {
    runtime.send(
        node,
        new Message.ForwardReply(
            forward.senderEpoch(),
            forward.request().requestId(),
            Status.NOT_LEADER,
            0,
            Bytes.EMPTY,
            Bytes.EMPTY));
  }
}
