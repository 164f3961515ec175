package io.lineal.frontend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import io.lineal.client.ReadOptions;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.QueueNodeConfig;
import io.lineal.config.Settings;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.ReplicaStatus;
import io.lineal.core.SiteCondition;
import io.lineal.core.StoreStatistics;
import io.lineal.core.TakeoverCondition;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.spi.Responder;
import io.lineal.frontend.diagnosis.RequestDiagnostics;
import io.lineal.frontend.monitor.ReplicaLatencies;
import io.lineal.frontend.net.ConnectionLimits;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import io.lineal.status.NodeStatus;
import io.lineal.status.ReplicaReport;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/** The front ends of node 0 of site "eu", over an {@link InMemorySite} with two partitions. */
public final class TestNode implements NodeView, AutoCloseable {
  public static final long EXPIRY_CLOCK_MILLIS = 1_000_000;

  private static final AtomicBoolean HAS_LOADED_CLASSES = new AtomicBoolean();

  private final InMemorySite site = new InMemorySite();
  private final AtomicIntegerArray leaders = new AtomicIntegerArray(2);
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
  private final EventLoopGroup shard =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final RequestDiagnostics diagnostics =
      new RequestDiagnostics(0, site -> site == 0 ? "eu" : "us");
  private final ClusterConfig config;
  private final Frontend frontend;
  private final AtomicInteger unreadyCheckCount = new AtomicInteger();
  private volatile boolean ready = true;
  private volatile boolean peerReachable = true;
  private volatile boolean hidesRecords;
  private volatile boolean restarted;
  private volatile @Nullable FormatLevel formatLevel = FormatLevel.CURRENT;

  public TestNode() {
    this(Settings.DEFAULTS, ConnectionLimits.DEFAULT);
  }

