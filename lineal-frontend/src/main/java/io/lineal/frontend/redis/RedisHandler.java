package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.client.LinealException;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.frontend.net.Arrival;
import io.lineal.frontend.net.ConnectionGuard;
import io.lineal.frontend.net.PipeliningHandler;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.frontend.redis.CommandTable.Command;
import io.lineal.frontend.service.Caller;
import io.lineal.frontend.service.LinkedWrite;
import io.lineal.frontend.service.RecordService;
import io.lineal.frontend.service.SharedRead;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import io.lineal.security.AccessPolicy;
import io.lineal.security.Principal;
import io.lineal.security.Right;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One Redis connection. Commands run concurrently, except that those on one key run in order. */
final class RedisHandler extends PipeliningHandler<RedisRequest, RedisHandler.Result> {
  /** Moves the start of each timeout back, so that it lasts {@link #PIPELINE_TIMEOUT}. */
  private static final long REPLY_MARGIN_NANOS =
      Limits.DEFAULT_TIMEOUT.minus(PIPELINE_TIMEOUT).toNanos();

  private static final int REQUEST_BYTES = 192;
  static final int WORD_BYTES = 24;

  private static final Reply.Refusal SHED_REPLY =
      new Reply.Refusal(
          "REFUSED the pipeline exceeds the connection buffers; read replies before sending more");

  private static final RedisRequest SHED_REQUEST =
      new RedisRequest.Rejected(SHED_REPLY.text(), /* fatal= */ false);

  private static final Reply CANCELLED = Reply.error("REFUSED the connection has closed");

  /** A reply, and the protocol version that was in effect for its command. */
  record Result(Reply reply, boolean resp3) {}

  private final CommandTable commands;
  private final RecordService records;
  private final SlotMap slots;
  private final LargeCommandLimit largeCommands;
  private final ConnectionState state;
  private final Executor eventLoop;
  private final KeyedQueue queue;
  private final WriteGate writeGate = new WriteGate();
  private final RunningCommands running = new RunningCommands();

  /** By key, the read of the commands at the end of its queue, while none of them has started. */
  private final Map<Key, SharedRead> unstartedReads = new HashMap<>();

  /** By key, the writes at the end of its queue, while none of them has started. */
  private final Map<Key, WriteBatch> unstartedWrites = new HashMap<>();

  RedisHandler(
      ConnectionGuard guard,
      CommandTable commands,
      RecordService records,
      SlotMap slots,
      LargeCommandLimit largeCommands,
      ConnectionState state,
      Executor eventLoop) {
    super(guard, RunningCommands.WINDOW_SIZE, /* readsRepliesLate= */ true);
    this.commands = commands;
    this.records = records;
    this.slots = slots;
    this.largeCommands = largeCommands;
    this.state = state;
    this.eventLoop = eventLoop;
    this.queue = new KeyedQueue(eventLoop);
  }

  @Override
  protected CompletableFuture<Result> execute(
      RedisRequest request, long sequence, Arrival arrival, ResultBudget results) {
    if (request instanceof RedisRequest.Rejected rejected && rejected.isRefusal()) {
      writeGate.recordShedCommand(sequence);
    }
    CompletableFuture<Reply> reply;
    try {
      reply =
          switch (request) {
            case RedisRequest.Command command ->
                submitCommand(command.words(), sequence, arrival, results);
            case RedisRequest.Rejected rejected -> completedFuture(Reply.error(rejected.error()));
          };
    } catch (RuntimeException exception) {
      reply = completedFuture(Errors.toReply(exception));
    }
    boolean resp3 = state.isResp3();
    return reply.thenApply(value -> new Result(value, resp3));
  }

  private CompletableFuture<Reply> submitCommand(
      List<byte[]> words, long sequence, Arrival arrival, ResultBudget results) {
    Command command = commands.getCommand(Invocation.toKeyword(words.getFirst()));
    if (!command.acceptsWordCount(words.size())) {
      throw Invocation.createArityError(command.name());
    }
    Principal principal =
        isHandshake(command, words) ? () -> AccessPolicy.ANONYMOUS : state.getPrincipal();
    authorizeCommand(command, principal);
    List<Key> keys = command.keys().extract(words);
    for (Key key : keys) {
      if (key.getSlot() != keys.getFirst().getSlot() && !slots.isStandalone()) {
        return completedFuture(Reply.error("CROSSSLOT the keys do not hash to the same slot"));
      }
    }
    Supplier<CompletableFuture<Reply>> submission =
        () -> enqueueCommand(command, words, keys, principal, sequence, arrival, results);
    if (keys.size() < LargeCommandLimit.MIN_KEY_COUNT) {
      return submission.get();
    }
    int keyCount = keys.size();
    if (largeCommands.tryAcquire(keyCount)) {
      return submission.get().whenComplete((_, _) -> largeCommands.release(keyCount));
    }
    if (command.write()) {
      writeGate.recordShedCommand(sequence);
    }
    return completedFuture(Reply.error("REFUSED " + LargeCommandLimit.CAUSE));
  }

