package io.lineal.check.load;

import io.lineal.check.history.Call.Protocol;
import io.lineal.check.history.HashCall;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Response;
import io.lineal.check.history.Response.Outcome;
import io.lineal.cluster.fault.Concurrently;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Hash commands from all sites (P24, P25). They share one key at a time, which changes often. */
public final class HashWorkload {
  /** The time to check one key's history is exponential in its number of commands. */
  private static final int COMMANDS_PER_KEY = 12;

  private static final int MAX_FINAL_READ_ATTEMPTS = 20;
  private static final int FINAL_READER_COUNT = 32;
  private static final List<String> FIELDS = List.of("password", "privacy");
  private static final String COUNTER_FIELD = "logins";

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final String runId;
  private final AtomicInteger commandCount = new AtomicInteger();
  private final AtomicInteger counterCommandCount = new AtomicInteger();

  public HashWorkload(Endpoints endpoints, Recorder recorder, String runId) {
    this.endpoints = endpoints;
    this.recorder = recorder;
    this.runId = runId;
  }

  /** Reads every key once more, which shows whether its last writes have survived. */
  public void readKeys() throws IOException, InterruptedException {
    readKeys(KeyClass.HASH, commandCount.get());
    readKeys(KeyClass.COUNTER, counterCommandCount.get());
  }

  private void readKeys(KeyClass keyClass, int sentCount) throws IOException, InterruptedException {
    AtomicInteger nextIndex = new AtomicInteger();
    int keyCount = Math.ceilDiv(sentCount, COMMANDS_PER_KEY);
    Concurrently.Step reader =
        () -> {
          for (int index = nextIndex.getAndIncrement();
              index < keyCount;
              index = nextIndex.getAndIncrement()) {
            readKey(keyClass, index);
          }
        };
    Concurrently.runSteps(Collections.nCopies(FINAL_READER_COUNT, reader));
  }

  void sendRandomCommand(RandomGenerator random) throws InterruptedException {
    int index = commandCount.getAndIncrement();
    String key = KeyClass.HASH.createKey(runId, index / COMMANDS_PER_KEY);
    sendCommand(
        endpoints.drawEndpoint(random, Protocol.REDIS, key),
        drawCommand(random, key, "value-" + index));
  }

  /**
   * Each amount is another power of four, so a sum shows which increments it has, and how often.
   */
  void sendCounterCommand(RandomGenerator random) throws InterruptedException {
    int index = counterCommandCount.getAndIncrement();
    String key = KeyClass.COUNTER.createKey(runId, index / COMMANDS_PER_KEY);
    long amount = 1L << (2 * (index % COMMANDS_PER_KEY));
    Protocol[] protocols = Protocol.values();
    sendCommand(
        endpoints.drawEndpoint(random, protocols[random.nextInt(protocols.length)], key),
        random.nextInt(3) == 0
            ? List.of("HSETNX", key, FIELDS.getFirst(), "value-" + index)
            : List.of("HINCRBY", key, COUNTER_FIELD, Long.toString(amount)));
  }

  private void readKey(KeyClass keyClass, int index) throws IOException, InterruptedException {
    RandomGenerator random = new SplittableRandom(index);
    List<String> read = List.of("HGETALL", keyClass.createKey(runId, index));
    for (int attempt = 1; ; attempt++) {
      HashCall call =
          sendCommand(endpoints.drawEndpoint(random, Protocol.REDIS, read.get(1)), read);
      if (call.outcome() == Outcome.OK) {
        return;
      }
      if (attempt == MAX_FINAL_READ_ATTEMPTS) {
        throw new IOException("a key cannot be read after the faults: " + call);
      }
      Thread.sleep(Duration.ofMillis(200));
    }
  }

  private HashCall sendCommand(BatchEndpoint endpoint, List<String> words)
      throws InterruptedException {
    long startNanos = recorder.getElapsedNanos();
    Object reply = endpoint.sendHashCommand(words);
    long endNanos = recorder.getElapsedNanos();
    HashCall call =
        reply instanceof Response failure
            ? new HashCall(
                endpoint.getTarget().site(),
                words,
                startNanos,
                endNanos,
                failure.outcome(),
                failure.detail())
            : new HashCall(
                endpoint.getTarget().site(),
                words,
                startNanos,
                endNanos,
                Outcome.OK,
                reply.toString());
    recorder.addHashCall(call);
    return call;
  }

  private static List<String> drawCommand(RandomGenerator random, String key, String value) {
    String field = FIELDS.get(random.nextInt(FIELDS.size()));
    return switch (random.nextInt(24)) {
      case 0, 1, 2, 3 -> List.of("HSET", key, field, value);
      case 4 -> List.of("HSET", key, FIELDS.get(0), value, FIELDS.get(1), value);
      case 5 -> List.of("HMSET", key, FIELDS.get(0), value, FIELDS.get(1), value);
      case 6 -> List.of("HSETNX", key, field, value);
      case 7, 8, 9 ->
          List.of("HINCRBY", key, COUNTER_FIELD, Integer.toString(random.nextInt(1, 1000)));
      case 10 -> List.of("HDEL", key, field);
      case 11 -> List.of("HDEL", key, FIELDS.get(0), FIELDS.get(1), COUNTER_FIELD);
      case 12 -> List.of("DEL", key);
      case 13, 14 -> List.of("HMGET", key, field, COUNTER_FIELD);
      case 15 -> List.of("HGET", key, field);
      case 16 -> List.of("HEXISTS", key, field);
      case 17 -> List.of(random.nextBoolean() ? "HLEN" : "EXISTS", key);
      case 18 -> List.of(random.nextBoolean() ? "HKEYS" : "HVALS", key);
      default -> List.of("HGETALL", key);
    };
  }
}
