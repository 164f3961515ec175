package io.lineal.server.replica;

import io.lineal.core.PartitionReplica;
import io.lineal.core.Replica;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCommand;
import io.lineal.core.feed.FeedCursor;
import io.lineal.core.feed.FeedSource;
import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Message;
import io.lineal.core.spi.Responder;
import io.lineal.frontend.diagnosis.HotKeySampler;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.MutableRead;
import io.lineal.protocol.Request;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ChangePageFrame;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.LoadFrame;
import io.lineal.protocol.wire.PullFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import io.lineal.server.net.Shard;
import io.lineal.server.placement.ReplicaState;
import io.lineal.status.DigestProgress;
import io.lineal.status.ReplicaReport;
import io.lineal.store.PartitionStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a replica on its shard, from opening its store until it stops or fails. */
public final class ReplicaRunner {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRunner.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  /** A stopped replica refuses the requests that other sites forward until they hear of that. */
  private static final Duration STOP_DELAY = Duration.ofMillis(500);

  private static final Duration LINK_CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration POSITION_RECORD_PERIOD = Duration.ofMillis(200);
  private static final int MAX_SCAN_PAGE_BYTES = 1 << 20;

  /** A page is one task, which a busy shard's reads wait for (journal/read-path.md). */
  private static final int MAX_BUSY_SCAN_PAGE_BYTES = 192 << 10;

  private static final int MAX_PENDING_SCAN_COUNT = 64;

  private final CompletableFuture<@Nullable Throwable> termination = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> durability = new CompletableFuture<>();
  private final PendingRequests pendingRequests;

  /** Created once: without uncommon traps, each capturing lambda costs a call into the VM. */
  private final BiConsumer<Request, Responder> requestHandler;

  private final Set<Runnable> scanAborts = new HashSet<>();
  private final AtomicInteger pendingScanCount = new AtomicInteger();
  private final ReplicaEnvironment environment;
  private final int partition;
  private final Shard shard;
  private final ReplicaScheduler scheduler;
  private final PartitionStore store;
  private final PartitionTransport transport;
  private final CloseableLog log;
  private final LatencySampler sampler;
  private final HotKeySampler hotKeySampler;
  private final Replica replica;
  private final DigestComputations digests;
  private long reportedFailoverCount;
  private volatile FormatLevel formatLevel = FormatLevel.PREVIOUS;

  /** Opens the store, which blocks, so the caller is not a shard. */
  ReplicaRunner(ReplicaEnvironment environment, int partition) throws IOException {
    this.environment = environment;
    this.partition = partition;
    this.sampler = new LatencySampler(environment.latencies());
    this.hotKeySampler = new HotKeySampler(environment.diagnostics().getHotKeys());
    this.pendingRequests = new PendingRequests(environment.diagnostics()::countIfFailure);
    int shardIndex = environment.getShardIndex(partition);
    this.shard = environment.shards().get(shardIndex);
    this.scheduler =
        new ReplicaScheduler(shard, environment.clockSynchronization(), this::terminateReplica);
    this.transport = environment.createTransport(partition, shardIndex);
    this.log = new CloseableLog(environment.queue().getLog(partition, scheduler, shard));
    this.store = environment.openStore(partition, shardIndex, scheduler, this::terminateReplica);
    try {
      this.replica = CompletableFuture.supplyAsync(() -> createReplica(shardIndex), shard).join();
    } catch (CompletionException e) {
      shard.execute(store::close);
      throw new IOException("cannot load the checkpoint: " + e.getCause(), e);
    }
    this.requestHandler = replica::handleRequest;
    this.digests =
        new DigestComputations(
            replica,
            store,
            scheduler,
            SlotRange.ofPartition(partition, environment.config().partitionCount()),
            this::getMaxPageBytes);
  }

  private Replica createReplica(int shardIndex) {
    return new PartitionReplica(
        environment.createSettings(partition),
        scheduler,
        environment.getTicker(shardIndex),
        transport,
        log,
        store,
        () -> environment.isWarm().getAsBoolean() && !store.isWarming(),
        environment.diagnostics().getSlowRequests()::addRequest);
  }

