package io.lineal.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names without blocking the caller. It is thread-safe.
 *
 * <p>Every call looks the name up again. If that is slow or fails, the result is the name's last
 * known addresses: they are only hints, because each connection checks its peer's identity.
 */
public final class HostResolver {
  public static final HostResolver SYSTEM =
      new HostResolver(host -> List.of(InetAddress.getAllByName(host)));

  private static final long REFRESH_TIMEOUT_MILLIS = 50;

  /** A host has at most one lookup in progress, which bounds the thread count. */
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("lineal-lookup", /* daemon= */ true));

  /** A blocking name lookup, whose result is not empty. */
  public interface Lookup {
    List<InetAddress> findAddresses(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final Map<String, List<InetAddress>> lastAddresses = new ConcurrentHashMap<>();
  private final Map<String, InetAddress> verifiedAddresses = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<List<InetAddress>>> pendingLookups =
      new ConcurrentHashMap<>();

  public HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  /**
   * Makes the JVM look names up again after seconds, instead of 30 s. It affects the whole process,
   * so only a node calls it, before its first lookup.
   */
  public static void shortenJvmCache() {
    Security.setProperty("networkaddress.cache.ttl", "2");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /**
   * Returns all addresses of {@code host}, the verified one first, or fails with {@link
   * UnknownHostException} as the cause. Each has {@code host} as its name, so {@link
   * InetAddress#getHostName} makes no reverse lookup.
   */
  public CompletableFuture<List<InetAddress>> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      // The name would lose the scope of a link-local IPv6 address.
      return CompletableFuture.completedFuture(
          List.of(host.contains("%") ? literal : attachName(literal, host)));
    }
    List<InetAddress> known = lastAddresses.get(host);
    CompletableFuture<List<InetAddress>> fresh =
        pendingLookups.computeIfAbsent(host, this::startLookup);
    CompletableFuture<List<InetAddress>> result =
        known == null
            ? fresh
            : fresh
                .exceptionally(failure -> known)
                .completeOnTimeout(known, REFRESH_TIMEOUT_MILLIS, MILLISECONDS);
    return result.thenApply(
        addresses ->
            addresses.stream()
                .sorted(Comparator.comparing(address -> !isVerified(host, address)))
                .toList());
  }

  /** Records that the expected peer has answered at {@code address} of {@code host}. */
  public void markAddressVerified(String host, InetAddress address) {
    verifiedAddresses.put(host, address);
  }

  boolean isVerified(String host, InetAddress address) {
    return address.equals(verifiedAddresses.get(host));
  }

  /** Returns {@code address} with {@code name} as the result of {@link InetAddress#getHostName}. */
  private static InetAddress attachName(InetAddress address, String name) {
    try {
      return InetAddress.getByAddress(name, address.getAddress());
    } catch (UnknownHostException e) {
      throw new AssertionError("the length of " + address + " is valid", e);
    }
  }

  private CompletableFuture<List<InetAddress>> startLookup(String host) {
    CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
    LOOKUP_THREADS.execute(
        () -> {
          try {
            result.complete(runLookup(host));
          } catch (UnknownHostException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  private List<InetAddress> runLookup(String host) throws UnknownHostException {
    try {
      List<InetAddress> addresses = lookup.findAddresses(host);
      lastAddresses.put(host, addresses);
      return addresses;
    } finally {
      // compute() waits for the computeIfAbsent() that started this lookup.
      pendingLookups.compute(host, (unusedHost, unusedLookup) -> null);
    }
  }
}
