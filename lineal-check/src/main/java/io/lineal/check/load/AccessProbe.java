package io.lineal.check.load;

import io.lineal.admin.Polling;
import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.Request;
import io.lineal.check.verify.AccessCheck;
import io.lineal.config.ClusterConfig;
import io.lineal.config.ConsistencyRules;
import io.lineal.config.StorageNodeConfig;
import io.lineal.security.Identity;
import io.lineal.security.Quota;
import io.lineal.security.Right;
import io.lineal.security.SecurityAdmin;
import io.lineal.security.Tokens;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * P21: sends reads and writes of hot keys as an identity that may only read, and not the password.
 * They stay out of the history, so a denied write that is applied also breaks P4 and P9.
 */
public final class AccessProbe implements AutoCloseable {
  private static final Duration RELOAD_TIMEOUT = Duration.ofMinutes(1);
  private static final int CALLS_PER_SECOND = 30;

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final String runId;
  private final AccessCheck check;
  private final TaskScheduler scheduler;

  /** Adds the identity to the cluster of {@code config}, and starts the calls. */
  public AccessProbe(
      ClusterConfig config, Recorder recorder, String runId, long seed, AccessCheck check)
      throws IOException {
    this.recorder = recorder;
    this.runId = runId;
    this.check = check;
    Connector connector = Connector.forCluster(config).withToken(addReader(config));
    waitUntilAccepted(config, connector);
    endpoints = new Endpoints(config, connector, seed);
    scheduler = new TaskScheduler(seed);
    scheduler.scheduleLowPriorityTask(CALLS_PER_SECOND, CALLS_PER_SECOND, this::sendCall);
  }

  @Override
  public void close() throws IOException {
    Optional<Exception> failure = scheduler.stopTasks();
    endpoints.close();
    if (failure.isPresent()) {
      throw new IOException("a restricted call failed unexpectedly: " + failure.get());
    }
  }

  private void sendCall(RandomGenerator random) throws InterruptedException {
    String key = Workload.drawHotKey(runId, random);
    Protocol protocol = AccessCheck.PROTOCOLS.get(random.nextInt(AccessCheck.PROTOCOLS.size()));
    Endpoint endpoint = endpoints.drawEndpoint(random, protocol, key);
    Request request =
        random.nextBoolean()
            ? Request.createRead(
                key, random.nextBoolean() ? Request.Level.ANY : Request.Level.LATEST, 0)
            : Request.createUpdate(key, List.of("email"), List.of());
    try {
      check.addCall(recorder.sendUnrecorded(endpoint, request, new Endpoint.Cookie(0)));
    } catch (AccessDeniedException e) {
      if (request.isRead()) {
        throw e;
      }
      check.addDeniedWrite(protocol);
    }
  }

  private static String addReader(ClusterConfig config) throws IOException {
    String token = Tokens.generateToken();
    try (SecurityAdmin admin = new SecurityAdmin(config)) {
      admin.addIdentity(
          new Identity(
              "reader",
              Set.of(Right.READ),
              /* keyPrefixes= */ List.of(),
              /* allowedFields= */ List.of(),
              List.of(AccessCheck.EXCLUDED_FIELD),
              /* auditsAccess= */ false,
              /* readsLatest= */ false,
              ConsistencyRules.INHERITED,
              Quota.DEFAULT,
              Tokens.computeHash(token),
              /* expiry= */ null));
    }
    return token;
  }

  private static void waitUntilAccepted(ClusterConfig config, Connector connector)
      throws IOException {
    try (HttpClient client = connector.createHttpClient()) {
      for (StorageNodeConfig node : config.getStorageNodes()) {
        HttpRequest request =
            connector
                .createHttpRequest(node.getHttpAddress(), "/v1/status")
                .timeout(HttpEndpoint.REPLY_TIMEOUT)
                .build();
        Polling.Condition isAccepted =
            () ->
                client
                    .sendAsync(request, BodyHandlers.discarding())
                    .handle((reply, failure) -> failure == null && reply.statusCode() == 200)
                    .join();
        if (!Polling.waitUntil(RELOAD_TIMEOUT, isAccepted)) {
          throw new IOException(node.name() + " does not accept a new identity");
        }
      }
    }
  }
}
