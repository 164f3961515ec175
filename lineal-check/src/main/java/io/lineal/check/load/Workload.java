package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Level;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The traffic during the faults. Every call is recorded. */
public final class Workload {
  /** More than a session token lists, so that some tokens overflow. */
  static final int HOT_KEY_COUNT = 160;

  private static final int HOTTEST_KEY_COUNT = 8;
  private static final int BACKGROUND_KEYS_PER_SITE = 4000;
  private static final int VISITS_PER_SESSION = 160;
  private static final int VISITS_PER_MULTI_READ = 50;
  private static final int MAX_CALLS_PER_VISIT = 8;
  private static final long INSERT_INTERVAL_NANOS = 200_000_000;

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final String runId;
  private final ClusterConfig config;
  private final TaskScheduler scheduler;
  private final BatchWorkload batches;
  private final HashWorkload hashes;
  private final int siteCount;

  public Workload(
      Endpoints endpoints, Recorder recorder, String runId, HashWorkload hashes, long seed) {
    this.hashes = hashes;
    batches = new BatchWorkload(endpoints, recorder, runId);
    this.endpoints = endpoints;
    this.recorder = recorder;
    this.runId = runId;
    config = endpoints.getConfig();
    scheduler = new TaskScheduler(seed);
    siteCount = config.sites().size();
  }

  /**
   * Starts the traffic.
   *
   * @param backgroundRate background writes per second, over all sites
   * @param scale the factor for all other rates, at most 1
   */
  public void startTasks(int backgroundRate, double scale) {
    scheduler.scheduleTask(20, (int) (40 * scale), this::runSession);
    scheduler.scheduleTask(
        100 * scale,
        (int) (100 * scale),
        random -> visitKey(random, drawHotKey(runId, random), new Endpoint.Cookie(0)));
    scheduler.scheduleLowPriorityTask(30 * scale, 100, this::insertRecord);
    scheduler.scheduleLowPriorityTask(
        8 * scale, 20, random -> batches.sendMultiRead(random, new Endpoint.Cookie(0)));
    scheduler.scheduleLowPriorityTask(20 * scale, 50, batches::sendPipeline);
    scheduler.scheduleLowPriorityTask(50 * scale, 100, hashes::sendRandomCommand);
    scheduler.scheduleLowPriorityTask(50 * scale, 100, hashes::sendCounterCommand);
    for (StorageNodeConfig node : config.getStorageNodes()) {
      scheduler.scheduleLowPriorityTask(
          60 * scale, (int) (400 * scale), random -> readAtNode(random, node));
    }
    for (int site = 0; site < siteCount; site++) {
      Endpoint endpoint = endpoints.getJavaEndpoint(site);
      scheduler.scheduleLowPriorityTask(
          (double) backgroundRate / siteCount,
          1000,
          random -> writeBackgroundRecord(random, endpoint));
      for (int partition = 0; partition < config.partitionCount(); partition++) {
        Request probe =
            Request.createUpdate(
                endpoints.createProbeKey(runId, site, partition), List.of(), List.of());
        scheduler.scheduleTask(50 * scale, 1, _ -> recorder.sendRequest(endpoint, probe));
      }
    }
  }

  public void startProbes(OutageProbes probes) {
    probes.scheduleTasks(scheduler);
  }

  /** Ends the traffic, and returns the first reply that the documentation does not allow. */
  public Optional<Exception> stopTasks() {
    return scheduler.stopTasks();
  }

  /** One user, who returns to a key at another site or through another interface. */
  private void runSession(RandomGenerator random) throws InterruptedException {
    Endpoint.Cookie cookie = new Endpoint.Cookie(recorder.createId());
    String key = drawHotKey(runId, random);
    for (int visit = 0; visit < VISITS_PER_SESSION && !scheduler.isStopped(); visit++) {
      key = random.nextInt(4) == 0 ? key : drawHotKey(runId, random);
      visitKey(random, key, cookie);
      if (random.nextInt(VISITS_PER_MULTI_READ) == 0) {
        batches.sendMultiRead(random, cookie);
      }
    }
  }

