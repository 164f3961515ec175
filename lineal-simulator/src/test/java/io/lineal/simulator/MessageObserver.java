package io.lineal.simulator;

import io.lineal.core.format.Member;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.protocol.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives coverage and the trace from the messages that replicas receive, and checks T2 in them.
 */
final class MessageObserver {
  private final Cluster cluster;
  private final Environment environment;
  private final Map<Copy, Node> receiversByCopy = new HashMap<>();

  private record Copy(int site, List<Long> target) {}

  MessageObserver(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
  }

  void observe(Node source, Node target, byte[] bytes) {
    Message message = MessageCodec.decode(bytes);
    environment.trace("%s -> %s %s", source, target, message);
    cluster.formatLevelChecker.checkMessage(source, bytes, message);
    switch (message) {
      case Message.Forward forward -> checkForward(target, forward);
      case Message.ChangesReply reply ->
          environment.count(
              reply.validated() ? Coverage.VALIDATED_READ_BATCH : Coverage.REFUSED_READ_BATCH);
      case Message.Handover handover ->
          environment.count(
              handover.cause().concernsStore()
                  ? Coverage.HANDOVER_FOR_IMPAIRED_STORE
                  : Coverage.HANDOVER);
      case Message.Heartbeat heartbeat when !heartbeat.applied().isComplete() ->
          environment.count(Coverage.INCOMPLETE_REPLICA);
      case Message.StreamBatch batch
          when batch.origin() != source.site && batch.mutations().changes().length > 0 ->
          environment.count(Coverage.RELAY);
      case Message.ForwardReply reply when reply.copy().length > 0 ->
          environment.count(Coverage.RECORD_COPY);
      case Message.CopyPage page when page.copies().length > 0 -> {
        environment.count(Coverage.LOCAL_COPY, source.site == target.site ? 1 : 0);
        cluster.reportTransition(environment.random.nextBoolean() ? source : target);
      }
      case Message.MutationPage page when page.mutations() != null ->
          environment.count(Coverage.FEED_READ_OF_REMOTE_LOG, page.mutations().length > 0 ? 1 : 0);
      case Message.CopyRequest request when source.site != target.site ->
          observeCopy(source, request);
      default -> {}
    }
  }

  /** A new copy has a new target, so a second node that asks for the same one has resumed it. */
  private void observeCopy(Node receiver, Message.CopyRequest request) {
    Node previous =
        receiversByCopy.put(new Copy(receiver.site, request.target().toList()), receiver);
    environment.count(Coverage.FORCED_RECOVERY, request.skipsSweeps() ? 1 : 0);
    Violation.require(
        !request.skipsSweeps() || !cluster.configuration.importsByValue(),
        "forced recovery with imports by value",
        "%s sent %s",
        receiver,
        request);
    environment.count(Coverage.RESUMED_COPY, previous != null && previous != receiver ? 1 : 0);
  }

  /** Returns the epoch by which other sites know {@code leader}, or 0 if it takes no requests. */
  private long getSiteEpoch(Node leader) {
    Member member = cluster.timelines.getMembership(leader.site).getMember(leader.site);
    return member.isServing() ? member.qualifyEpoch(leader.getStatus().epoch()) : 0;
  }

  /** A deadline that is rounded late by 1% would almost never show in the order of writes. */
  private void checkForward(Node target, Message.Forward forward) {
    environment.count(Coverage.FORWARD);
    environment.count(Coverage.RELAYED_REQUEST, forward.site() == forward.clientSite() ? 0 : 1);
    if (forward.request() instanceof WriteRequest request
        && target.isLeader()
        && getSiteEpoch(target) == forward.receiverEpoch()) {
      Write write = cluster.timelines.getWrite(request.writeId());
      long excessNanos =
          request.deadlineNanos() - target.getProcess().toLocalNanos(write.request.deadlineNanos());
      Violation.require(
          excessNanos <= 0, "deadline rounded late", "%s by %d ns", write, excessNanos);
    }
  }
}
