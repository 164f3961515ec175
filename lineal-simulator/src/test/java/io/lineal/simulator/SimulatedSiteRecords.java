package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MICROSECOND;
import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;

import io.lineal.alias.Outcome;
import io.lineal.alias.SiteRecords;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The client of a process that runs the alias protocol, and that can crash after any request. */
class SimulatedSiteRecords implements SiteRecords {
  static final int NEVER_CRASHES = Integer.MAX_VALUE;

  private static final long RESEND_DELAY = 700 * MILLISECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final int site;
  private final long clockErrorMillis;
  private int remainingRequestCount;

  /** The process still sends request {@code requestLimit}, and then gets no reply to any. */
  SimulatedSiteRecords(Cluster cluster, int site, int requestLimit, long clockErrorMillis) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.site = site;
    this.remainingRequestCount = requestLimit;
    this.clockErrorMillis = clockErrorMillis;
  }

  boolean hasCrashed() {
    return remainingRequestCount <= 0;
  }

  @Override
  public CompletableFuture<Outcome> read(ReadRequest read) {
    return startCall(
        read.deadlineNanos(),
        (node, onReply) -> cluster.replyChecker.submitRead(node, read, onReply),
        reply -> !isRetried(reply),
        Status.DEADLINE_EXCEEDED);
  }

  @Override
  public CompletableFuture<Outcome> write(WriteRequest request) {
    Write write = cluster.timelines.registerWrite(request);
    return startCall(
        request.deadlineNanos(),
        (node, onReply) -> submitWrite(node, write, onReply),
        reply ->
            reply.status() == Status.OK
                || request.isRecordedAs(reply.status())
                || (reply.status() == Status.CONDITION_FAILED
                    && request.isObsoleteAt(reply.record())),
        Status.UNKNOWN);
  }

  /** {@link AliasChecker} checks these writes, because several requests can have one write ID. */
  private void submitWrite(Node node, Write write, Consumer<Reply> onReply) {
    node.run(
        replica -> {
          write.openAttemptCount++;
          environment.trace("%s gets %s", node, write);
          long deadlineNanos = node.getProcess().toLocalNanos(write.request.deadlineNanos());
          replica.handleRequest(
              write.request.withAttempt(0, deadlineNanos),
              (_, status, affectedCount, record, recordLength) ->
                  onReply.accept(
                      new Reply(status, affectedCount, Arrays.copyOf(record, recordLength))));
        });
  }

  private static boolean isRetried(Reply reply) {
    return reply.status() == Status.NOT_LEADER || reply.status() == Status.UNKNOWN;
  }

  private CompletableFuture<Outcome> startCall(
      long deadlineNanos,
      BiConsumer<Node, Consumer<Reply>> submitAttempt,
      Predicate<Reply> isConclusive,
      Status timeoutStatus) {
    Call call = new Call(submitAttempt, isConclusive);
    if (!hasCrashed()) {
      call.sendAttempt();
      remainingRequestCount--;
      // The fastest clock may end the deadline early, and the slowest late.
      long delayNanos = (deadlineNanos - getNanos()) * 102 / 100;
      environment.loop.schedule(delayNanos, () -> call.finish(Outcome.of(timeoutStatus)));
    }
    return call.result;
  }

  /** T3, as in the Java client. */
  private final class Call {
    private final CompletableFuture<Outcome> result = new CompletableFuture<>();
    private final BiConsumer<Node, Consumer<Reply>> submitAttempt;
    private final Predicate<Reply> isConclusive;
    private int attemptCount;
    private int unresolvedCount;

    Call(BiConsumer<Node, Consumer<Reply>> submitAttempt, Predicate<Reply> isConclusive) {
      this.submitAttempt = submitAttempt;
      this.isConclusive = isConclusive;
    }

    void sendAttempt() {
      if (result.isDone() || hasCrashed()) {
        return;
      }
      int attemptNumber = ++attemptCount;
      unresolvedCount++;
      Node node = cluster.selectLeader(site);
      SimulatedProcess process = node.getProcess();
      environment.loop.schedule(
          drawLatency(),
          () -> {
            if (process.isAlive()) {
              submitAttempt.accept(
                  node, reply -> environment.loop.schedule(drawLatency(), () -> handle(reply)));
            }
          });
      scheduleResend(RESEND_DELAY, attemptNumber);
    }

    private void scheduleResend(long delayNanos, int attemptNumber) {
      environment.loop.schedule(
          delayNanos,
          () -> {
            if (attemptCount == attemptNumber) {
              sendAttempt();
            }
          });
    }

    private void handle(Reply reply) {
      unresolvedCount -= reply.status() == Status.UNKNOWN ? 0 : 1;
      if (isConclusive.test(reply) || (unresolvedCount == 0 && !isRetried(reply))) {
        finish(new Outcome(reply.status(), reply.affectedCount(), reply.record()));
      } else {
        scheduleResend(100 * MILLISECOND, attemptCount);
      }
    }

    void finish(Outcome outcome) {
      if (!hasCrashed()) {
        result.complete(outcome);
      }
    }
  }

  /** A long one stands for a pause of the process, between any two steps. */
  private long drawLatency() {
    return environment.drawFault(0.04)
        ? environment.drawDuration(10 * MILLISECOND, 3 * SECOND)
        : environment.random.nextLong(200 * MICROSECOND);
  }

  @Override
  public CompletableFuture<?> sleep(long durationNanos) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    environment.loop.schedule(durationNanos, () -> end.complete(true));
    return end;
  }

  @Override
  public long getNanos() {
    return environment.loop.getNanos();
  }

  @Override
  public long getWallMillis() {
    return environment.getTrueMillis() + clockErrorMillis;
  }

  @Override
  public long generateId() {
    return environment.random.nextLong();
  }
}
