package io.lineal.check.load;

import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Request.Level;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Multi-reads and pipelines on the hot keys. */
record BatchWorkload(Endpoints endpoints, Recorder recorder, String runId) {
  /** More keys than a session token can list, so that some tokens overflow. */
  private static final int MAX_MULTI_READ_KEY_COUNT = 120;

  /** The requests of a pipeline wait for each other, and must still meet their timeouts. */
  private static final int MAX_PIPELINE_LENGTH = 4;

  private static final List<Protocol> PROTOCOLS = List.of(Protocol.values());

  void sendMultiRead(RandomGenerator random, Endpoint.Cookie cookie) throws InterruptedException {
    List<String> keys =
        random
            .ints(0, Workload.HOT_KEY_COUNT)
            .distinct()
            .limit(random.nextInt(2, MAX_MULTI_READ_KEY_COUNT))
            .mapToObj(index -> KeyClass.HOT.createKey(runId, index))
            .toList();
    Level level = new RequestGenerator(random, endpoints.listSiteIds()).drawLevel();
    recorder.sendMultiRead(endpoints.drawMultiReader(random), keys, level, cookie);
  }

  void sendPipeline(RandomGenerator random) {
    String key = Workload.drawHotKey(runId, random);
    Request read = Request.createRead(key, Level.DEFAULT, 0);
    Request write = Request.createUpdate(key, List.of("password"), List.of());
    List<Request> requests =
        Stream.generate(() -> random.nextInt(3) == 0 ? read : write)
            .limit(random.nextInt(2, MAX_PIPELINE_LENGTH + 1))
            .toList();
    Protocol protocol = PROTOCOLS.get(random.nextInt(PROTOCOLS.size()));
    recorder.sendPipeline(endpoints.drawEndpoint(random, protocol, key), requests);
  }
}
