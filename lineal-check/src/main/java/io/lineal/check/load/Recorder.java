package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.HashCall;
import io.lineal.check.history.History;
import io.lineal.check.history.LostRange;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.client.SessionToken;
import io.lineal.cluster.fault.FaultLog;
import io.lineal.protocol.Key;
import io.lineal.verify.PartitionReport;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Collects the calls of a run, on the clock of its faults. It is thread-safe. */
public final class Recorder {
  private final FaultLog log;
  private final AtomicLong lastId = new AtomicLong();
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  private final Queue<HashCall> hashCalls = new ConcurrentLinkedQueue<>();
  private final Queue<LostRange> lostRanges = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> newestVersions = new ConcurrentHashMap<>();

  private volatile Predicate<String> runsPreviousRelease = _ -> false;
  private volatile IntPredicate hasPreviousRelease = _ -> false;

  public Recorder(FaultLog log) {
    this.log = log;
  }

  /**
   * {@code nodeTest} takes a node's name. {@code siteTest} tells if it holds for a storage node of
   * a site.
   */
  public void setPreviousReleaseTests(Predicate<String> nodeTest, IntPredicate siteTest) {
    runsPreviousRelease = nodeTest;
    hasPreviousRelease = siteTest;
  }

  public long getElapsedNanos() {
    return log.getElapsedNanos();
  }

  public void addLostRange(LostRange range) {
    lostRanges.add(range);
  }

  public List<Call> getCalls() {
    return List.copyOf(calls);
  }

  public History createHistory(Set<Integer> copiedSites, List<PartitionReport> audits) {
    return new History(
        History.FORMAT_VERSION,
        log.getFaults(),
        copiedSites,
        audits,
        List.copyOf(calls),
        List.copyOf(hashCalls),
        List.copyOf(lostRanges));
  }

  long createId() {
    return lastId.incrementAndGet();
  }

  /** Sends {@code request} outside any session. */
  Call sendRequest(Endpoint endpoint, Request request) throws InterruptedException {
    return sendRequest(endpoint, request, new Endpoint.Cookie(0));
  }

  Call sendRequest(Endpoint endpoint, Request request, Endpoint.Cookie cookie)
      throws InterruptedException {
    Call call = sendUnrecorded(endpoint, request, cookie);
    addCall(call);
    return call;
  }

  Call sendUnrecorded(Endpoint endpoint, Request request, Endpoint.Cookie cookie)
      throws InterruptedException {
    long id = createId();
    Request recorded = applyToken(endpoint, request, cookie.parseToken());
    long startNanos = getElapsedNanos();
    Response response = endpoint.sendRequest(id, request, cookie);
    return new Call(
        id,
        cookie.sessionId,
        endpoint.getTarget().protocol(),
        endpoint.getTarget().site(),
        endpoint.getTarget().node(),
        recorded,
        startNanos,
        getElapsedNanos(),
        labelKnownFault(endpoint, request, response));
  }

  void sendPipeline(BatchEndpoint endpoint, List<Request> requests) {
    long firstId = lastId.getAndAdd(requests.size()) + 1;
    long startNanos = getElapsedNanos();
    addBatch(firstId, 0, endpoint, requests, startNanos, endpoint.sendPipeline(firstId, requests));
  }

  /** Records one call for each key. */
  void sendMultiRead(
      BatchEndpoint.MultiReader endpoint,
      List<String> keys,
      Request.Level level,
      Endpoint.Cookie cookie)
      throws InterruptedException {
    SessionToken token = cookie.parseToken();
    List<Request> reads =
        keys.stream()
            .map(key -> applyToken(endpoint, Request.createRead(key, level, 0), token))
            .toList();
    long firstId = lastId.getAndAdd(keys.size()) + 1;
    long startNanos = getElapsedNanos();
    addBatch(
        firstId,
        cookie.sessionId,
        endpoint,
        reads,
        startNanos,
        endpoint.sendMultiRead(keys, level, cookie));
  }

  List<HashCall> getHashCalls() {
    return List.copyOf(hashCalls);
  }

  void addHashCall(HashCall call) {
    hashCalls.add(call);
  }

  void addCall(Call call) {
    calls.add(call);
    newestVersions.merge(call.getKey(), Math.max(0, call.getVersion()), Math::max);
  }

  /** Returns the highest version of {@code key} that any call has returned. */
  long getNewestVersion(String key) {
    return newestVersions.getOrDefault(key, 0L);
  }

  Set<String> getKeys() {
    return newestVersions.keySet();
  }

  private void addBatch(
      long firstId,
      long sessionId,
      Endpoint endpoint,
      List<Request> requests,
      long startNanos,
      List<Response> responses) {
    long endNanos = getElapsedNanos();
    for (int index = 0; index < responses.size(); index++) {
      addCall(
          new Call(
              firstId + index,
              sessionId,
              endpoint.getTarget().protocol(),
              endpoint.getTarget().site(),
              endpoint.getTarget().node(),
              requests.get(index),
              startNanos,
              endNanos,
              responses.get(index),
              firstId));
    }
  }

  /**
   * The HTTP port of 0.2.1 reads a key that the token lists at MONOTONIC, unless a level is named.
   */
  private Request applyToken(Endpoint endpoint, Request request, SessionToken token) {
    long listedVersion = token.getVersion(Key.of(request.key()));
    Request applied = request.withListedVersion(listedVersion);
    boolean isLowered =
        listedVersion > 0
            && request.level() == Request.Level.DEFAULT
            && endpoint.getTarget().protocol() == Call.Protocol.HTTP
            && runsPreviousRelease.test(endpoint.getTarget().node());
    return isLowered
        ? Request.createRead(request.key(), Request.Level.MONOTONIC, applied.minVersion())
        : applied;
  }

  /** Bug 350 needs a condition on presence, because a failed one on the version is definite. */
  private Response labelKnownFault(Endpoint endpoint, Request request, Response response) {
    return response.outcome() == Response.Outcome.UNKNOWN
            && (request.condition() == Request.IF_ABSENT
                || request.condition() == Request.IF_PRESENT)
            && hasPreviousRelease.test(endpoint.getTarget().site())
        ? Response.createFailure(Response.Outcome.UNKNOWN, Response.PREVIOUS_RELEASE_UNKNOWN)
        : response;
  }
}