  private CompletableFuture<Reply> enqueueCommand(
      Command command,
      List<byte[]> words,
      List<Key> keys,
      Principal principal,
      long sequence,
      Arrival arrival,
      ResultBudget results) {
    ReadOptions chosenOptions = state.getReadOptions();
    Reply redirect = findRedirect(command, keys, principal.getPolicy(), chosenOptions);
    running.addCommand(sequence, command.write(), keys, redirect != null);
    boolean isBulk = state.isBulk();
    SharedRead sharedRead = findSharedRead(command, keys);
    boolean followsShedCommand = writeGate.followsShedCommand(arrival);
    Function<@Nullable LinkedWrite, CompletableFuture<Reply>> action =
        link -> {
          if (sharedRead != null) {
            unstartedReads.remove(keys.getFirst(), sharedRead);
          }
          // The identity can have been removed or changed while the command was waiting.
          AccessPolicy policy = authorizeCommand(command, principal);
          long startNanos = getStartNanos(arrival, isBulk) - REPLY_MARGIN_NANOS;
          Caller caller = new Caller(policy, results, startNanos, startNanos, sharedRead, link);
          ReadOptions options = state.isLatestRequired(policy) ? ReadOptions.LATEST : chosenOptions;
          Invocation call = new Invocation(words, keys, options, caller, state);
          return command.write() && followsShedCommand
              ? writeGate.runWrite(call, sequence, arrival, () -> completedFuture(SHED_REPLY))
              : startCommand(command, call, sequence, arrival, redirect);
        };
    if (command.write()
        && keys.size() == 1
        && redirect == null
        && !followsShedCommand
        && queue.isBusy(keys.getFirst())
        && records.isCurrentFormat()) {
      return addToBatch(keys, link -> KeyedQueue.runTask(() -> action.apply(link)));
    }
    if (!unstartedWrites.isEmpty()) {
      keys.forEach(unstartedWrites::remove);
    }
    return queue.submit(keys, () -> action.apply(null));
  }

  private CompletableFuture<Reply> addToBatch(
      List<Key> keys, Function<LinkedWrite, CompletableFuture<Reply>> action) {
    Key key = keys.getFirst();
    WriteBatch existing = unstartedWrites.get(key);
    if (existing != null) {
      return existing.addWrite(action);
    }
    WriteBatch batch = new WriteBatch(eventLoop);
    CompletableFuture<Reply> reply = batch.addWrite(action);
    unstartedWrites.put(key, batch);
    var _ =
        queue.submit(
            keys,
            () -> {
              unstartedWrites.remove(key, batch);
              return batch.runWrites();
            });
    return reply;
  }

  /**
   * Returns the start of a command's timeout. A client whose own timeout covers a pipeline sends
   * all of it again, so in a pipeline with a write, reads too count from their arrival.
   */
  private long getStartNanos(Arrival arrival, boolean isBulk) {
    if (isBulk) {
      return DeadlineClock.SYSTEM.getNanos();
    }
    return running.hasWritten() ? arrival.earliestNanos() : getReadStartNanos(arrival);
  }

  /**
   * Returns {@code MOVED}, or null if the command runs here. Behind a write to its slot, it is
   * forwarded instead, because some clients answer a redirect by sending the whole pipeline again.
   */
  private @Nullable Reply findRedirect(
      Command command, List<Key> keys, AccessPolicy policy, ReadOptions chosenOptions) {
    Reply redirect = keys.isEmpty() ? null : slots.findRedirect(keys.getFirst().getSlot());
    if (redirect == null || running.hasWriteToSlot(keys.getFirst().getSlot())) {
      return null;
    }
    boolean readsAnyReplica =
        !command.write()
            && !state.isLatestRequired(policy)
            && records.selectReadLevel(policy, chosenOptions) == ReadLevel.ANY;
    return readsAnyReplica ? null : redirect;
  }

  /** Returns the read that a command shares with its neighbours in the key's queue, if any. */
  private @Nullable SharedRead findSharedRead(Command command, List<Key> keys) {
    if (!command.write() && keys.size() == 1 && queue.isBusy(keys.getFirst())) {
      return unstartedReads.computeIfAbsent(keys.getFirst(), _ -> new SharedRead());
    }
    keys.forEach(unstartedReads::remove);
    return null;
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
    return switch (command.name()) {
      case "AUTH", "QUIT" -> true;
      case "HELLO" -> words.size() > 1;
      default -> false;
    };
  }

