package io.lineal.frontend.redis;

import static java.util.Objects.requireNonNull;

import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.frontend.net.Arrival;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.frontend.redis.CommandTable.Command;
import io.lineal.frontend.service.Caller;
import io.lineal.frontend.service.LinkedWrite;
import io.lineal.frontend.service.RecordService;
import io.lineal.frontend.service.SharedRead;
import io.lineal.net.WorkCosts;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import io.lineal.security.AccessPolicy;
import io.lineal.security.Principal;
import io.lineal.security.Right;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the commands of one connection from their admission to their replies. They run
 * concurrently, except that those on one key run in order. Confined to the connection's event loop.
 */
final class CommandRunner {
  static final Reply.Refusal SHED_REPLY =
      new Reply.Refusal(
          "REFUSED the pipeline exceeds the connection buffers; read replies before sending more");

  private static final Reply CANCELLED = Reply.error("REFUSED the connection has closed");

  private final RedisHandler handler;
  private final RecordService records;
  private final SlotMap slots;
  private final LargeCommandLimit largeCommands;
  private final ConnectionState state;
  private final WriteGate writeGate;
  private final RunningCommands running;
  private final EventExecutor eventLoop;
  private final KeyedQueue queue;

  CommandRunner(
      RedisHandler handler,
      RecordService records,
      SlotMap slots,
      LargeCommandLimit largeCommands,
      ConnectionState state,
      WriteGate writeGate,
      RunningCommands running,
      EventExecutor eventLoop) {
    this.handler = handler;
    this.records = records;
    this.slots = slots;
    this.largeCommands = largeCommands;
    this.state = state;
    this.writeGate = writeGate;
    this.running = running;
    this.eventLoop = eventLoop;
    this.queue = new KeyedQueue(eventLoop);
  }

  /** Throws what {@link Errors#toReply} accepts if the command is invalid or not permitted. */
  CompletableFuture<RedisHandler.Result> submitCommand(
      Command command, List<byte[]> words, long sequence, Arrival arrival, ResultBudget results) {
    Principal principal =
        isHandshake(command, words) ? () -> AccessPolicy.ANONYMOUS : state.getPrincipal();
    AccessPolicy policy = authorizeCommand(command, principal);
    List<Key> keys = command.keys().extract(words);
    handler.recordCommand(policy, estimateCostNanos(command, words, keys));
    for (int index = 1; index < keys.size() && !slots.isStandalone(); index++) {
      if (keys.get(index).getSlot() != keys.getFirst().getSlot()) {
        return handler.createResult(Reply.error("CROSSSLOT the keys do not hash to the same slot"));
      }
    }
    Reply redirect = findRedirect(command, keys, policy);
    if (keys.size() >= LargeCommandLimit.MIN_KEY_COUNT && !largeCommands.tryAcquire(keys.size())) {
      if (command.write()) {
        writeGate.recordShedCommand(sequence, SHED_REPLY);
      }
      return handler.createResult(Reply.error("REFUSED " + LargeCommandLimit.CAUSE));
    }
    running.addCommand(sequence, command.write(), keys, redirect != null);
    Reply refusal =
        command.write() && writeGate.followsShedCommand(arrival)
            ? writeGate.getShedReply()
            : redirect;
    Execution execution =
        new Execution(command, words, keys, principal, sequence, arrival, results, refusal);
    enqueueCommand(execution);
    return execution.result;
  }

  private static long estimateCostNanos(Command command, List<byte[]> words, List<Key> keys) {
    long keyNanos = keys.size() * WorkCosts.REDIS_KEY_NANOS;
    if (!command.write()) {
      return keyNanos;
    }
    long byteCount = 0;
    for (byte[] word : words) {
      byteCount += word.length;
    }
    return keyNanos
        + keys.size() * WorkCosts.computeWriteNanos(byteCount / Math.max(keys.size(), 1));
  }

  /** Lets a command share a read or a commit with those that wait before it for the same key. */
  private void enqueueCommand(Execution execution) {
    KeyedQueue.Task last =
        execution.keys.size() == 1 ? queue.findLastTask(execution.keys.getFirst()) : null;
    if (last != null && !execution.command.write()) {
      execution.sharedRead =
          last instanceof Execution read && read.sharedRead != null && !read.sharedRead.isClosed()
              ? read.sharedRead
              : new SharedRead();
    } else if (last != null && execution.refusal == null && records.supportsPredecessors()) {
      WriteBatch batch =
          last instanceof WriteBatch existing && !existing.hasStarted()
              ? existing
              : new WriteBatch(execution.keys, queue, eventLoop);
      execution.batch = batch;
      batch.addWrite(execution);
      if (!batch.equals(last)) {
        queue.submit(batch);
      }
      return;
    }
    queue.submit(execution);
  }

  /**
   * Returns {@code MOVED}, or null if the command runs here. Behind a write to its slot, it is
   * forwarded instead, because some clients answer a redirect by sending the whole pipeline again.
   */
  private @Nullable Reply findRedirect(Command command, List<Key> keys, AccessPolicy policy) {
    Reply redirect = keys.isEmpty() ? null : slots.findRedirect(keys.getFirst().getSlot());
    if (redirect == null || running.hasWriteToSlot(keys.getFirst().getSlot())) {
      return null;
    }
    boolean readsAnyReplica =
        !command.write()
            && !state.isLatestRequired(policy)
            && records.selectReadLevel(policy, state.getReadOptions()) == ReadLevel.ANY;
    return readsAnyReplica ? null : redirect;
  }

  private static AccessPolicy authorizeCommand(Command command, Principal principal) {
    AccessPolicy policy = principal.getPolicy();
    if (command.write()) {
      policy.checkRight(Right.WRITE);
    }
    return policy;
  }

