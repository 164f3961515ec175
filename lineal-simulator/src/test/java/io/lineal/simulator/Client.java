package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MICROSECOND;
import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends attempts of an operation until one has a final reply or the deadline passes (T1). */
final class Client {
  /** Applies only during random faults. Any other call is retried until its deadline. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final Cluster cluster;
  private final Environment environment;
  private boolean probesOtherSites;

  Client(Cluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.environment;
  }

  Call read(int site, ReadRequest read) {
    return new Call(
            site,
            read.deadlineNanos(),
            /* needsLeader= */ read.level() != ReadLevel.ANY,
            (node, onReply) -> cluster.replyChecker.submitRead(node, read, onReply))
        .startCall();
  }

  Call write(int site, Write write) {
    return new Call(
            site,
            write.request.deadlineNanos(),
            /* needsLeader= */ true,
            (node, onReply) ->
                cluster.replyChecker.submitWrite(
                    node, write, onReply.andThen(reply -> probeAfterWrite(node, write, reply))))
        .startCall();
  }

  /** From now on, every other site reads a key at {@code LATEST} as soon as it is written. */
  void enableProbesOfOtherSites() {
    probesOtherSites = true;
  }

  private void probeAfterWrite(Node node, Write write, Reply reply) {
    if (reply.status() == Status.OK) {
      environment.loop.schedule(
          0,
          () -> {
            cluster.prober.readAtOtherLeaders(node, write.request.key());
            if (probesOtherSites) {
              cluster.prober.readAtOtherSites(node, write.request.key());
            }
          });
    }
  }

  /** One operation in progress. */
  final class Call {
    private final int site;
    private final long deadlineNanos;
    private final boolean needsLeader;
    private final BiConsumer<Node, Consumer<Reply>> submitAttempt;
    private int attemptCount;
    private @Nullable Reply finalReply;

    private Call(
        int site,
        long deadlineNanos,
        boolean needsLeader,
        BiConsumer<Node, Consumer<Reply>> submitAttempt) {
      this.site = site;
      this.deadlineNanos = deadlineNanos;
      this.needsLeader = needsLeader;
      this.submitAttempt = submitAttempt;
    }

    boolean isDone() {
      return finalReply != null || environment.loop.getNanos() >= deadlineNanos;
    }

    @Nullable Reply getFinalReply() {
      return finalReply;
    }

    private Call startCall() {
      sendAttempt();
      return this;
    }

    /** The next attempt does not wait for this one's reply, so attempts overlap. */
    private void sendAttempt() {
      if (isDone() || (++attemptCount > MAX_ATTEMPT_COUNT && environment.drawFault(1))) {
        return;
      }
      Node node = selectNode();
      long latency =
          environment.drawFault(0.03)
              ? environment.drawDuration(MILLISECOND, 15 * SECOND)
              : environment.random.nextLong(200 * MICROSECOND);
      SimulatedProcess process = node.getProcess();
      environment.loop.schedule(
          latency,
          () -> {
            if (process.isAlive()) {
              submitAttempt.accept(node, this::handleReply);
            }
          });
      long remainingNanos = deadlineNanos - environment.loop.getNanos();
      environment.loop.schedule(
          environment.drawDuration(5 * MILLISECOND, 10 * MILLISECOND + remainingNanos),
          this::sendAttempt);
    }

    private Node selectNode() {
      int attemptSite = environment.drawFault(0.1) ? cluster.drawSite() : site;
      return needsLeader && !environment.drawFault(0.1)
          ? cluster.selectLeader(attemptSite)
          : environment.drawElement(cluster.getNodes(attemptSite));
    }

    private void handleReply(Reply reply) {
      boolean isLost = environment.drawFault(0.25);
      if (finalReply == null && reply.isFinal() && !isLost) {
        finalReply = reply;
      }
    }
  }
}
