package io.lineal.cluster.wan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.admin.Json;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConfigException;
import io.lineal.config.Units;
import io.lineal.queue.net.ThreadScheduling;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The proxy: a SOCKS5 port for nodes, and the port after it for {@link WanControl}. */
public final class WanProxy implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 8192;
  private static final long SHARED_BUFFER_BYTES = 512 * Units.MIB;

  /** The shared buffers, and the block that each direction of a connection is always granted. */
  public static final long MAX_DIRECT_BYTES =
      SHARED_BUFFER_BYTES + 2L * MAX_CONNECTION_COUNT * BlockPool.BLOCK_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(WanProxy.class);
  private static final int CORES_PER_LOOP = 10;
  private static final int MAX_LOOP_COUNT = 2;

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private interface ConnectionHandler {
    /** Takes over {@code channel} unless it throws, and calls {@code closeListener} at the end. */
    void handleConnection(SocketChannel channel, Runnable closeListener)
        throws IOException, InterruptedException;
  }

  private final ExecutorService services =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("wan-", 0).factory());
  private final ExecutorService handlers = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
  private final CompletableFuture<Exception> failure = new CompletableFuture<>();
  private final LinkTable links;

  private WanProxy(LinkTable links) {
    this.links = links;
  }

  /**
   * Runs the proxy process. The arguments are the configuration file, the state file and,
   * optionally, a CPU for each relay thread.
   */
  public static void main(String[] arguments) throws IOException {
    List<Integer> loopCpus = Stream.of(arguments).skip(2).map(Integer::valueOf).toList();
    try (WanProxy proxy =
        createProxy(
            () -> ClusterConfig.read(Path.of(arguments[0])), Path.of(arguments[1]), loopCpus)) {
      throw new IOException("the WAN proxy failed", proxy.failure.join());
    }
  }

  /** Listens at {@link ClusterConfig#wanProxy}, with the links that {@code stateFile} holds. */
  public static WanProxy start(ClusterConfig config, Path stateFile) throws IOException {
    return createProxy(() -> config, stateFile, List.of());
  }

  private static WanProxy createProxy(
      Supplier<ClusterConfig> configSource, Path stateFile, List<Integer> loopCpus)
      throws IOException {
    ClusterConfig config = configSource.get();
    Address address =
        config
            .wanProxy()
            .filter(candidate -> candidate.isLoopback() || config.insecure())
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "wan_proxy must be a loopback address, unless insecure = true"));
    WanProxy proxy = new WanProxy(new LinkTable(config, stateFile));
    try {
      proxy.startServices(configSource, address, loopCpus);
      return proxy;
    } catch (IOException e) {
      proxy.close();
      throw e;
    }
  }

  public static Address getControlAddress(Address proxyAddress) {
    return new Address(proxyAddress.host(), proxyAddress.port() + 1);
  }

  @Override
  public void close() {
    for (ExecutorService executor : List.of(services, handlers)) {
      executor.shutdownNow();
      executor.close();
    }
  }

  private void startServices(
      Supplier<ClusterConfig> configSource, Address address, List<Integer> loopCpus)
      throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int loopCount =
        loopCpus.isEmpty()
            ? Math.clamp(coreCount / CORES_PER_LOOP, 1, MAX_LOOP_COUNT)
            : loopCpus.size();
    List<RelayLoop> loops =
        Stream.generate(() -> new RelayLoop(SHARED_BUFFER_BYTES / loopCount))
            .limit(loopCount)
            .toList();
    for (int index = 0; index < loopCount; index++) {
      startLoop(loops.get(index), loopCpus.isEmpty() ? List.of() : List.of(loopCpus.get(index)));
    }
    TunnelConnector connector = new TunnelConnector(configSource, links, loops);
    startListener(address, connector::connectClient);
    startListener(
        getControlAddress(address),
        (channel, closeListener) -> serveControlRequest(channel, closeListener, connector));
    LOG.info("Listening at {} with {} relay threads", address, loopCount);
  }

  private void startLoop(RelayLoop loop, List<Integer> cpus) {
    startService(
        () -> {
          if (!cpus.isEmpty()) {
            ThreadScheduling.setCpus(ThreadScheduling.CURRENT_THREAD, cpus);
          }
          loop.relayUntilInterrupted();
        });
  }

  private void startService(Task task) {
    services.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            failure.complete(e);
          }
        });
  }

  private void startListener(Address address, ConnectionHandler handler) throws IOException {
    ServerSocketChannel listener =
        ServerSocketChannel.open().bind(address.toSocketAddress(), MAX_CONNECTION_COUNT);
    startService(
        () -> {
          try (listener) {
            while (listener.isOpen()) {
              connectionPermits.acquire();
              SocketChannel channel = listener.accept();
              handlers.execute(() -> runHandler(handler, channel));
            }
          }
        });
  }

  private void runHandler(ConnectionHandler handler, SocketChannel channel) {
    try {
      handler.handleConnection(channel, connectionPermits::release);
    } catch (IOException | InterruptedException e) {
      if (e instanceof ProtocolException) {
        LOG.warn("Refused a connection: {}", e.getMessage());
      }
      connectionPermits.release();
      try {
        channel.close();
      } catch (IOException closeFailure) {
        LOG.debug("Closing a failed connection failed", closeFailure);
      }
    }
  }

  private void serveControlRequest(
      SocketChannel channel, Runnable closeListener, TunnelConnector connector) throws IOException {
    try (channel) {
      channel.socket().setSoTimeout(ControlRequest.TIMEOUT_MILLIS);
      byte[] bytes = channel.socket().getInputStream().readNBytes(ControlRequest.MAX_BYTES);
      ControlRequest request = Json.parse(bytes, ControlRequest.class);
      if (request.reload()) {
        connector.reloadConfig();
      }
      List<LinkChange> changes = request.changes();
      changes.forEach(change -> LOG.info("Applying {}", change));
      String reply = Json.format(links.applyChanges(changes));
      channel.socket().getOutputStream().write(reply.getBytes(UTF_8));
    } catch (IOException | ConfigException e) {
      LOG.warn("A control request failed with {}", e.getClass().getName());
    }
    closeListener.run();
  }
}
