package io.lineal.frontend.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.frontend.net.Arrival;
import io.lineal.frontend.net.ConnectionGuard;
import io.lineal.frontend.net.PipeliningHandler;
import io.lineal.frontend.net.ResultBudget;
import io.lineal.frontend.redis.CommandTable.Command;
import io.lineal.frontend.service.RecordService;
import io.lineal.net.WorkCosts;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.Limits;
import io.lineal.security.AccessPolicy;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One Redis connection: its window, its timeouts, and what it sheds when memory is scarce. */
final class RedisHandler extends PipeliningHandler<RedisRequest, RedisHandler.Result> {
  /** Moves the start of each timeout back, so that it lasts {@link #PIPELINE_TIMEOUT}. */
  private static final long REPLY_MARGIN_NANOS =
      Limits.DEFAULT_TIMEOUT.minus(PIPELINE_TIMEOUT).toNanos();

  private static final int REQUEST_BYTES = 192;
  static final int WORD_BYTES = 24;

  private static final RedisRequest.Rejected SHED_REQUEST =
      new RedisRequest.Rejected(CommandRunner.SHED_REPLY.text(), /* fatal= */ false);

  private static final Reply.Refusal OVERLOAD_REPLY =
      new Reply.Refusal("REFUSED the storage node is overloaded");

  /** A reply, and the protocol version that was in effect for its command. */
  record Result(Reply reply, boolean resp3) {}

  private final CommandTable commands;
  private final ConnectionState state;
  private final WriteGate writeGate = new WriteGate();
  private final RunningCommands running = new RunningCommands();
  private final CommandRunner runner;
  private final PipelineWindow.Pipeline writes;
  private final BiConsumer<Result, Throwable> writeFinisher;

  /** The request for which {@code command} was looked up last. */
  private @Nullable RedisRequest nextRequest;

  private @Nullable Command nextCommand;

  RedisHandler(
      ConnectionGuard guard,
      CommandTable commands,
      RecordService records,
      SlotMap slots,
      LargeCommandLimit largeCommands,
      ConnectionState state,
      PipelineWindow writeWindow,
      EventExecutor eventLoop) {
    super("redis", guard, RunningCommands.WINDOW_SIZE, /* readsRepliesLate= */ true);
    this.commands = commands;
    this.writes = writeWindow.new Pipeline(this::resumePipeline);
    this.writeFinisher = (_, _) -> writeWindow.finishWrite();
    this.state = state;
    this.runner =
        new CommandRunner(
            this, records, slots, largeCommands, state, writeGate, running, eventLoop);
  }

  @Override
  protected CompletableFuture<Result> execute(
      RedisRequest request, long sequence, Arrival arrival, ResultBudget results) {
    chargeWork(WorkCosts.FRAME_NANOS);
    if (request instanceof RedisRequest.Rejected rejected) {
      if (rejected.isRefusal()) {
        writeGate.recordShedCommand(sequence, CommandRunner.SHED_REPLY);
      }
      return createResult(Reply.error(rejected.error()));
    }
    Command command = findCommand(request);
    nextRequest = null;
    boolean isWrite = command != null && command.write();
    if (isWrite && !writes.tryStartWrite()) {
      writeGate.recordShedCommand(sequence, OVERLOAD_REPLY);
      return createResult(OVERLOAD_REPLY);
    }
    CompletableFuture<Result> result =
        submitCommand(
            command, ((RedisRequest.Command) request).words(), sequence, arrival, results);
    if (isWrite) {
      var _ = result.whenComplete(writeFinisher);
    }
    return result;
  }

  private CompletableFuture<Result> submitCommand(
      @Nullable Command found,
      List<byte[]> words,
      long sequence,
      Arrival arrival,
      ResultBudget results) {
    try {
      Command command =
          found == null ? commands.getCommand(Invocation.toKeyword(words.getFirst())) : found;
      if (!command.acceptsWordCount(words.size())) {
        throw Invocation.createArityError(command.name());
      }
      return runner.submitCommand(command, words, sequence, arrival, results);
    } catch (RuntimeException exception) {
      return createResult(Errors.toReply(exception));
    }
  }

  @SuppressWarnings("ReferenceEquality") // The lookup is kept for one instance.
  private @Nullable Command findCommand(RedisRequest request) {
    if (request != nextRequest) {
      nextRequest = request;
      nextCommand =
          request instanceof RedisRequest.Command(List<byte[]> words)
              ? commands.findCommand(Invocation.toKeyword(words.getFirst()))
              : null;
    }
    return nextCommand;
  }

  @Override
  protected boolean prepareRequest(
      RedisRequest request, Arrival arrival, int waitingCount, int runningCount) {
    Command command = findCommand(request);
    return command == null
        || !command.write()
        || writes.prepareWrite(
            waitingCount,
            runningCount,
            isBulk() ? DeadlineClock.SYSTEM.getNanos() : arrival.earliestNanos(),
            /* writeExpires= */ !isBulk());
  }

  @Override
  protected void releaseCapacity() {
    nextRequest = null;
    writes.releasePermits();
  }

  void recordCommand(AccessPolicy policy, long costNanos) {
    setIdentity(policy);
    chargeWork(costNanos);
  }

  CompletableFuture<Result> createResult(Reply reply) {
    return completedFuture(new Result(reply, state.isResp3()));
  }

  /**
   * Returns the start of a command's timeout. A client whose own timeout covers a pipeline sends
   * all of it again, so in a pipeline with a write, reads too count from their arrival.
   */
  long getStartNanos(Arrival arrival, boolean isBulk) {
    if (isBulk) {
      return DeadlineClock.SYSTEM.getNanos();
    }
    return (running.hasWritten() ? arrival.earliestNanos() : getReadStartNanos(arrival))
        - REPLY_MARGIN_NANOS;
  }

  boolean hasEnded() {
    return isClosed();
  }

  void handleReadTimeout() {
    recordReadTimeout();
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
    return request instanceof RedisRequest.Command && !isLast(request)
        ? KeyedRefusals.adaptRequest(request, SHED_REQUEST)
        : request;
  }

  /** A close would make the client resend its whole pipeline, applied writes included. */
  @Override
  protected RedisRequest refuseRequest(RedisRequest request, String cause) {
    return isLast(request)
            || (request instanceof RedisRequest.Rejected rejected && rejected.isRefusal())
        ? request
        : KeyedRefusals.adaptRequest(request, RedisRequest.Rejected.createRefusal(cause));
  }

  @Override
  protected @Nullable Result refuseReply(RedisRequest request, Result result, String cause) {
    Command command = findCommand(request);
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
    ByteBuf encoded =
        KeyedRefusals.adaptReply(
            request, RespWriter.encodeReply(result.reply(), result.resp3()), result.resp3());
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