  public TestNode(Settings settings, ConnectionLimits limits) {
    if (!HAS_LOADED_CLASSES.getAndSet(true)) {
      runFirstWrites();
    }
    try (ServerSocket http = reservePort();
        ServerSocket resp = reservePort()) {
      List<SiteConfig> sites =
          List.of(
              createSite(0, "eu", http.getLocalPort(), resp.getLocalPort()),
              createSite(1, "us", 18101, 18102));
      config = new ClusterConfig("test", 2, 2, false, Optional.empty(), settings, sites);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    frontend = startFrontend(config, limits);
  }

  /** On a loaded machine, loading the classes can use up the timeout of the first write. */
  private static void runFirstWrites() {
    try (TestNode node = new TestNode();
        TestSocket redis = new TestSocket(node.getConfig(0).respPort());
        TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      await().atMost(1, MINUTES).until(() -> redis.call("HSET a x 1").startsWith(":"));
      http.send("PUT /v1/records/a HTTP/1.0\r\nContent-Length: 9\r\n\r\n{\"a\":\"1\"}");
      http.readToEnd();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Frontend startFrontend(ClusterConfig cluster, ConnectionLimits limits) {
    try {
      NodeContext node =
          new NodeContext(cluster, cluster.getStorageNodes().getFirst(), site, this, null);
      return Frontend.start(
          node,
          new EventLoops(
              group, shard, List.of(group), NioSocketChannel.class, NioServerSocketChannel.class),
          limits);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static ServerSocket reservePort() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  /** Only the HTTP and Redis ports of the first node are ever opened or connected to. */
  private static SiteConfig createSite(int id, String name, int httpPort, int respPort) {
    int base = 18000 + 100 * id;
    String host = "127.0.0.1";
    return new SiteConfig(
        id,
        name,
        List.of(
            new StorageNodeConfig(
                2 * id, id, name + "-a", host, base, httpPort, respPort, Path.of(name, "a")),
            new StorageNodeConfig(
                2 * id + 1,
                id,
                name + "-b",
                host,
                base + 10,
                base + 11,
                base + 12,
                Path.of(name, "b"))),
        List.of(
            new QueueNodeConfig(
                id,
                name + "-q",
                host,
                base + 20,
                base + 21,
                base + 22,
                base + 23,
                base + 24,
                Path.of(name, "q"))),
        Map.of());
  }

  public Frontend getFrontend() {
    return frontend;
  }

  /** Returns the thread to which an HTTP connection with many record requests moves. */
  public Executor getShard() {
    return shard;
  }

  /** Blocks all event loops for {@code duration}, as a pause of the process does. */
  public void pauseEventLoops(Duration duration, Callable<?> actionDuringPause) throws Exception {
    CompletableFuture<?> resumption = new CompletableFuture<>();
    try {
      for (EventLoopGroup loops : List.of(group, shard)) {
        for (EventExecutor loop : loops) {
          CompletableFuture<?> pause = new CompletableFuture<>();
          loop.execute(
              () -> {
                pause.complete(null);
                resumption.join();
              });
          pause.join();
        }
      }
      actionDuringPause.call();
      Thread.sleep(duration);
    } finally {
      resumption.complete(null);
    }
  }

  public InMemorySite getSite() {
    return site;
  }

  public ClusterConfig getClusterConfig() {
    return config;
  }

  public StorageNodeConfig getConfig(int nodeId) {
    return config.getStorageNodes().get(nodeId);
  }

  public void setLeader(int partition, int nodeId) {
    leaders.set(partition, nodeId);
  }

  public void setReady(boolean value) {
    ready = value;
  }

  public void failNextReadinessChecks(int count) {
    unreadyCheckCount.set(count);
  }

  /** Makes local reads show each record as absent, as one that has expired by this node's clock. */
  public void hideRecords() {
    hidesRecords = true;
  }

  public void setPeerReachable(boolean value) {
    peerReachable = value;
  }

  public void setFormatLevel(@Nullable FormatLevel level) {
    formatLevel = level;
  }

  @Override
  public @Nullable FormatLevel findFormatLevel() {
    return formatLevel;
  }

  public void markRestarted() {
    restarted = true;
  }

  @Override
  public boolean hasRestarted() {
    return restarted;
  }

  @Override
  public Placement getPlacement() {
    return Placement.createInitial(config);
  }

  @Override
  public RequestDiagnostics getDiagnostics() {
    return diagnostics;
  }

  @Override
  public boolean isReady() {
    return unreadyCheckCount.getAndUpdate(count -> Math.max(count - 1, 0)) == 0 && ready;
  }

  @Override
  public int getLeader(int partition) {
    return leaders.get(partition);
  }

  @Override
  public void recordClientInput() {}

  @Override
  public boolean isReachable(int node) {
    return node == 0 || peerReachable;
  }

  @Override
  public CompletableFuture<NodeStatus> collectStatus() {
    boolean leader = getLeader(0) == 0;
    ReplicaStatus replica =
        new ReplicaStatus(
            0,
            leader,
            3,
            true,
            true,
            100,
            90,
            List.of(7L, 8L),
            List.of(0L, 0L),
            4096,
            1,
            List.of(new ReplicaStatus.SiteLag(1, true, 250, 1500, 0.25, -1)),
            new ReplicaStatus.Counters(12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0, 0),
            "",
            new SiteCondition(
                SiteCondition.State.SERVING,
                0,
                0,
                List.of(),
                List.of(),
                RestorePhase.NONE,
                /* drainOrdered= */ false,
                /* drainedSites= */ List.of(),
                List.of(),
                List.of(),
                TakeoverCondition.UNKNOWN),
            List.of());
    return CompletableFuture.completedFuture(
        new NodeStatus(
            "eu-a",
            "eu",
            0,
            0,
            true,
            Map.of(),
            1,
            0,
            0,
            0,
            List.of(),
            List.of(
                new ReplicaReport(
                    replica,
                    new StoreStatistics(
                        10, 2048, 350, 0, 64, 900, 70, 80, 3000, 2000, false, Map.of()))),
            List.of(),
            List.of(),
            null,
            null));
  }

  @Override
  public long getExpiryMillis() {
    return EXPIRY_CLOCK_MILLIS;
  }

  @Override
  public ReplicaLatencies getLatencies() {
    return new ReplicaLatencies("eu", "eu-a");
  }

  @Override
  public void submitRead(ReadRequest request, Responder responder) {
    ReadOptions options = ReadOptions.of(request.level()).withMinVersion(request.minVersion());
    if (request.level() == ReadLevel.LATEST) {
      confirmRead(request, options, responder);
      return;
    }
    byte[] record = site.readEncoding(request.key(), options).clone();
    if (hidesRecords) {
      record = RecordFormat.createHeader(RecordFormat.getVersion(record, 0), 0);
    }
    if (getLeader(Slots.getPartition(request.key().getSlot(), leaders.length())) != 0
        || RecordFormat.getVersion(record, 0) < request.minVersion()) {
      responder.respond(request.requestId(), Status.NOT_LEADER, 0, Bytes.EMPTY, 0);
    } else {
      responder.respond(request.requestId(), Status.OK, 0, record, record.length);
      // A replica reuses the array for its next reply.
      Arrays.fill(record, (byte) -1);
    }
  }

  /** Asks the site as a leader asks the master, so that a test can delay or fail the read. */
  private void confirmRead(ReadRequest request, ReadOptions options, Responder responder) {
    long remainingNanos = request.deadlineNanos() - DeadlineClock.SYSTEM.getNanos();
    Duration timeout = Duration.ofNanos(Math.max(remainingNanos, MILLISECONDS.toNanos(1)));
    var _ =
        site.getAsync(request.key(), options.withTimeout(timeout))
            .whenComplete(
                (record, failure) -> {
                  byte[] bytes = failure == null ? record.getEncoding() : Bytes.EMPTY;
                  Status status = failure == null ? Status.OK : Status.DEADLINE_EXCEEDED;
                  responder.respond(request.requestId(), status, 0, bytes, bytes.length);
                });
  }

  @Override
  public void close() {
    frontend.close();
    shard.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    group.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }
}
