package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.frontend.net.ConnectionGuard;
import io.lineal.frontend.net.PipeliningHandler;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.frontend.redis.CommandTable.Command;
import io.lineal.frontend.service.Caller;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.Key;
import io.lineal.protocol.ReadLevel;
import io.lineal.security.AccessPolicy;
import io.lineal.security.Right;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One Redis connection. Commands run concurrently, except that those on one key run in order. */
final class RedisHandler extends PipeliningHandler<RedisRequest, RedisHandler.Result> {
  private static final int WINDOW_SIZE = 128;
  private static final int REQUEST_BYTES = 192;
  private static final int WORD_BYTES = 24;

  /** A reply, and the protocol version that was in effect for its command. */
  record Result(Reply reply, boolean resp3) {}

  private final CommandTable commands;
  private final RecordService records;
  private final SlotMap slots;
  private final ConnectionState state;
  private final KeyedQueue queue;
  private final RefusedWrites refusedWrites = new RefusedWrites();
  private final TransactionGuard transactionGuard = new TransactionGuard();

  RedisHandler(
      ConnectionGuard guard,
      CommandTable commands,
      RecordService records,
      SlotMap slots,
      ConnectionState state,
      Executor eventLoop) {
    super(guard, WINDOW_SIZE);
    this.commands = commands;
    this.records = records;
    this.slots = slots;
    this.state = state;
    this.queue = new KeyedQueue(eventLoop);
  }

  @Override
  protected CompletableFuture<Result> execute(
      RedisRequest request, long sequence, ResultBudget results) {
    CompletableFuture<Reply> reply;
    try {
      reply =
          switch (request) {
            case RedisRequest.Command command -> submitCommand(command.words(), sequence, results);
            case RedisRequest.Rejected rejected -> completedFuture(Reply.error(rejected.error()));
          };
    } catch (RuntimeException exception) {
      reply = completedFuture(Errors.toReply(exception));
    }
    boolean resp3 = state.isResp3();
    return reply.thenApply(value -> new Result(value, resp3));
  }

  private CompletableFuture<Reply> submitCommand(
      List<byte[]> words, long sequence, ResultBudget results) {
    String keyword = Invocation.toKeyword(words.getFirst());
    transactionGuard.checkCommand(keyword);
    Command command = commands.getCommand(keyword);
    if (!command.acceptsWordCount(words.size())) {
      throw Invocation.createArityError(command.name());
    }
    AccessPolicy policy = isHandshake(command, words) ? AccessPolicy.ANONYMOUS : state.getPolicy();
    if (command.write()) {
      policy.checkRight(Right.WRITE);
    }
    List<Key> keys = command.keys().extract(words);
    for (Key key : keys) {
      if (key.getSlot() != keys.getFirst().getSlot() && !slots.isStandalone()) {
        return completedFuture(Reply.error("CROSSSLOT the keys do not hash to the same slot"));
      }
    }
    Invocation call =
        new Invocation(
            words, keys, state.getReadOptions(policy), new Caller(policy, results), state);
    return queue.submit(
        keys,
        () -> command.write() ? runWrite(command, call, sequence) : runOrRedirect(command, call));
  }

  /** Returns true for the commands that may precede authentication. */
  private static boolean isHandshake(Command command, List<byte[]> words) {
    return switch (command.name()) {
      case "AUTH", "QUIT" -> true;
      case "HELLO" -> words.size() > 1;
      default -> false;
    };
  }

  private CompletableFuture<Reply> runWrite(Command command, Invocation call, long sequence) {
    Reply earlierRefusal = refusedWrites.findRefusal(sequence, call.keys());
    if (earlierRefusal != null) {
      return completedFuture(earlierRefusal);
    }
    return runOrRedirect(command, call)
        .exceptionally(Errors::toReply)
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refusal refusal) {
                refusedWrites.add(sequence, call.keys(), refusal);
              }
              return reply;
            });
  }

  private CompletableFuture<Reply> runOrRedirect(Command command, Invocation call) {
    boolean anyReplica =
        !command.write()
            && records.selectReadLevel(call.caller(), call.readOptions()) == ReadLevel.ANY;
    Reply redirect =
        call.keys().isEmpty() || anyReplica ? null : slots.findRedirect(call.getKey().getSlot());
    return redirect == null ? command.action().run(call) : completedFuture(redirect);
  }

  @Override
  protected void handleReplySent(long sequence, long lastReceivedSequence) {
    refusedWrites.handleReplySent(sequence, lastReceivedSequence);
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
    return RespWriter.encodeReply(result.reply(), result.resp3());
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
    return new RedisRequest.Rejected("TRYAGAIN " + cause, /* fatal= */ true);
  }
}
