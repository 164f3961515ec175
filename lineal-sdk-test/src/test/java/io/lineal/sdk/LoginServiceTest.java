package io.lineal.sdk;

import static io.lineal.sdk.SharedCluster.listNodes;
import static io.lineal.sdk.Workers.startWorkers;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs examples/login-typescript at two sites. The test repeats no request. */
@Timeout(600)
final class LoginServiceTest {
  private static final int WORKER_COUNT = 24;
  private static final int RACER_COUNT = 3;

  private final List<Process> services = new ArrayList<>();
  private final List<String> urls = new ArrayList<>();
  private final AtomicLong responseCount = new AtomicLong();

  @BeforeEach
  void startServices() throws IOException {
    for (int site = 0; site < 2; site++) {
      ProcessBuilder builder =
          new ProcessBuilder(
                  "node",
                  Packages.getPath("login/dist/server.js").toString(),
                  "0",
                  SharedCluster.getUrl(listNodes(site).getFirst()))
              .redirectError(ProcessBuilder.Redirect.INHERIT);
      builder.environment().put("LINEAL_TOKEN", SharedCluster.readAdminToken());
      builder.environment().put("LINEAL_CA_FILE", SharedCluster.getTrustFile().toString());
      // With cheap hashes a kill meets many writes in flight.
      builder.environment().put("SCRYPT_N", "16");
      services.add(builder.start());
      urls.add(
          services
              .getLast()
              .inputReader(UTF_8)
              .readLine()
              .replace("listening on ", "http://127.0.0.1:"));
    }
  }

  @AfterEach
  void stopServices() {
    services.forEach(Process::destroyForcibly);
  }

  @Test
  void everyRequestHasItsExpectedResultWhileEachStorageNodeIsKilled() throws IOException {
    AtomicBoolean isStopped = new AtomicBoolean();
    Workers<Integer> workers =
        startWorkers(
            WORKER_COUNT,
            worker -> {
              int roundCount = 0;
              while (!isStopped.get()) {
                // Each round takes the names that the previous one has freed.
                runAccountLifecycle("user" + worker, worker + roundCount++);
              }
              return roundCount;
            });

    try {
      for (StorageNodeConfig node : SharedCluster.CLUSTER.getConfig().getStorageNodes()) {
        SharedCluster.killAndRestartNode(
            node,
            () -> {
              workers.checkFailures();
              return responseCount.get();
            },
            WORKER_COUNT * 5);
      }
    } finally {
      isStopped.set(true);
    }

    assertThat(workers.awaitResults()).allMatch(roundCount -> roundCount > 0);
  }

  @Test
  void invalidBodiesAreRefused() {
    assertThat(sendRequest(0, "/signup", Map.of("email", "a", "password", "b"))).isEqualTo(400);
    assertThat(sendRequest(0, "/login", Map.of("email", "a".repeat(600), "password", "b")))
        .isEqualTo(400);
    assertThat(sendRequest(0, "/other", Map.of("email", "a", "password", "b"))).isEqualTo(404);
  }

  private void runAccountLifecycle(String name, int site) {
    String email = name + "@example.com";
    String newEmail = name + "@example.org";
    List<Integer> statuses =
        startWorkers(
                RACER_COUNT,
                racer ->
                    sendRequest(
                        racer,
                        "/signup",
                        Map.of("email", email, "name", name, "password", "racer" + racer)))
            .awaitResults();
    assertThat(statuses).containsExactlyInAnyOrder(200, 409, 409);
    String password = "racer" + statuses.indexOf(200);

    checkStatus(200, site, "/login", email, password);
    checkStatus(409, site, "/signup", newEmail, "other", "name", name);
    checkStatus(200, site, "/email", email, password, "new_email", newEmail);
    checkStatus(401, site + 1, "/login", email, password);
    checkStatus(409, site + 1, "/signup", newEmail, "other", "name", name + "-other");
    checkStatus(200, site + 1, "/password", newEmail, password, "new_password", "changed");
    checkStatus(401, site, "/delete", newEmail, password);
    checkStatus(200, site, "/delete", newEmail, "changed");
    checkStatus(401, site + 1, "/login", newEmail, "changed");
  }

  /** {@code member} is empty, or the name and the value of a further member of the body. */
  private void checkStatus(
      int expected, int site, String path, String email, String password, String... member) {
    Map<String, String> body =
        member.length == 0
            ? Map.of("email", email, "password", password)
            : Map.of("email", email, "password", password, member[0], member[1]);
    assertThat(sendRequest(site, path, body)).as("%s %s", path, body).isEqualTo(expected);
  }

  /** Uses a new connection, because the service closes idle ones. */
  private int sendRequest(int site, String path, Map<String, String> body) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection) URI.create(urls.get(site % 2) + path).toURL().openConnection();
      byte[] bytes = JsonText.formatJson(body).getBytes(UTF_8);
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(bytes.length);
      connection.getOutputStream().write(bytes);
      int status = connection.getResponseCode();
      connection.disconnect();
      responseCount.incrementAndGet();
      return status;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
