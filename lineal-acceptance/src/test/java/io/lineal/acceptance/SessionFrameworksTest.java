package io.lineal.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.cluster.LocalCluster;
import io.lineal.config.StorageNodeConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs unmodified session stores at two sites, on the Redis port that forwards every key. */
final class SessionFrameworksTest {
  private static final List<String> FRAMEWORKS = List.of("connect-redis", "keyv", "flask-session");
  private static final Duration SHORT_LIFETIME = Duration.ofSeconds(3);

  /** Session IDs are random, so this many make it near certain that the victim leads some. */
  private static final int SESSION_COUNT = 12;

  /** The HTTP ports of one framework's servers, at the first and the second site. */
  private record Service(String framework, int port, int remotePort) {}

  private record Session(Service service, String user, String cookie) {}

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(TestClusters.createTwoSiteOptions(/* partitionCount= */ 2));

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final List<Process> processes = new ArrayList<>();
  private final List<Service> services = new ArrayList<>();

  SessionFrameworksTest() throws IOException {}

  @AfterEach
  void stopServers() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  @Timeout(300)
  void sessionsSurviveAFailoverAndExpireAtEverySite() throws Exception {
    StorageNodeConfig victim = cluster.getConfig().getReplicas(0, 0).getFirst();
    for (String framework : FRAMEWORKS) {
      services.add(new Service(framework, startServer(framework, 0), startServer(framework, 1)));
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.findLeader(0, 0).equals(Optional.of(victim.name())));
    List<Session> lasting = createSessions(Duration.ofHours(1));
    List<Session> expiring = createSessions(SHORT_LIFETIME);

    cluster.killNode(victim.name());
    lasting.addAll(createSessions(Duration.ofHours(1)));
    // Polling would not do, because connect-redis extends a session whenever it is used.
    Thread.sleep(SHORT_LIFETIME.plusSeconds(1));

    for (Session session : expiring) {
      assertUserAtBothSites(session, "none");
    }
    for (Session session : lasting) {
      assertUserAtBothSites(session, session.user());
      assertThat(sendRequest(session.service().remotePort(), "/logout", session.cookie()).body())
          .isEqualTo("ok");
      assertUserAtBothSites(session, "none");
    }
  }

  private List<Session> createSessions(Duration lifetime) throws IOException, InterruptedException {
    List<Session> sessions = new ArrayList<>();
    for (int index = 0; index < SESSION_COUNT; index++) {
      for (Service service : services) {
        String user = "user" + index;
        HttpResponse<String> response =
            sendRequest(service.port(), "/login/" + user + "/" + lifetime.toSeconds(), "");
        String cookie = response.headers().firstValue("Set-Cookie").orElseThrow();
        sessions.add(new Session(service, user, cookie.replaceFirst(";.*", "")));
      }
    }
    return sessions;
  }

  private void assertUserAtBothSites(Session session, String expected)
      throws IOException, InterruptedException {
    for (int port : List.of(session.service().port(), session.service().remotePort())) {
      assertThat(sendRequest(port, "/user", session.cookie()).body())
          .as(session.service().framework())
          .isEqualTo(expected);
    }
  }

  private HttpResponse<String> sendRequest(int port, String path, String cookie)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("Cookie", cookie)
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response;
  }

  /** Connects a server to the node that does not lead partition 0, and returns its HTTP port. */
  private int startServer(String framework, int site) throws IOException {
    String redisPort =
        Integer.toString(cluster.getConfig().getReplicas(site, 0).getLast().standaloneRespPort());
    List<String> command =
        framework.equals("flask-session")
            ? List.of("python3", "src/test/python/session_server.py", redisPort)
            : List.of("node", "src/test/js/session-server.cjs", framework, redisPort);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    processes.add(process);
    String line = process.inputReader(UTF_8).readLine();
    assertThat(line).as("the port of " + framework).isNotNull();
    return Integer.parseInt(line);
  }
}