  /** Returns true for the commands that may precede authentication. */
  private static boolean isHandshake(Command command, List<byte[]> words) {
    return command.keys() == CommandTable.Keys.NONE
        && switch (command.name()) {
          case "AUTH", "QUIT" -> true;
          case "HELLO" -> words.size() > 1;
          default -> false;
        };
  }

  /**
   * One command. It is its own callback, since futures and lambdas took a fifth of a read's time.
   */
  private final class Execution extends KeyedQueue.Task
      implements WriteBatch.Member, BiConsumer<@Nullable Reply, @Nullable Throwable> {
    final CompletableFuture<RedisHandler.Result> result = new CompletableFuture<>();
    final Command command;

    /** The reply that the command gets in its turn instead of running, if any. */
    final @Nullable Reply refusal;

    @Nullable SharedRead sharedRead;
    @Nullable WriteBatch batch;

    private final List<byte[]> words;
    private final Principal principal;
    private final long sequence;
    private final Arrival arrival;
    private final ResultBudget results;
    private final ReadOptions chosenOptions = state.getReadOptions();
    private final boolean isBulk = state.isBulk();
    private boolean resp3 = state.isResp3();
    private boolean overlapsPredecessor;

    Execution(
        Command command,
        List<byte[]> words,
        List<Key> keys,
        Principal principal,
        long sequence,
        Arrival arrival,
        ResultBudget results,
        @Nullable Reply refusal) {
      super(keys);
      this.command = command;
      this.words = words;
      this.principal = principal;
      this.sequence = sequence;
      this.arrival = arrival;
      this.results = results;
      this.refusal = refusal;
    }

    @Override
    public void run() {
      if (sharedRead != null) {
        sharedRead.close();
      }
      startAttempt(null);
    }

    @Override
    public boolean hasReply() {
      return result.isDone();
    }

    @Override
    public void startAttempt(@Nullable LinkedWrite link) {
      overlapsPredecessor = link != null && link.overlapsPredecessor();
      CompletableFuture<Reply> reply;
      try {
        Invocation call = createInvocation(link);
        Reply earlyReply = findEarlyReply(call);
        if (earlyReply != null) {
          endAttempt(earlyReply);
          return;
        }
        reply =
            refusal == null
                ? command.action().run(call)
                : CompletableFuture.completedFuture(refusal);
      } catch (RuntimeException failure) {
        reply = CompletableFuture.failedFuture(failure);
      }
      if (keys.isEmpty()) {
        resp3 = state.isResp3(); // HELLO is answered in the version that it has set.
      }
      var _ = reply.whenComplete(this);
    }

    private Invocation createInvocation(@Nullable LinkedWrite link) {
      // The identity can have been removed or changed while the command was waiting.
      AccessPolicy policy = authorizeCommand(command, principal);
      long startNanos = handler.getStartNanos(arrival, isBulk);
      Caller caller = new Caller(policy, results, startNanos, startNanos, sharedRead, link);
      ReadOptions options = state.isLatestRequired(policy) ? ReadOptions.LATEST : chosenOptions;
      return new Invocation(words, keys, options, caller, state);
    }

    /** A write that overlaps its predecessor runs only behind one that the gate has passed. */
    private @Nullable Reply findEarlyReply(Invocation call) {
      if (handler.hasEnded()) {
        return CANCELLED;
      }
      if (overlapsPredecessor || !writeGate.hasRefusals()) {
        return null;
      }
      if (command.write()) {
        return writeGate.repeatRefusalForWrite(keys, sequence, arrival);
      }
      ReadOptions options = ReadCommands.selectReadOptions(command.name(), call);
      return records.selectReadLevel(call.caller().policy(), options) == ReadLevel.ANY
          ? null
          : writeGate.repeatRefusalForRead(keys, sequence, arrival);
    }

    /** Receives the outcome of an attempt, on any thread. */
    @Override
    public void accept(@Nullable Reply reply, @Nullable Throwable failure) {
      if (!eventLoop.inEventLoop()) {
        eventLoop.execute(() -> accept(reply, failure));
        return;
      }
      Reply outcome = failure == null ? requireNonNull(reply) : convertFailure(failure);
      if (!(outcome instanceof Reply.Refusal refused)) {
        endAttempt(outcome);
      } else if (overlapsPredecessor) {
        requireNonNull(batch).endAttempt();
      } else if (command.write()) {
        endAttempt(writeGate.recordRefusedWrite(keys, sequence, arrival, refused));
      } else {
        writeGate.recordRefusedRead(keys, sequence, arrival, refused);
        endAttempt(refused);
      }
    }

    private void endAttempt(Reply reply) {
      if (keys.size() >= LargeCommandLimit.MIN_KEY_COUNT) {
        largeCommands.release(keys.size());
      }
      result.complete(new RedisHandler.Result(reply, resp3));
      if (batch == null) {
        queue.finish(this);
      } else {
        batch.endAttempt();
      }
    }

    private Reply convertFailure(Throwable failure) {
      Reply reply = Errors.toReply(failure);
      if (command.write() || !(LinealException.unwrap(failure) instanceof RefusedException cause)) {
        return reply;
      }
      if (results.isTooLarge()) {
        return Errors.toReply(results.createSizeRefusal());
      }
      if (cause.getStatus() == Status.DEADLINE_EXCEEDED) {
        handler.handleReadTimeout();
      }
      // The failure of one key's master must not refuse the later writes to the other keys.
      boolean concernsAllKeys = keys.size() == 1 || cause.getStatus() == Status.OVERLOADED;
      return !concernsAllKeys && reply instanceof Reply.Refusal(String text)
          ? Reply.error(text)
          : reply;
    }
  }
}