  /**
   * Starts the replica. The result completes when it has stopped, with the failure if there was
   * one.
   */
  CompletableFuture<@Nullable Throwable> start() {
    scheduler.execute(() -> replica.setFormatLevelListener(this::handleFormatLevel));
    scheduler.execute(() -> replica.start(() -> scheduler.execute(this::publishState)));
    scheduler.execute(this::keepLinksOpen);
    scheduler.execute(this::recordPosition);
    scheduler.execute(this::adoptNodeFormatLevel);
    scheduler.execute(this::publishExpiryTime);
    scheduler.execute(() -> watchCheckpoint(/* wasUsable= */ false));
    scheduler.execute(() -> watchDurability(Long.MAX_VALUE));
    return termination;
  }

  /** Returns a future that completes once a checkpoint has all that made the replica readable. */
  CompletableFuture<?> getDurability() {
    return durability;
  }

  /** Hands leadership over and stops, within a time limit. May be called on any thread. */
  void stop() {
    scheduler.execute(
        () -> {
          scheduler.schedule(HANDOVER_TIMEOUT.toNanos(), () -> terminateReplica(null));
          replica.stop(
              () -> scheduler.schedule(STOP_DELAY.toNanos(), () -> terminateReplica(null)));
        });
  }

  /** May be called on any thread. */
  FormatLevel getFormatLevel() {
    return formatLevel;
  }

  public Shard getShard() {
    return shard;
  }

  /** See {@link PartitionStore#prefetch(long[], int)}. Only for the thread of {@link #getShard}. */
  public void prefetchRecords(long[] keyHashes, int count) {
    if (!scheduler.isStopped()) {
      store.prefetch(keyHashes, count);
    }
  }

