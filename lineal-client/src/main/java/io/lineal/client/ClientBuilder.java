package io.lineal.client;

import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Configures and connects a {@link LinealClient}. Only the seeds are required. */
public final class ClientBuilder {
  private final List<InetSocketAddress> seeds = new ArrayList<>();
  private Duration timeout = Limits.DEFAULT_TIMEOUT;
  private Duration connectTimeout = Duration.ofSeconds(5);
  private int maxInFlightRequests = 65_536;
  private int maxInFlightBytes = 64 << 20;

  ClientBuilder() {}

  /** Adds {@code host:port} native addresses of storage nodes. All seeds must be of one site. */
  public ClientBuilder seeds(List<String> addresses) {
    return seedAddresses(addresses.stream().map(ClientBuilder::parseAddress).toList());
  }

  public ClientBuilder seedAddresses(List<InetSocketAddress> addresses) {
    seeds.addAll(addresses);
    return this;
  }

  /** Sets the timeout of operations that have none of their own. The default is 2 s. */
  public ClientBuilder timeout(Duration value) {
    timeout = Timeouts.checkRange(value);
    return this;
  }

  /** Sets how long {@link #connect} retries the seeds. The default is 5 s. */
  public ClientBuilder connectTimeout(Duration value) {
    checkPositive("connectTimeout in ms", value.toMillis());
    connectTimeout = value;
    return this;
  }

  /** Limits unfinished operations; further ones are refused at once. The default is 65,536. */
  public ClientBuilder maxInFlightRequests(int value) {
    checkPositive("maxInFlightRequests", value);
    maxInFlightRequests = value;
    return this;
  }

  /** Limits the key and field bytes of unfinished operations. The default is 64 MiB. */
  public ClientBuilder maxInFlightBytes(int value) {
    checkPositive("maxInFlightBytes", value);
    maxInFlightBytes = value;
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
            List.copyOf(seeds), timeout, connectTimeout, maxInFlightRequests, maxInFlightBytes);
    return CompletableFuture.failedFuture(
        new RefusedException(Status.UNREACHABLE, "no transport for " + settings));
  }

  private static InetSocketAddress parseAddress(String address) {
    URI uri = URI.create("lineal://" + address.strip());
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("address is '" + address + "'; expected host:port");
    }
    return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
  }

  private static void checkPositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " is " + value + "; expected 1 or more");
    }
  }
}
