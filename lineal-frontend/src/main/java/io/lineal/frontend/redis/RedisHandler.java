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
import io.lineal.frontend.service.RecordService;
import io.lineal.frontend.service.SharedRead;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import io.lineal.security.AccessPolicy;
import io.lineal.security.Principal;
import io.lineal.security.Right;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One Redis connection. Commands run concurrently, except that those on one key run in order. */
final class RedisHandler extends PipeliningHandler<RedisRequest, RedisHandler.Result> {
  /** A write that waits for the window uses up its timeout, so this is large. */
  private static final int WINDOW_SIZE = 1024;

  /** The reply to a read can be as large as a record. */
  private static final int MAX_RUNNING_READ_COUNT = 128;

  /** With this many keys in its running commands, a connection starts no further one. */
  private static final int MAX_RUNNING_KEY_COUNT = 8192;

  private static final int REQUEST_BYTES = 192;
  static final int WORD_BYTES = 24;

  private static final Reply.Refusal SHED_REPLY =
      new Reply.Refusal(
          "REFUSED the pipeline exceeds the connection buffers; read replies before sending more");

  private static final RedisRequest SHED_REQUEST =
      new RedisRequest.Rejected(SHED_REPLY.text(), /* fatal= */ false);

  private static final Reply CANCELLED = Reply.error("REFUSED the connection has closed");

  /**
   * A reply, and the protocol version that was in effect for its command.
   *
   * @param beginsPipeline true if all earlier commands had their replies when this one started
   */
  record Result(Reply reply, boolean resp3, boolean beginsPipeline) {}

  private final RespDecoder decoder;
  private final CommandTable commands;
  private final RecordService records;
  private final SlotMap slots;
  private final LargeCommandLimit largeCommands;
  private final ConnectionState state;
  private final KeyedQueue queue;
  private final WriteGate writeGate = new WriteGate();
  private final Queue<Long> runningReadSequences = new ArrayDeque<>();

  /** By sequence, the key counts of the running commands that have several keys. */
  private final Map<Long, Integer> runningKeyCounts = new HashMap<>();

  private int runningKeyCount;
  private long lastSentSequence;

  /** By key, the read of the commands at the end of its queue, while none of them has started. */
  private final Map<Key, SharedRead> unstartedReads = new HashMap<>();

  private final TransactionGuard transactionGuard = new TransactionGuard();

  RedisHandler(
      ConnectionGuard guard,
      RespDecoder decoder,
      CommandTable commands,
      RecordService records,
      SlotMap slots,
      LargeCommandLimit largeCommands,
      ConnectionState state,
      Executor eventLoop) {
    super(guard, WINDOW_SIZE, /* readsRepliesLate= */ true);
    this.decoder = decoder;
    this.commands = commands;
    this.records = records;
    this.slots = slots;
    this.largeCommands = largeCommands;
    this.state = state;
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
    boolean beginsPipeline = sequence == lastSentSequence + 1;
    return reply.thenApply(value -> new Result(value, resp3, beginsPipeline));
  }

  private CompletableFuture<Reply> submitCommand(
      List<byte[]> words, long sequence, Arrival arrival, ResultBudget results) {
    String keyword = Invocation.toKeyword(words.getFirst());
    transactionGuard.checkCommand(keyword);
    Command command = commands.getCommand(keyword);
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
    if (!command.write()) {
      runningReadSequences.add(sequence);
    }
    if (keys.size() > 1) {
      runningKeyCounts.put(sequence, keys.size());
      runningKeyCount += keys.size();
    }
    ReadOptions chosenOptions = state.getReadOptions();
    SharedRead sharedRead = findSharedRead(command, keys);
    boolean followsShedCommand = writeGate.followsShedCommand(arrival);
    return queue.submit(
        keys,
        () -> {
          if (sharedRead != null) {
            unstartedReads.remove(keys.getFirst(), sharedRead);
          }
          // The identity can have been removed or changed while the command was waiting.
          AccessPolicy policy = authorizeCommand(command, principal);
          long readStartNanos =
              command.write() ? arrival.earliestNanos() : getReadStartNanos(arrival);
          Caller caller =
              new Caller(policy, results, arrival.earliestNanos(), readStartNanos, sharedRead);
          ReadOptions options = state.isLatestRequired(policy) ? ReadOptions.LATEST : chosenOptions;
          Invocation call = new Invocation(words, keys, options, caller, state);
          return command.write() && followsShedCommand
              ? writeGate.runWrite(call, sequence, arrival, () -> completedFuture(SHED_REPLY))
              : startCommand(command, call, sequence, arrival);
        });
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
      Command command, Invocation call, long sequence, Arrival arrival) {
    if (isClosed()) {
      return completedFuture(CANCELLED);
    }
    Supplier<CompletableFuture<Reply>> action =
        () ->
            runOrRedirect(command, call).exceptionally(failure -> convertFailure(command, failure));
    Supplier<CompletableFuture<Reply>> task =
        state.resendsPipelines() ? () -> action.get().thenApply(Reply::withoutTryAgain) : action;
    return command.write()
        ? writeGate.runWrite(call, sequence, arrival, task)
        : writeGate.runRead(call, sequence, arrival, acceptsStaleData(command, call), task);
  }