  /** Consecutive calls from one site, which make the record move there. */
  private void visitKey(RandomGenerator random, String key, Endpoint.Cookie cookie)
      throws InterruptedException {
    Endpoint endpoint = drawEndpoint(random, key, cookie.sessionId == 0);
    RequestGenerator generator = new RequestGenerator(random, siteCount);
    for (int remaining = 1 + random.nextInt(MAX_CALLS_PER_VISIT);
        remaining > 0 && !scheduler.isStopped();
        remaining--) {
      Request request =
          generator.createRequest(endpoint.getProtocol(), key, recorder.getNewestVersion(key));
      Call call =
          cookie.sessionId == 0
              ? recorder.sendRequest(endpoint, request)
              : recorder.sendRequest(endpoint, request, cookie);
      Thread.sleep(call.hasVersion() ? 1 : 20);
    }
  }

  private void insertRecord(RandomGenerator random) throws InterruptedException {
    String key =
        KeyClass.INSERT.createKey(runId, recorder.getElapsedNanos() / INSERT_INTERVAL_NANOS);
    Endpoint endpoint = drawEndpoint(random, key, false);
    recorder.sendRequest(
        endpoint, Request.createReplace(key, List.of("email")).withCondition(Request.IF_ABSENT));
    recorder.sendRequest(
        endpoint,
        Request.createRead(key, random.nextBoolean() ? Level.LATEST : Level.MONOTONIC, 0));
  }

  /** These reads also reach a frozen leader after its successor has acknowledged writes. */
  private void readAtNode(RandomGenerator random, StorageNodeConfig node)
      throws InterruptedException {
    int probeSite = random.nextBoolean() ? node.site() : random.nextInt(siteCount);
    String key =
        random.nextBoolean()
            ? drawHotKey(runId, random)
            : endpoints.createProbeKey(runId, probeSite, random.nextInt(config.partitionCount()));
    if (random.nextBoolean()) {
      Endpoint endpoint =
          endpoints.getEndpoint(random.nextBoolean() ? Protocol.HTTP : Protocol.REDIS, node);
      recorder.sendRequest(
          endpoint,
          Request.createRead(key, random.nextBoolean() ? Level.LATEST : Level.MONOTONIC, 0));
    } else if (endpoints
        .getClient(node.site())
        .getAdmin()
        .getReplicas(endpoints.computePartition(key))
        .contains(node.id())) {
      recorder.sendRequest(
          endpoints.getReplicaEndpoint(node), Request.createRead(key, Level.REPLICA, 0));
    }
  }

  private void writeBackgroundRecord(RandomGenerator random, Endpoint endpoint)
      throws InterruptedException {
    String key =
        KeyClass.BACKGROUND.createKey(
            runId, endpoint.getSite() + "-" + random.nextInt(BACKGROUND_KEYS_PER_SITE));
    recorder.sendRequest(
        endpoint,
        switch (random.nextInt(10)) {
          case 0 -> Request.createDelete(key);
          case 1 -> Request.createUpdate(key, List.of("password"), List.of());
          case 2 ->
              Request.createUpdate(key, List.of("privacy"), List.of())
                  .withSiteCount(Math.min(2, siteCount));
          default -> Request.createUpdate(key, List.of(FieldValues.LARGE_FIELD), List.of());
        });
  }

  /** Redis connections carry no session token. */
  private Endpoint drawEndpoint(RandomGenerator random, String key, boolean allowsRedis) {
    Protocol protocol =
        switch (random.nextInt(allowsRedis ? 5 : 3)) {
          case 0 -> Protocol.JAVA;
          case 1 -> Protocol.RELAYED;
          case 2 -> Protocol.HTTP;
          default -> Protocol.REDIS;
        };
    return endpoints.drawEndpoint(random, protocol, key);
  }

  static String drawHotKey(String runId, RandomGenerator random) {
    return KeyClass.HOT.createKey(
        runId, random.nextInt(random.nextInt(4) == 0 ? HOTTEST_KEY_COUNT : HOT_KEY_COUNT));
  }
}
