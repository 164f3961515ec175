package io.lineal.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.ReadOptions;
import io.lineal.core.feed.FeedCursor;
import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.PullFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.WriteFrame;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Requests that are well formed but have extreme values are answered, and stop no replica. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExtremeRequestTest {
  private static final int SITE_COUNT = 2;
  private static final int NODE_COUNT = 2 * SITE_COUNT;
  private static final int PARTITION_COUNT = 2;
  private static final int ROUND_COUNT = 20;
  private static final int REQUESTS_PER_BATCH = 100;
  private static final List<Long> EXTREMES =
      List.of(0L, 1L, 2L, 1L << 48, Long.MAX_VALUE - 1, Long.MAX_VALUE);
  private static final List<byte[]> FIELDS =
      List.of(
          new FieldsBuilder().build(),
          new FieldsBuilder().set(Bytes.EMPTY, Bytes.EMPTY).build(),
          new FieldsBuilder().set(encodeText("a"), encodeText("1")).build(),
          new FieldsBuilder().remove(encodeText("a")).build());

  private final Random random = new Random(1);
  private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(TestConfigs.create(directory, SITE_COUNT, 2, PARTITION_COUNT));
    cluster.startAll();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void httpReadsWithTheShortestTimeout() throws Exception {
    List<Long> requestCounts = getRequestCounts();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int index = 0; index < 40 * NODE_COUNT; index++) {
        URI uri =
            URI.create(
                "http://%s/v1/records/probe:%s?timeout_ms=1&consistency=%s"
                    .formatted(
                        cluster.getNode(index % NODE_COUNT).getHttpAddress(),
                        random.nextInt(8),
                        draw(List.of(ReadLevel.values()))));
        HttpRequest request = HttpRequest.newBuilder(uri).timeout(TestCluster.TIMEOUT).build();
        assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isIn(404, 503);
      }
    }
    assertNoReplicaRestarted(requestCounts);
  }

  @Test
  void nativeRequestsWithExtremeValues() throws IOException {
    long clusterId = cluster.getClient(0).awaitClusterId();
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Long> requestCounts = getRequestCounts();
      List<WireClient> connections = new ArrayList<>();
      for (int node = 0; node < NODE_COUNT; node++) {
        WireClient connection = WireClient.connect(cluster.getNode(node), random.nextInt(2));
        connections.add(connection);
        for (int id = 0; id < REQUESTS_PER_BATCH; id++) {
          connection.send(drawRequest(id, round, connection, clusterId));
        }
      }
      for (WireClient connection : connections) {
        try (connection) {
          for (int id = 0; id < REQUESTS_PER_BATCH; id++) {
            connection.receive(Frame.class);
          }
        }
      }
      assertNoReplicaRestarted(requestCounts);
    }
    long version = cluster.getClient(0).update("afterwards", Map.of("a", "1")).version();
    assertThat(cluster.getClient(1).get("afterwards", ReadOptions.LATEST).getVersion())
        .isEqualTo(version);
  }

  private Frame drawRequest(long id, int round, WireClient connection, long clusterId) {
    Key key =
        Key.of(draw(List.of("a", "b", "{}", "new:" + round, "k".repeat(Limits.MAX_KEY_BYTES))));
    long deadlineNanos =
        connection.getServerNanos()
            + draw(
                List.of(
                    Long.MIN_VALUE,
                    Long.MIN_VALUE + 50_000_000,
                    0L,
                    5_000_000L,
                    300_000_000L,
                    300_000_000L,
                    300_000_000L));
    return switch (random.nextInt(8)) {
      case 0, 1 ->
          new ReadFrame(
              new ReadRequest(
                  id, key, deadlineNanos, draw(List.of(ReadLevel.values())), draw(EXTREMES)),
              random.nextBoolean() ? null : Collections.nCopies(random.nextInt(3), Bytes.EMPTY),
              draw(List.of(ReadFrame.Mode.values())));
      case 2 ->
          new ScanFrame(
              id, drawPosition(), draw(List.of(1, Integer.MAX_VALUE)), random.nextBoolean());
      case 3 -> drawPull(id, clusterId);
      default -> drawWrite(id, key, deadlineNanos);
    };
  }

  /** Write IDs repeat, also across keys and operations. */
  private Frame drawWrite(long id, Key key, long deadlineNanos) {
    Operation operation = draw(List.of(Operation.values()));
    boolean hasFields = operation == Operation.UPDATE || operation == Operation.REPLACE;
    return new WriteFrame(
        new WriteRequest(
            id,
            key,
            deadlineNanos,
            random.nextBoolean()
                ? random.nextLong()
                : draw(List.of(0L, -1L, Long.MIN_VALUE, (long) random.nextInt(50))),
            operation,
            hasFields ? draw(FIELDS) : Bytes.EMPTY,
            random.nextInt(4) == 0 ? draw(EXTREMES) : -1 - random.nextInt(4),
            random.nextInt(SITE_COUNT + 1),
            random.nextInt(SITE_COUNT + 1) - 1));
  }

  private Frame drawPull(long id, long clusterId) {
    FeedCursor.Snapshot snapshot =
        random.nextBoolean() ? null : new FeedCursor.Snapshot(drawVector(), drawPosition());
    byte[] position =
        random.nextInt(4) == 0
            ? Bytes.EMPTY
            : new FeedCursor(clusterId, drawVector(), snapshot).encode();
    return new PullFrame(
        id,
        new PullRequest(
            random.nextInt(PARTITION_COUNT),
            position,
            draw(List.of(PullRequest.Start.values())),
            random.nextBoolean()));
  }

  private SequenceVector drawVector() {
    SequenceVector vector = new SequenceVector(SITE_COUNT);
    IntStream.range(0, SITE_COUNT)
        .forEach(
            site -> vector.set(site, random.nextBoolean() ? random.nextInt(30) : draw(EXTREMES)));
    return vector;
  }

  /** The key is rarely of the slot. */
  private ScanPosition drawPosition() {
    return new ScanPosition(
        draw(
            List.of(
                0, Slots.COUNT / 2 - 1, Slots.COUNT / 2, Slots.COUNT - 1, Key.of("a").getSlot())),
        draw(
            List.of(
                Bytes.EMPTY, encodeText("a"), new byte[] {-1}, new byte[Limits.MAX_KEY_BYTES])));
  }

  /** Returns each replica's request counter, which a restart resets. */
  private List<Long> getRequestCounts() throws IOException {
    List<Long> counts = new ArrayList<>();
    for (int node = 0; node < NODE_COUNT; node++) {
      for (JsonNode replica : cluster.getStatus(node).get("replicas")) {
        assertThat(replica.get("problem").asText()).doesNotContain("stopped");
        counts.add(replica.at("/counters/requests").asLong());
      }
    }
    return counts;
  }

  private void assertNoReplicaRestarted(List<Long> earlierCounts) throws IOException {
    assertThat(getRequestCounts())
        .zipSatisfy(
            earlierCounts, (count, earlier) -> assertThat(count).isGreaterThanOrEqualTo(earlier));
  }

  private <T> T draw(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}
