package io.lineal.ycsb;

import static java.util.Objects.requireNonNull;

import io.lineal.client.ClientBuilder;
import io.lineal.client.LinealClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** One client for all YCSB threads, as in a service. The last user closes it. Thread-safe. */
final class SharedClient {
  private @Nullable LinealClient client;
  private int userCount;

  synchronized LinealClient acquireClient(Properties properties) throws IOException {
    if (client == null) {
      client = createBuilder(properties).connect();
    }
    userCount++;
    return client;
  }

  synchronized void releaseClient() {
    if (--userCount == 0) {
      requireNonNull(client).close();
      client = null;
    }
  }

  private static ClientBuilder createBuilder(Properties properties) throws IOException {
    String seeds = properties.getProperty("lineal.seeds");
    if (seeds == null) {
      throw new IllegalArgumentException(
          "lineal.seeds is not set; expected host:port native addresses, separated by commas");
    }
    ClientBuilder builder = LinealClient.builder().seeds(List.of(seeds.strip().split("\\s*,\\s*")));
    String timeoutMillis = properties.getProperty("lineal.timeout");
    if (timeoutMillis != null) {
      builder.timeout(Duration.ofMillis(Long.parseLong(timeoutMillis.strip())));
    }
    String caFile = properties.getProperty("lineal.cafile");
    if (caFile != null) {
      builder.tls(Path.of(caFile));
    }
    String tokenFile = properties.getProperty("lineal.tokenfile");
    return tokenFile == null ? builder : builder.token(Files.readString(Path.of(tokenFile)));
  }
}
