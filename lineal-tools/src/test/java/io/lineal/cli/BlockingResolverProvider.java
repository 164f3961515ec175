package io.lineal.cli;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Resolves every name to 127.0.0.1. Once the file named by {@link #FILE_PROPERTY} exists, a lookup
 * appends its thread's name to that file, and never returns.
 */
public final class BlockingResolverProvider extends InetAddressResolverProvider
    implements InetAddressResolver {
  static final String FILE_PROPERTY = "lineal.test.blockedLookups";

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return this;
  }

  @Override
  public String name() {
    return "blocking";
  }

  @Override
  public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) {
    blockIfEnabled("lookup of " + host);
    return Stream.of(InetAddress.ofLiteral("127.0.0.1"));
  }

  @Override
  public String lookupByAddress(byte[] address) {
    blockIfEnabled("reverse lookup");
    return "localhost";
  }

  private static void blockIfEnabled(String description) {
    String file = System.getProperty(FILE_PROPERTY);
    if (file != null && Files.exists(Path.of(file))) {
      try {
        Files.writeString(
            Path.of(file), description + " on " + Thread.currentThread().getName() + "\n", APPEND);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      new Semaphore(0).acquireUninterruptibly();
    }
  }
}
