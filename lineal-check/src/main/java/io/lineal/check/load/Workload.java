package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Level;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.config.StorageNodeConfig;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The traffic during the faults. Every call is recorded. */
public final class Workload {
  /** More keys than a session token can list, so that some tokens overflow. */
  static final int HOT_KEY_COUNT = 160;

  private static final int HOTTEST_KEY_COUNT = 8;
  private static final int BACKGROUND_KEYS_PER_SITE = 4000;
  private static final int BURSTS_PER_SESSION = 160;
  private static final int BURSTS_PER_MULTI_READ = 50;
  private static final int MAX_CALLS_PER_BURST = 8;
  private static final long INSERT_INTERVAL_NANOS = 200_000_000;

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final String runId;
  private final ClusterConfig config;
  private final TaskScheduler scheduler;
  private final BatchWorkload batches;
  private final HashWorkload hashes;
  private final int backgroundRate;
  private final double scale;

  /**
   * Creates the traffic without starting it.
   *
   * @param backgroundRate background writes per second, over all initial sites
   * @param scale the factor for all other rates, at most 1
   */
  public Workload(
      Endpoints endpoints,
      Recorder recorder,
      String runId,
      HashWorkload hashes,
      long seed,
      int backgroundRate,
      double scale) {
    this.hashes = hashes;
    batches = new BatchWorkload(endpoints, recorder, runId);
    this.endpoints = endpoints;
    this.recorder = recorder;
    this.runId = runId;
    config = endpoints.getConfig();
    scheduler = new TaskScheduler(seed);
    this.backgroundRate = backgroundRate;
    this.scale = scale;
  }

  public void startTasks() {
    scheduler.scheduleTask(20, (int) (40 * scale), this::runSession);
    scheduler.scheduleTask(
        100 * scale,
        (int) (100 * scale),
        random -> sendBurst(random, drawHotKey(runId, random), new Endpoint.Cookie(0)));
    scheduler.scheduleLowPriorityTask(30 * scale, 100, random -> insertRecord(random, ""));
    scheduler.scheduleLowPriorityTask(
        8 * scale, 20, random -> batches.sendMultiRead(random, new Endpoint.Cookie(0)));
    scheduler.scheduleLowPriorityTask(20 * scale, 50, batches::sendPipeline);
    scheduler.scheduleLowPriorityTask(50 * scale, 100, hashes::sendRandomCommand);
    scheduler.scheduleLowPriorityTask(50 * scale, 100, hashes::sendCounterCommand);
    config.sites().forEach(this::startSiteTasks);
  }

  /** Gives a new site the same traffic as each of the others. */
  public void addSite(SiteConfig site) {
    endpoints.addSite(site);
    startSiteTasks(site);
  }

  /**
   * Adds the inserts of each site under its {@link #getTokenPrefix}, and more concurrent inserts.
   */
  public void startPrefixInserts() {
    scheduler.scheduleLowPriorityTask(200 * scale, 400, this::insertToken);
    scheduler.scheduleLowPriorityTask(
        400 * scale, 800, random -> insertRecord(random, "-" + random.nextInt(16)));
  }

  public String getTokenPrefix(int site) {
    return KeyClass.TOKEN.createKey(runId, site + "-");
  }

