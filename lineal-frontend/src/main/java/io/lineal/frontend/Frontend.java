package io.lineal.frontend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.frontend.http.HttpProtocol;
import io.lineal.frontend.monitor.ActivityHistory;
import io.lineal.frontend.monitor.ClusterMonitor;
import io.lineal.frontend.monitor.NodeMetrics;
import io.lineal.frontend.monitor.PeerClient;
import io.lineal.frontend.net.ConnectionLimits;
import io.lineal.frontend.net.Listener;
import io.lineal.frontend.redis.LargeCommandLimit;
import io.lineal.frontend.redis.RedisProtocol;
import io.lineal.frontend.redis.ScanCoverage;
import io.lineal.frontend.service.RecordService;
import io.lineal.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;

/** The HTTP and Redis ports of one storage node. */
public final class Frontend implements AutoCloseable {
  /** Leaves time for the commands that have started by then, and for the client to close. */
  private static final Duration DRAIN_GRACE_PERIOD = Duration.ofSeconds(4);

  private final Listener http;
  private final Listener redis;
  private final HttpProtocol httpProtocol;
  private final List<Future<?>> samplers;

  private Frontend(
      Listener http, Listener redis, HttpProtocol httpProtocol, List<Future<?>> samplers) {
    this.samplers = samplers;
    this.http = http;
    this.redis = redis;
    this.httpProtocol = httpProtocol;
  }

  /**
   * Listens on the node's HTTP and Redis addresses. The caller keeps the client and the threads.
   */
  public static Frontend start(NodeContext node, EventLoops loops, ConnectionLimits limits)
      throws IOException {
    Listener http = new Listener(limits, node.getTls());
    Listener redis = new Listener(limits, node.getTls());
    ClusterConfig config = node.config();
    StorageNodeConfig self = node.self();
    NodeMetrics metrics = new NodeMetrics(node);
    metrics.registerListener("http", http);
    metrics.registerListener("redis", redis);
    ActivityHistory history = new ActivityHistory();
    HttpProtocol httpProtocol =
        new HttpProtocol(
            node,
            new RecordService(node, metrics.createRequestTimers("http")),
            metrics,
            new ClusterMonitor(
                config,
                node.view()::getPlacement,
                new PeerClient(config, self, node.getTls(), loops.http(), loops.channelClass())),
            history,
            loops.shards());
    RecordService redisRecords = new RecordService(node, metrics.createRequestTimers("redis"));
    ScanCoverage coverage = new ScanCoverage(node);
    LargeCommandLimit largeCommands = new LargeCommandLimit();
    Future<?> leaderSampler =
        loops
            .http()
            .scheduleWithFixedDelay(
                coverage::sampleLeaders, 0, ScanCoverage.SAMPLE_INTERVAL.toMillis(), MILLISECONDS);
    Frontend frontend =
        new Frontend(
            http,
            redis,
            httpProtocol,
            List.of(startSampler(node.view(), history, loops), leaderSampler));
    try {
      http.bind(
          self.getListenAddress(self.getHttpAddress()).resolveListenAddress(),
          loops.http(),
          loops.serverChannelClass(),
          httpProtocol);
      for (int index = 0; index < self.respPortCount(); index++) {
        redis.bind(
            self.getListenAddress(self.getRespAddresses().get(index)).resolveListenAddress(),
            loops.redis().get(index),
            loops.serverChannelClass(),
            new RedisProtocol(
                node,
                index,
                /* standalone= */ false,
                redisRecords,
                coverage,
                largeCommands,
                redis::getConnectionCount));
      }
      Optional<Address> standaloneAddress = self.findStandaloneRespAddress();
      if (standaloneAddress.isPresent()) {
        redis.bind(
            self.getListenAddress(standaloneAddress.get()).resolveListenAddress(),
            loops.shards(),
            loops.serverChannelClass(),
            new RedisProtocol(
                node,
                0,
                /* standalone= */ true,
                redisRecords,
                coverage,
                largeCommands,
                redis::getConnectionCount));
      }
    } catch (IOException exception) {
      frontend.close();
      throw exception;
    }
    return frontend;
  }

  private static Future<?> startSampler(NodeView view, ActivityHistory history, EventLoops loops) {
    long intervalMillis = ActivityHistory.SAMPLE_INTERVAL.toMillis();
    Runnable task =
        () -> {
          view.getDiagnostics().removeExpiredKeys();
          var _ = view.collectStatus().thenAccept(history::addSample);
        };
    return loops.http().scheduleWithFixedDelay(task, intervalMillis, intervalMillis, MILLISECONDS);
  }

  /**
   * Serves for {@code delay} more, so that load balancers and Redis clients can turn to other
   * nodes, and then lets the requests in progress end. Must not be called on an event loop.
   */
  public void drain(Duration delay) throws InterruptedException {
    httpProtocol.startDraining();
    Thread.sleep(delay);
    Listener.drainConnections(List.of(http, redis), DRAIN_GRACE_PERIOD, Limits.MAX_TIMEOUT);
  }

  /** Closes all ports and their connections. Must not be called on an event loop. */
  @Override
  public void close() {
    samplers.forEach(sampler -> sampler.cancel(false));
    http.close();
    redis.close();
  }
}
