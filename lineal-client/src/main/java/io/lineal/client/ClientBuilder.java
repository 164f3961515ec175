package io.lineal.client;

import io.lineal.net.HostPort;
import io.lineal.protocol.Limits;
import io.netty.channel.IoEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Configures and connects a {@link LinealClient}. Only the seeds are required. */
public final class ClientBuilder {
  private final List<String> seeds = new ArrayList<>();
  private Duration timeout = Limits.DEFAULT_TIMEOUT;
  private Duration connectTimeout = Duration.ofSeconds(5);
  private int maxInFlightRequests = 65_536;
  private int maxInFlightBytes = 64 << 20;
  private @Nullable IoEventLoop eventLoop;
  private @Nullable LocalNode localNode;
  private @Nullable Function<HostPort, SSLEngine> tls;
  private String token = "";

  ClientBuilder() {}

  /** Adds {@code host:port} native addresses of storage nodes. All seeds must be of one site. */
  public ClientBuilder seeds(List<String> addresses) {
    addresses.forEach(HostPort::parse);
    seeds.addAll(addresses);
    return this;
  }

  /**
   * Connects with TLS, and trusts only the CAs in the PEM file {@code caFile}. New connections
   * follow changes of the file.
   *
   * @throws UncheckedIOException if the file cannot be read
   */
  public ClientBuilder tls(Path caFile) {
    try {
      tls = new TrustFile(caFile)::createEngine;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  /** Connects with TLS as {@code context} configures it. Host names are always verified. */
  public ClientBuilder tls(SSLContext context) {
    tls = address -> context.createSSLEngine(address.host(), address.port());
    return this;
  }

  /** Sets the token of a service identity, without surrounding white space. It requires TLS. */
  public ClientBuilder token(String value) {
    token = value.strip();
    return this;
  }

  /** Sets the timeout of operations that have none of their own. The default is 2 s. */
  public ClientBuilder timeout(Duration value) {
    timeout = Arguments.checkTimeout(value);
    return this;
  }

  /** Sets how long {@link #connect} retries the seeds. The default is 5 s. */
  public ClientBuilder connectTimeout(Duration value) {
    Limits.checkRange("connectTimeout in ms", value.toMillis(), 1, Integer.MAX_VALUE);
    connectTimeout = value;
    return this;
  }

  /** Limits unfinished operations; further ones are refused at once. The default is 65,536. */
  public ClientBuilder maxInFlightRequests(int value) {
    Limits.checkRange("maxInFlightRequests", value, 1, CallTable.MAX_CAPACITY);
    maxInFlightRequests = value;
    return this;
  }

  /** Limits the key and field bytes of unfinished operations. The default is 64 MiB. */
  public ClientBuilder maxInFlightBytes(int value) {
    Limits.checkRange("maxInFlightBytes", value, 1, Integer.MAX_VALUE);
    maxInFlightBytes = value;
    return this;
  }

  /**
   * Runs the client, with connections of its own, on the I/O thread of {@code owner}, which must be
   * closed last.
   */
  public ClientBuilder shareIoThread(LinealClient owner) {
    return ioThread((IoEventLoop) owner.getIoExecutor());
  }

  /** Runs the client on {@code loop}, which it does not shut down. No task of it may block. */
  public ClientBuilder ioThread(IoEventLoop loop) {
    eventLoop = loop;
    return this;
  }

  /**
   * Only for a storage node's front ends: passes requests for the partitions that {@code node}
   * leads to it directly. Futures then also complete on its threads, and writes to one key are not
   * sent one at a time (T4).
   */
  public ClientBuilder localNode(LocalNode node) {
    localNode = node;
    return this;
  }

  /**
   * Connects, and waits for the site's topology.
   *
   * @throws RefusedException if no seed answers within the connect timeout
   */
  public LinealClient connect() {
    return IoThread.awaitResult(this::connectAsync);
  }

  public CompletableFuture<LinealClient> connectAsync() {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds is empty; expected at least one host:port address");
    }
    ClientSettings settings =
        new ClientSettings(
            List.copyOf(seeds),
            timeout,
            connectTimeout,
            maxInFlightRequests,
            maxInFlightBytes,
            eventLoop,
            localNode,
            new ClientSecurity(tls, token));
    return NativeClient.connect(settings);
  }
}
