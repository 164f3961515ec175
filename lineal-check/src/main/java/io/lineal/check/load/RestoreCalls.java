package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.HashCall;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response.Outcome;
import io.lineal.client.VersionedRecord;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The calls that the restore scenario adds to the history. */
public record RestoreCalls(Endpoints endpoints, Recorder recorder) {
  private static final int RECORD_COUNT = 10_000;
  private static final int THREAD_COUNT = 250;
  private static final int MAX_ATTEMPT_COUNT = 30;

  /** Inserts the records that {@link #deleteRecords} deletes, from all sites. */
  public void insertRecords() throws IOException, InterruptedException {
    writeRecords(key -> Request.createReplace(key, List.of("email", "password")));
  }

  public void deleteRecords() throws IOException, InterruptedException {
    writeRecords(Request::createDelete);
  }

  /**
   * Records {@code record} as an {@code ANY} read, so that the check compares its fields with the
   * key's timeline.
   */
  public void addRead(VersionedRecord record) {
    String key = record.getKey().toString();
    if (KeyClass.HASH.containsKey(key) || KeyClass.COUNTER.containsKey(key)) {
      return; // Hash commands report no versions; see addHashReads.
    }
    long nowNanos = recorder.getElapsedNanos();
    recorder.addCall(
        new Call(
            recorder.createId(),
            0,
            Call.Protocol.JAVA,
            0,
            "backup",
            Request.createRead(record.getKey().toString(), Request.Level.ANY, 0),
            nowNanos,
            nowNanos,
            JavaEndpoint.convertRecord(record)));
  }

  /**
   * Records what {@code restored} has for each key of the hash commands as a {@code HGETALL}
   * between the two times, so that the check must find its order among those commands.
   */
  public void addHashReads(
      Map<Key, VersionedRecord> restored, long earliestNanos, long latestNanos) {
    for (String key : recorder.getHashCalls().stream().map(HashCall::getKey).distinct().toList()) {
      VersionedRecord record = restored.get(Key.of(key));
      Map<String, String> fields = record == null ? Map.of() : new TreeMap<>(record.toMap());
      List<String> reply =
          fields.entrySet().stream()
              .flatMap(field -> Stream.of(field.getKey(), field.getValue()))
              .toList();
      recorder.addHashCall(
          new HashCall(
              0,
              List.of("HGETALL", key),
              earliestNanos,
              latestNanos,
              Outcome.OK,
              reply.toString()));
    }
  }

  private void writeRecords(Function<String, Request> createRequest)
      throws IOException, InterruptedException {
    Concurrently.runSteps(
        IntStream.range(0, THREAD_COUNT)
            .<Concurrently.Step>mapToObj(
                thread ->
                    () -> {
                      for (int index = thread; index < RECORD_COUNT; index += THREAD_COUNT) {
                        sendUntilAnswered(
                            index % endpoints.getConfig().sites().size(),
                            createRequest.apply(KeyClass.BACKGROUND.createKey("restore", index)));
                      }
                    })
            .toList());
  }

  private void sendUntilAnswered(int site, Request request)
      throws IOException, InterruptedException {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      if (recorder.sendRequest(endpoints.getJavaEndpoint(site), request).hasVersion()) {
        return;
      }
      Thread.sleep(200);
    }
    throw new IOException(
        String.format(Locale.ROOT, "%s failed %d times", request, MAX_ATTEMPT_COUNT));
  }
}