  private boolean acceptsStaleData(Command command, Invocation call) {
    ReadOptions options = ReadCommands.selectReadOptions(command.name(), call);
    return records.selectReadLevel(call.caller(), options) == ReadLevel.ANY;
  }

  private boolean readsAnyReplica(Command command, Invocation call) {
    return !command.write()
        && records.selectReadLevel(call.caller(), call.readOptions()) == ReadLevel.ANY;
  }

  private Reply convertFailure(Command command, Throwable failure) {
    if (!command.write()
        && LinealException.unwrap(failure) instanceof RefusedException refusal
        && refusal.getStatus() == Status.DEADLINE_EXCEEDED) {
      recordReadTimeout();
    }
    return Errors.toReply(failure);
  }

  private CompletableFuture<Reply> runOrRedirect(Command command, Invocation call) {
    boolean anyReplica = readsAnyReplica(command, call);
    Reply redirect =
        call.keys().isEmpty() || anyReplica ? null : slots.findRedirect(call.getKey().getSlot());
    return redirect == null ? command.action().run(call) : completedFuture(redirect);
  }

  @Override
  protected void handleReplySent(long sequence, Arrival arrival) {
    lastSentSequence = sequence;
    writeGate.handleReplySent(sequence, arrival);
    if (!runningReadSequences.isEmpty() && runningReadSequences.element() == sequence) {
      runningReadSequences.remove();
    }
    Integer keyCount = runningKeyCount == 0 ? null : runningKeyCounts.remove(sequence);
    if (keyCount != null) {
      runningKeyCount -= keyCount;
    }
  }

  @Override
  protected void handleIdle() {
    writeGate.handleIdle();
  }

  @Override
  protected boolean mayResendPipeline() {
    return !state.isMultiplexing();
  }

  @Override
  protected boolean mayStartRequest() {
    return runningReadSequences.size() < MAX_RUNNING_READ_COUNT
        && runningKeyCount < MAX_RUNNING_KEY_COUNT;
  }

  /** Keeps commands without arguments, which begin and end transactions. */
  @Override
  protected RedisRequest shedRequest(RedisRequest request) {
    return request instanceof RedisRequest.Command command && command.words().size() > 1
        ? SHED_REQUEST
        : request;
  }

  /** A close would make the client resend its whole pipeline, applied writes included. */
  @Override
  protected RedisRequest refuseRequest(RedisRequest request, String cause) {
    return switch (request) {
      case RedisRequest.Rejected rejected when rejected.fatal() || rejected.isRefusal() -> rejected;
      case RedisRequest.Command command when command.words().size() == 1 ->
          createOverloadRequest(cause);
      default -> RedisRequest.Rejected.createRefusal(cause);
    };
  }

  /** Later writes may have run, so the refusal of a read invites no retry. */
  @Override
  protected @Nullable Result refuseReply(RedisRequest request, Result result, String cause) {
    Command command =
        request instanceof RedisRequest.Command(List<byte[]> words)
            ? commands.findCommand(Invocation.toKeyword(words.getFirst()))
            : null;
    return command == null || command.write()
        ? null
        : new Result(Reply.error("REFUSED " + cause), result.resp3(), result.beginsPipeline());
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
    Reply reply = result.reply();
    return RespWriter.encodeReply(
        mayResendAppliedWrite(request, result) ? Reply.withoutTryAgain(reply) : reply,
        result.resp3());
  }

  /**
   * Covers a go-redis client that does not name itself. The other clients of a cluster port rely on
   * {@code TRYAGAIN}, so only a command name in lower case, as go-redis sends it, counts there.
   */
  private boolean mayResendAppliedWrite(RedisRequest request, Result result) {
    return result.beginsPipeline()
        && result.reply() instanceof Reply.Refusal refusal
        && refusal.invitesRetry()
        && !state.hasLibraryName()
        && request instanceof RedisRequest.Command(List<byte[]> words)
        && (slots.isStandalone() || Character.isLowerCase(words.getFirst()[0]))
        && (decoder.hasIncompleteCommand()
            || hasUnreadInput()
            || PipelineResend.mayRepeatWrite(iterateRequests(), commands));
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