  private void startSiteTasks(SiteConfig site) {
    for (StorageNodeConfig node : site.storageNodes()) {
      scheduler.scheduleLowPriorityTask(
          60 * scale, (int) (400 * scale), bindToSite(site, random -> readAtNode(random, node)));
    }
    Endpoint endpoint = endpoints.getJavaEndpoint(site.id());
    scheduler.scheduleLowPriorityTask(
        (double) backgroundRate / config.sites().size(),
        1000,
        bindToSite(site, random -> writeBackgroundRecord(random, endpoint)));
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      Request probe =
          Request.createUpdate(
              endpoints.createProbeKey(runId, site.id(), partition), List.of(), List.of());
      scheduler.scheduleTask(
          50 * scale, 1, bindToSite(site, _ -> recorder.sendRequest(endpoint, probe)));
    }
  }

  /** Returns a task that does nothing once {@code site} is removed from the endpoints. */
  private TaskScheduler.Task bindToSite(SiteConfig site, TaskScheduler.Task task) {
    return random -> {
      if (endpoints.listSiteIds().contains(site.id())) {
        task.run(random);
      }
    };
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
    for (int burst = 0; burst < BURSTS_PER_SESSION && !scheduler.isStopped(); burst++) {
      key = random.nextInt(4) == 0 ? key : drawHotKey(runId, random);
      sendBurst(random, key, cookie);
      if (random.nextInt(BURSTS_PER_MULTI_READ) == 0) {
        batches.sendMultiRead(random, cookie);
      }
    }
  }

  /** Consecutive calls from one site, which make the record move there. */
  private void sendBurst(RandomGenerator random, String key, Endpoint.Cookie cookie)
      throws InterruptedException {
    Endpoint endpoint = drawEndpoint(random, key, cookie.sessionId == 0);
    RequestGenerator generator = new RequestGenerator(random, endpoints.listSiteIds());
    for (int remaining = 1 + random.nextInt(MAX_CALLS_PER_BURST);
        remaining > 0 && !scheduler.isStopped();
        remaining--) {
      Request request =
          generator.createRequest(
              endpoint.getTarget().protocol(), key, recorder.getNewestVersion(key));
      Call call =
          cookie.sessionId == 0
              ? recorder.sendRequest(endpoint, request)
              : recorder.sendRequest(endpoint, request, cookie);
      Thread.sleep(call.hasVersion() ? 1 : 20);
    }
  }

  private void insertRecord(RandomGenerator random, String keySuffix) throws InterruptedException {
    String key =
        KeyClass.INSERT.createKey(
            runId, recorder.getElapsedNanos() / INSERT_INTERVAL_NANOS + keySuffix);
    insertAndRead(random, drawEndpoint(random, key, false), key);
  }

  private void insertToken(RandomGenerator random) throws InterruptedException {
    StorageNodeConfig node = endpoints.drawNode(random);
    String key = getTokenPrefix(node.site()) + recorder.createId();
    insertAndRead(random, endpoints.routeKey(drawProtocol(random, true), node, key), key);
  }

  /** Redis can only ask for version 0, which is that of a key that never existed. */
  private void insertAndRead(RandomGenerator random, Endpoint endpoint, String key)
      throws InterruptedException {
    recorder.sendRequest(
        endpoint,
        endpoint.getTarget().protocol() == Protocol.REDIS
            ? Request.createUpdate(key, List.of("email"), List.of()).withCondition(0)
            : Request.createReplace(key, List.of("email")).withCondition(Request.IF_ABSENT));
    recorder.sendRequest(
        endpoint,
        Request.createRead(key, random.nextBoolean() ? Level.LATEST : Level.MONOTONIC, 0));
  }

  /** These reads also reach a frozen leader after its successor has acknowledged writes. */
  private void readAtNode(RandomGenerator random, StorageNodeConfig node)
      throws InterruptedException {
    List<Integer> sites = endpoints.listSiteIds();
    int probeSite = random.nextBoolean() ? node.site() : sites.get(random.nextInt(sites.size()));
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
            runId, endpoint.getTarget().site() + "-" + random.nextInt(BACKGROUND_KEYS_PER_SITE));
    recorder.sendRequest(
        endpoint,
        switch (random.nextInt(10)) {
          case 0 -> Request.createDelete(key);
          case 1 -> Request.createUpdate(key, List.of("password"), List.of());
          case 2 ->
              Request.createUpdate(key, List.of("privacy"), List.of())
                  .withSiteCount(Math.min(2, config.sites().size()));
          default -> Request.createUpdate(key, List.of(FieldValues.LARGE_FIELD), List.of());
        });
  }

  /** Redis connections carry no session token. */
  private Endpoint drawEndpoint(RandomGenerator random, String key, boolean allowsRedis) {
    return endpoints.drawEndpoint(random, drawProtocol(random, allowsRedis), key);
  }

  private static Protocol drawProtocol(RandomGenerator random, boolean allowsRedis) {
    return switch (random.nextInt(allowsRedis ? 5 : 3)) {
      case 0 -> Protocol.JAVA;
      case 1 -> Protocol.RELAYED;
      case 2 -> Protocol.HTTP;
      default -> Protocol.REDIS;
    };
  }

  static String drawHotKey(String runId, RandomGenerator random) {
    return KeyClass.HOT.createKey(
        runId, random.nextInt(random.nextInt(4) == 0 ? HOTTEST_KEY_COUNT : HOT_KEY_COUNT));
  }
}
