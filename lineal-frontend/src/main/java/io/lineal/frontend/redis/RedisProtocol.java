package io.lineal.frontend.redis;

import io.lineal.frontend.NodeContext;
import io.lineal.frontend.NodeView;
import io.lineal.frontend.net.ConnectionGuard;
import io.lineal.frontend.net.Listener;
import io.lineal.frontend.net.PipeliningHandler;
import io.lineal.frontend.service.RecordService;
import io.lineal.net.RemoteInputNotifier;
import io.lineal.protocol.DeadlineClock;
import io.lineal.security.Authenticator;
import io.lineal.security.audit.Origin;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Presents a site as a Redis Cluster or, if it is standalone, as one Redis server, on one port.
 * docs/redis.md describes it.
 */
public final class RedisProtocol implements Listener.Protocol {
  /**
   * The kernel takes more output only once a third of this has been sent. With its default of
   * megabytes, a client that reads steadily but slowly would look stalled.
   */
  private static final int SEND_BUFFER_BYTES = 128 << 10;

  private final CommandTable commands = new CommandTable();
  private final AtomicLong lastConnectionId = new AtomicLong();
  private final Map<EventLoop, PipelineWindow> writeWindows = new ConcurrentHashMap<>();
  private final NodeView view;
  private final SlotMap slots;
  private final @Nullable Authenticator authenticator;
  private final RecordService records;
  private final LargeCommandLimit largeCommands;
  private final boolean readsLatest;

  public RedisProtocol(
      NodeContext node,
      int portIndex,
      boolean standalone,
      RecordService records,
      ScanCoverage coverage,
      LargeCommandLimit largeCommands,
      IntSupplier connectionCount) {
    view = node.view();
    slots = new SlotMap(node, portIndex, standalone);
    authenticator = node.security() == null ? null : node.security().authenticator();
    this.records = records;
    this.largeCommands = largeCommands;
    readsLatest = node.config().settings().redisReadsLatest();
    new ReadCommands(records).addTo(commands);
    new AliasCommands(records).addTo(commands);
    new WriteCommands(records, node::countSites).addTo(commands);
    new RedisScanCommand(records, slots, coverage).addTo(commands);
    new StringCommands(records).addTo(commands);
    new ExpiryCommands(records, node.view()::getExpiryMillis).addTo(commands);
    if (!standalone) {
      new ClusterCommands(node, slots, coverage).addTo(commands);
    }
    new ConnectionCommands(connectionCount, standalone).addTo(commands);
  }

  @Override
  public boolean requiresCredential() {
    return authenticator != null;
  }

  @Override
  public void addHandlers(ChannelPipeline pipeline, ConnectionGuard guard) {
    pipeline.channel().config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    RemoteInputNotifier.addToChannel(pipeline.channel(), view::recordClientInput);
    ConnectionState state =
        new ConnectionState(
            lastConnectionId.incrementAndGet(),
            readsLatest,
            authenticator,
            Origin.of("redis", pipeline.channel().remoteAddress()),
            guard::recordAuthentication);
    RespDecoder decoder =
        new RespDecoder(
            guard::releaseInput,
            () -> guard.chargeInput(RedisHandler.WORD_BYTES),
            guard::findInputRefusalCause);
    guard.passExcessInput();
    EventLoop eventLoop = pipeline.channel().eventLoop();
    PipelineWindow writeWindow =
        writeWindows.computeIfAbsent(
            eventLoop,
            _ ->
                new PipelineWindow(
                    eventLoop, DeadlineClock.SYSTEM::getNanos, PipeliningHandler.PIPELINE_TIMEOUT));
    pipeline.addLast(
        decoder,
        new RedisHandler(
            guard, commands, records, slots, largeCommands, state, writeWindow, eventLoop));
  }
}