  private CompletableFuture<Reply> startCommand(
      Command command, Invocation call, long sequence, Arrival arrival, @Nullable Reply redirect) {
    if (isClosed()) {
      return completedFuture(CANCELLED);
    }
    Supplier<CompletableFuture<Reply>> task =
        () ->
            redirect != null
                ? completedFuture(redirect)
                : command
                    .action()
                    .run(call)
                    .exceptionally(failure -> convertFailure(command, call, failure));
    LinkedWrite link = call.caller().linkedWrite();
    if (link != null && link.overlapsPredecessor()) {
      return task.get(); // It runs only behind a write that the gate has passed.
    }
    return command.write()
        ? writeGate.runWrite(call, sequence, arrival, task)
        : writeGate.runRead(call, sequence, arrival, acceptsStaleData(command, call), task);
  }

  private boolean acceptsStaleData(Command command, Invocation call) {
    ReadOptions options = ReadCommands.selectReadOptions(command.name(), call);
    return records.selectReadLevel(call.caller().policy(), options) == ReadLevel.ANY;
  }

  private Reply convertFailure(Command command, Invocation call, Throwable failure) {
    Reply reply = Errors.toReply(failure);
    if (command.write() || !(LinealException.unwrap(failure) instanceof RefusedException refusal)) {
      return reply;
    }
    if (call.caller().results().isTooLarge()) {
      return Errors.toReply(call.caller().results().createSizeRefusal());
    }
    if (refusal.getStatus() == Status.DEADLINE_EXCEEDED) {
      recordReadTimeout();
    }
    // The failure of one key's master must not refuse the later writes to the other keys.
    boolean concernsAllKeys = call.keys().size() == 1 || refusal.getStatus() == Status.OVERLOADED;
    return !concernsAllKeys && reply instanceof Reply.Refusal(String text)
        ? Reply.error(text)
        : reply;
  }

  @Override
  protected void handleReplySent(long sequence, Arrival arrival) {
    writeGate.handleReplySent(sequence, arrival);
    running.handleReplySent(sequence);
  }

  @Override
  protected void handleIdle() {
    writeGate.handleIdle();
    running.endPipeline();
  }

  @Override
  protected boolean hasWrittenInPipeline() {
    return running.hasWritten();
  }

  @Override
  protected boolean isBulk() {
    return state.isBulk();
  }

  @Override
  protected boolean mayStartRequest() {
    return running.hasRoom();
  }

  @Override
  protected RedisRequest shedRequest(RedisRequest request) {
    return request instanceof RedisRequest.Command && !isLast(request) ? SHED_REQUEST : request;
  }

  /** A close would make the client resend its whole pipeline, applied writes included. */
  @Override
  protected RedisRequest refuseRequest(RedisRequest request, String cause) {
    return isLast(request)
            || (request instanceof RedisRequest.Rejected rejected && rejected.isRefusal())
        ? request
        : RedisRequest.Rejected.createRefusal(cause);
  }

  @Override
  protected @Nullable Result refuseReply(RedisRequest request, Result result, String cause) {
    Command command =
        request instanceof RedisRequest.Command(List<byte[]> words)
            ? commands.findCommand(Invocation.toKeyword(words.getFirst()))
            : null;
    return command == null || command.write()
        ? null
        : new Result(Reply.error("REFUSED " + cause), result.resp3());
  }

  @Override
  protected int estimateObjectBytes(RedisRequest request) {
    return REQUEST_BYTES
        + (request instanceof RedisRequest.Command command
            ? WORD_BYTES * command.words().size()
            : 0);
  }

  @Override
  protected ByteBuf encode(RedisRequest request, Result result) {
    ByteBuf encoded = RespWriter.encodeReply(result.reply(), result.resp3());
    running.recordReply(encoded.readableBytes(), result.reply() instanceof Reply.Refusal);
    return encoded;
  }

  @Override
  protected boolean isLast(RedisRequest request) {
    return switch (request) {
      case RedisRequest.Rejected rejected -> rejected.fatal();
      case RedisRequest.Command command ->
          command.words().size() == 1
              && Invocation.toKeyword(command.words().getFirst()).equals("QUIT");
    };
  }

  @Override
  protected RedisRequest createOverloadRequest(String cause) {
    return new RedisRequest.Rejected("REFUSED " + cause, /* fatal= */ true);
  }
}
