package io.lineal.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.config.ClusterConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A Prometheus process that scrapes all storage nodes and evaluates the shipped alert rules. */
final class PrometheusServer implements AutoCloseable {
  static final Path RULES_FILE = Path.of("../deploy/prometheus/alerts.yml").toAbsolutePath();

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Pattern LISTENING = Pattern.compile("msg=\"Listening on\".* address=(\\S+)");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Process process;
  private final Path logFile;

  PrometheusServer(ClusterConfig cluster, Path directory) throws IOException {
    List<String> targets =
        cluster.getStorageNodes().stream().map(node -> node.getHttpAddress().toString()).toList();
    Path configFile =
        Files.writeString(
            directory.resolve("prometheus.yml"),
            """
            global: {scrape_interval: 2s, evaluation_interval: 1s}
            rule_files: [%s]
            scrape_configs: [{job_name: lineal, static_configs: [{targets: %s}]}]
            """
                .formatted(
                    JSON.writeValueAsString(RULES_FILE.toString()),
                    JSON.writeValueAsString(targets)));
    logFile = directory.resolve("prometheus.log");
    process =
        new ProcessBuilder(
                Programs.findProgram("prometheus").toString(),
                "--config.file=" + configFile,
                "--storage.tsdb.path=" + directory.resolve("prometheus-data"),
                "--web.listen-address=127.0.0.1:0")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  /** Returns the values of the instant vector {@code expression}. */
  List<Double> queryValues(String expression) throws IOException {
    return fetchData("query?query=" + URLEncoder.encode(expression, UTF_8))
        .path("result")
        .valueStream()
        .map(series -> series.at("/value/1").asDouble())
        .toList();
  }

  List<JsonNode> fetchRules() throws IOException {
    return fetchData("rules").at("/groups/0/rules").valueStream().toList();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private JsonNode fetchData(String path) throws IOException {
    String address = await().atMost(TIMEOUT).until(this::findAddress, Optional::isPresent).get();
    URLConnection connection =
        URI.create("http://" + address + "/api/v1/" + path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout((int) TIMEOUT.toMillis());
    try (InputStream body = connection.getInputStream()) {
      return JSON.readTree(body).path("data");
    }
  }

  /** Prometheus chooses a free port, and names it only in its log. */
  private Optional<String> findAddress() throws IOException {
    String log = Files.readString(logFile);
    if (!process.isAlive()) {
      throw new IllegalStateException("Prometheus has exited:\n" + log);
    }
    return log.contains("Server is ready")
        ? LISTENING.matcher(log).results().map(match -> match.group(1)).findFirst()
        : Optional.empty();
  }
}
