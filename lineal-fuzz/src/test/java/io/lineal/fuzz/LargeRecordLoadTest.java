package io.lineal.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.config.Address;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Sends many small requests for records of 1 MB to a real node. The records of the requests that
 * each test has in flight are several times the node's heap.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class LargeRecordLoadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int KEY_COUNT = 32;
  private static final int VALUE_BYTES = 1_000_000;
  private static final int CLIENT_COUNT = 8;
  private static final int REQUESTS_PER_CLIENT = 500;

  @AutoClose private final SmallNode node = new SmallNode();
  @AutoClose private final LinealClient client = connectClient();

  LargeRecordLoadTest() throws IOException {}

  @BeforeAll
  void writeLargeRecords() {
    for (int index = 0; index < KEY_COUNT; index++) {
      client.replace(formatKey(index), Map.of("value", "x".repeat(VALUE_BYTES)));
    }
  }

  /** Every record takes a write and a read, which shows that the budgets were released. */
  @AfterEach
  void checkNode() throws IOException {
    assertThat(node.listFailures()).isEmpty();
    assertThat(node.isAlive()).isTrue();
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreException(RefusedException.class)
        .untilAsserted(
            () -> {
              for (int index = 0; index < KEY_COUNT; index++) {
                client.update(formatKey(index), Map.of("small", "probe"));
                assertThat(client.get(formatKey(index), ReadOptions.LATEST).getBytes("value"))
                    .hasSize(VALUE_BYTES);
              }
            });
  }

  @Test
  void smallUpdatesSucceedOrAreRefused() {
    Write update = Write.update(Map.of("small", "value"));

    assertOnlyOverloadRefuses((sender, key) -> sender.createSession().writeAsync(key, update));
  }

  @Test
  void latestReadsSucceedOrAreRefused() {
    assertOnlyOverloadRefuses((sender, key) -> sender.getAsync(key, ReadOptions.LATEST));
  }

  @Test
  void scansSucceedOrAreRefused() {
    assertOnlyOverloadRefuses(
        (sender, key) -> sender.scanAsync(ScanPosition.atSlot(key.getSlot()), 10));
  }

  @Test
  void survivesRedisUpdatesAndReads() throws InterruptedException, ExecutionException {
    sendPipelines(
        node.getConfig().getRespAddress(),
        /* connectionCount= */ 32,
        /* requestCount= */ 128,
        index ->
            index % 8 == 0
                ? Samples.formatRedisArray("HGETALL", formatKey(index / 8))
                : Samples.formatRedisArray("HSET", formatKey(index), "small", "value"));
  }

  @Test
  void survivesHttpMultiReads() throws InterruptedException, ExecutionException {
    String keys =
        IntStream.range(0, 200)
            .mapToObj(index -> '"' + formatKey(index) + '"')
            .collect(Collectors.joining(","));

    sendPipelines(
        node.getConfig().getHttpAddress(),
        /* connectionCount= */ 16,
        /* requestCount= */ 1,
        _ ->
            Samples.formatHttpRequest(
                "POST /v1/multi-get?consistency=latest", "{\"keys\":[" + keys + "]}"));
  }

  private void assertOnlyOverloadRefuses(
      BiFunction<LinealClient, Key, CompletableFuture<?>> request) {
    List<LinealClient> senders =
        IntStream.range(0, CLIENT_COUNT).mapToObj(_ -> connectClient()).toList();
    Set<String> outcomes = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<?>> replies = new ArrayList<>();
    try {
      for (int index = 0; index < REQUESTS_PER_CLIENT; index++) {
        for (LinealClient sender : senders) {
          replies.add(
              request
                  .apply(sender, Key.of(formatKey(index)))
                  .handle(
                      (_, failure) ->
                          outcomes.add(
                              failure == null ? Status.OK.name() : describeFailure(failure))));
        }
      }
      replies.forEach(CompletableFuture::join);
    } finally {
      senders.forEach(LinealClient::close);
    }
    assertThat(outcomes)
        .contains(Status.OK.name())
        .isSubsetOf(Status.OK.name(), Status.OVERLOADED.name());
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RefusedException refusal
        ? refusal.getStatus().name()
        : String.valueOf(cause);
  }

  private static void sendPipelines(
      Address address, int connectionCount, int requestCount, IntFunction<String> request)
      throws InterruptedException, ExecutionException {
    byte[] pipeline =
        IntStream.range(0, requestCount)
            .mapToObj(request)
            .collect(Collectors.joining())
            .getBytes(ISO_8859_1);
    Callable<Long> exchange = () -> countReplyBytes(address, pipeline);
    long replyBytes = 0;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Long> result :
          executor.invokeAll(Collections.nCopies(connectionCount, exchange))) {
        replyBytes += result.get();
      }
    }
    assertThat(replyBytes).isGreaterThan(VALUE_BYTES);
  }

  private static long countReplyBytes(Address address, byte[] pipeline) throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write(pipeline);
      socket.shutdownOutput();
      return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException _) {
      return 0; // A front end closes a connection whose replies exceed its budget.
    }
  }

  private LinealClient connectClient() {
    return LinealClient.builder()
        .seeds(List.of(node.getConfig().getNativeAddress().toString()))
        .connectTimeout(TIMEOUT)
        .timeout(Limits.MAX_TIMEOUT)
        .connect();
  }

  private static String formatKey(int index) {
    return "large" + index % KEY_COUNT;
  }
}