  /** Like {@link #handleRequest}, but allocates nothing if the cache can answer. */
  public void handleRead(MutableRead read, GuardedResponder responder) {
    if (scheduler.isStopped()) {
      responder.respond(read.getRequestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
      return;
    }
    environment.monitor().recordClientInput();
    try {
      hotKeySampler.countRead(read);
      replica.handleRead(read, sampler.wrapResponder(read, responder));
    } catch (Throwable failure) {
      terminateReplica(failure);
    }
  }

  /** Serves a validated request. Only for the thread of {@link #getShard}. */
  public void handleRequest(Request request, Responder responder) {
    if (scheduler.isStopped()) {
      Replies.deliverRefusal(responder, request, Status.NOT_LEADER);
      return;
    }
    environment.monitor().recordClientInput();
    try {
      hotKeySampler.countRequest(request);
      pendingRequests.submit(requestHandler, request, sampler.wrapResponder(request, responder));
    } catch (Throwable failure) {
      terminateReplica(failure);
    }
  }

  /** May be called on any thread. {@code onAnswer} runs once, on any thread. */
  public void submitScan(ScanFrame scan, Consumer<Frame> onAnswer) {
    submitPageRequest(scan.requestId(), onAnswer, answer -> startScan(scan, answer));
  }

  /** Like {@link #submitScan}. {@code position} is the parsed one of {@code frame}. */
  public void submitPull(PullFrame frame, @Nullable FeedCursor position, Consumer<Frame> onAnswer) {
    long requestId = frame.requestId();
    submitPageRequest(
        requestId,
        onAnswer,
        answer ->
            replica.handlePull(
                new FeedSource.Pull(
                    position,
                    frame.request().start(),
                    page -> answer.accept(new ChangePageFrame(requestId, page)),
                    status -> answer.accept(createPullRefusal(requestId, status)))));
  }

  /** Like {@link #submitScan}. {@code batch} is the parsed body, whose size the replica limits. */
  public void submitLoad(LoadFrame frame, LoadBatch batch, Consumer<Frame> onAnswer) {
    long requestId = frame.requestId();
    int partition = frame.partition();
    Consumer<Consumer<Frame>> handler =
        answer -> {
          Status status =
              replica.handleLoad(
                  batch,
                  result -> answer.accept(new LoadFrame(requestId, partition, result.encode())));
          if (status != Status.OK) {
            answer.accept(ReplyFrame.createRefusal(requestId, status));
          }
        };
    shard.dispatch(
        () ->
            startPageRequest(requestId, answer -> Replies.deliverFrame(onAnswer, answer), handler));
  }

  private static Frame createPullRefusal(long requestId, Status status) {
    return status == Status.INVALID
        ? ReplyFrame.createRefusal(
            requestId, status, "the feed position was issued by another cluster")
        : ReplyFrame.createRefusal(requestId, status);
  }

  /** May be called on any thread. The result never completes if the replica stops. */
  public CompletableFuture<DigestProgress> submitDigestStep(DigestComputations.Step step) {
    if (formatLevel.isBelow(FormatLevel.CURRENT)) {
      throw new IllegalArgumentException("slot digests need the current format level");
    }
    CompletableFuture<DigestProgress> result = new CompletableFuture<>();
    scheduler.execute(() -> digests.runStep(step, result));
    return result;
  }

  private int getMaxPageBytes() {
    return shard.isPaced() ? MAX_BUSY_SCAN_PAGE_BYTES : MAX_SCAN_PAGE_BYTES;
  }

  private void startScan(ScanFrame scan, Consumer<Frame> onAnswer) {
    Status status =
        replica.handleScan(
            scan.from(),
            Math.min(scan.maxBytes(), getMaxPageBytes()),
            /* hidesExpired= */ !scan.digestsOnly(),
            page -> onAnswer.accept(new ScanPageFrame(scan.requestId(), page)));
    if (status != Status.OK) {
      onAnswer.accept(ReplyFrame.createRefusal(scan.requestId(), status));
    }
  }

  /** Runs {@code handler} on the shard, and answers for it if the replica stops first. */
  private void submitPageRequest(
      long requestId, Consumer<Frame> onAnswer, Consumer<Consumer<Frame>> handler) {
    Consumer<Frame> finish =
        answer -> {
          pendingScanCount.decrementAndGet();
          Replies.deliverFrame(onAnswer, answer);
        };
    if (pendingScanCount.incrementAndGet() > MAX_PENDING_SCAN_COUNT) {
      finish.accept(ReplyFrame.createRefusal(requestId, Status.OVERLOADED));
    } else {
      shard.dispatch(() -> startPageRequest(requestId, finish, handler));
    }
  }

  private void startPageRequest(
      long requestId, Consumer<Frame> onAnswer, Consumer<Consumer<Frame>> handler) {
    Runnable abort = () -> onAnswer.accept(ReplyFrame.createRefusal(requestId, Status.NOT_LEADER));
    if (scheduler.isStopped()) {
      abort.run();
      return;
    }
    scanAborts.add(abort);
    scheduler.runInline(
        () ->
            handler.accept(
                answer -> {
                  scanAborts.remove(abort);
                  onAnswer.accept(answer);
                }));
  }

  /** May be called on any thread. */
  public void submitMessage(int node, Message message, Consumer<byte[]> returnPath) {
    Runnable task = scheduler.guardTask(new MessageTask(this, node, message, returnPath));
    if (!isReplication(message)) {
      shard.dispatch(task);
    } else if (shard.inEventLoop()) {
      shard.runAfterReplies(task);
    } else {
      shard.execute(() -> shard.runAfterReplies(task));
    }
  }

  private record MessageTask(
      ReplicaRunner runner, int node, Message message, Consumer<byte[]> returnPath)
      implements Runnable {
    @Override
    public void run() {
      runner.handleMessage(node, message, returnPath);
    }
  }

  /** Returns true for the messages of the stream lane, which stay in order among themselves. */
  private static boolean isReplication(Message message) {
    return message instanceof Message.Push
        || message instanceof Message.Commit
        || message instanceof Message.StreamBatch
        || message instanceof Message.Heartbeat
        || message instanceof Message.Handover
        || message instanceof Message.DigestRequest;
  }

  private void handleMessage(int node, Message message, Consumer<byte[]> returnPath) {
    if (message instanceof Message.Forward forward) {
      hotKeySampler.countRequest(forward.request());
    }
    replica.handleMessage(node, message, returnPath);
  }

  /** May be called on any thread. */
  void submitDisconnect(int node) {
    scheduler.execute(() -> replica.handleDisconnect(node));
  }

  /** May be called on any thread. */
  void submitCommand(SiteCommand command) {
    scheduler.execute(() -> replica.handleCommand(command));
  }

  /** May be called on any thread. */
  CompletableFuture<ReplicaReport> collectReport() {
    if (environment.monitor().isShardStalled(partition)) {
      return CompletableFuture.completedFuture(
          ReplicaReport.createStopped(partition, "its thread has been blocked for over 2 s"));
    }
    return CompletableFuture.supplyAsync(
        () ->
            scheduler.isStopped()
                ? ReplicaReport.createStopped(partition, "stopped")
                : new ReplicaReport(replica.getStatus(), store.getStatistics()),
        shard);
  }

  private void publishExpiryTime() {
    environment.expiryClock().publishTime(replica.readClocks().trustedMillis());
    scheduler.schedule(LINK_CHECK_PERIOD.toNanos(), this::publishExpiryTime);
  }

  /** U3: stops the replica if the directory cannot record the level. */
  private void handleFormatLevel(FormatLevel level) {
    try {
      environment.formatLevel().raiseTo(level);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot record the format level in the data directory", e);
    }
    formatLevel = level;
  }

  /** U3: the level is the whole cluster's, so it spreads from one partition to the others. */
  private void adoptNodeFormatLevel() {
    if (formatLevel.isBelow(environment.formatLevel().get())) {
      replica.handleCommand(new SiteCommand.RaiseFormatLevel());
    }
    if (formatLevel.isBelow(FormatLevel.CURRENT)) {
      scheduler.schedule(POSITION_RECORD_PERIOD.toNanos(), this::adoptNodeFormatLevel);
    }
  }

  private void recordPosition() {
    environment.queue().recordCommitted(partition, replica.getPosition());
    scheduler.schedule(POSITION_RECORD_PERIOD.toNanos(), this::recordPosition);
  }

  private void keepLinksOpen() {
    transport.openLinks();
    scheduler.schedule(LINK_CHECK_PERIOD.toNanos(), this::keepLinksOpen);
  }

  /**
   * Publishes the replica's state whenever it gains or loses a usable checkpoint. A relocation
   * drops the old replica only while the new one has that (N2).
   */
  private void watchCheckpoint(boolean wasUsable) {
    boolean isUsable = replica.hasUsableCheckpoint();
    if (isUsable != wasUsable) {
      publishState();
    }
    scheduler.schedule(LINK_CHECK_PERIOD.toNanos(), () -> watchCheckpoint(isUsable));
  }

  private void watchDurability(long readablePosition) {
    ReplicaStatus status = replica.getStatus();
    long position =
        status.readable() ? Math.min(readablePosition, status.position()) : Long.MAX_VALUE;
    if (status.checkpointPosition() >= position) {
      durability.complete(null);
    } else {
      scheduler.schedule(LINK_CHECK_PERIOD.toNanos(), () -> watchDurability(position));
    }
  }

  private void publishState() {
    ReplicaStatus status = replica.getStatus();
    LOG.info(
        "Partition {}: leader={}, readable={}, healthy={}, epoch={}, position={}",
        partition,
        status.leader(),
        status.readable(),
        status.healthy(),
        status.epoch(),
        status.position());
    for (; reportedFailoverCount < status.counters().failovers(); reportedFailoverCount++) {
      environment.events().addFailover(partition);
    }
    store.setLeading(status.leader());
    environment.publishClusterId(replica.getClusterId());
    environment.publishState(
        new ReplicaState(
            partition,
            status.leader(),
            status.epoch(),
            status.readable(),
            status.healthy(),
            replica.hasUsableCheckpoint()));
  }

  private void terminateReplica(@Nullable Throwable failure) {
    if (scheduler.isStopped()) {
      return;
    }
    scheduler.stop();
    replica.discard();
    try {
      environment.publishState(ReplicaState.createUnavailable(partition));
      abortReads();
      pendingRequests.abortAll();
      scanAborts.forEach(Runnable::run);
      log.close();
      store.close();
    } finally {
      termination.complete(failure);
    }
  }

  /** A replica that has thrown may throw again. Its remaining reads then time out. */
  private void abortReads() {
    try {
      replica.abortReads();
    } catch (RuntimeException e) {
      LOG.warn("Partition {} cannot refuse its waiting reads", partition, e);
    }
  }
}
