package io.lineal.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.ReadOptions;
import io.lineal.client.VersionedRecord;
import io.lineal.client.Write;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MultiReadFrame;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.protocol.wire.PongFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ReplyFrame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.Topology;
import io.lineal.protocol.wire.TopologyRequestFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import io.lineal.protocol.wire.WriteFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One storage node's answers to valid, invalid and malformed input. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NativePortTest {
  private static final Key KEY = Key.of("user:1");
  private static final byte[] FIELDS =
      new FieldsBuilder().set(encodeText("name"), encodeText("Ada")).build();

  private TestCluster cluster;
  private StorageNodeConfig node;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(TestConfigs.create(directory, 1, 1, 2));
    node = cluster.getNode(0);
    cluster.startAll();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void everyShardServesEveryKey() throws IOException {
    Key key = Key.of("any shard");
    for (int shard = 0; shard < 3; shard++) {
      try (WireClient client = WireClient.connect(node, shard)) {
        assertThat(client.call(createWrite(client, key, FIELDS)).status()).isEqualTo(Status.OK);
        VersionedRecord record =
            new VersionedRecord(key, client.call(createRead(client, 1, key, null)).record());
        assertThat(record.getVersion()).isEqualTo(shard + 1);
        assertThat(record.getString("name")).isEqualTo("Ada");
      }
    }
  }

  @Test
  void framesMayFollowTheHelloAndArriveInPieces() throws IOException {
    byte[] stream =
        WireClient.encodeFrames(
            HelloFrame.forClient(1), new PingFrame(7), new TopologyRequestFrame());
    for (int split = 0; split < stream.length; split++) {
      try (WireClient client = new WireClient(node)) {
        client.sendBytes(Arrays.copyOf(stream, split));
        client.sendBytes(Arrays.copyOfRange(stream, split, stream.length));
        client.receive(WelcomeFrame.class);
        assertThat(client.receive(PongFrame.class).token()).isEqualTo(7);
        assertThat(client.receive(Topology.class).getPartitionCount()).isEqualTo(2);
      }
    }
  }

  @Test
  void readReturnsOnlyTheNamedFields() throws IOException {
    Key key = Key.of("selection");
    cluster.getClient(0).write(key, Write.replace(Map.of("a", "1", "b", "2", "c", "3", "d", "4")));
    try (WireClient client = WireClient.connect(node, 0)) {
      List<byte[]> names =
          Stream.of("d", "absent", "b", "b").map(NativePortTest::encodeText).toList();
      ReplyFrame reply = client.call(createRead(client, 1, key, names));
      assertThat(new VersionedRecord(key, reply.record()).toMap())
          .isEqualTo(Map.of("b", "2", "d", "4"));
    }
  }

  @Test
  void invalidRequestNamesTheCauseAndKeepsTheConnection() throws IOException {
    try (WireClient client = WireClient.connect(node, 0)) {
      long deadline = client.getDeadlineNanos();
      Map<String, Frame> requestsByCause =
          Map.of(
              "malformed fields", createWrite(client, KEY, new byte[3]),
              "condition is -8",
                  new WriteFrame(
                      new WriteRequest(1, KEY, deadline, 1, Operation.UPDATE, FIELDS, -8, 1, -1)),
              "siteCount is 2",
                  new WriteFrame(
                      new WriteRequest(1, KEY, deadline, 1, Operation.UPDATE, FIELDS, -1, 2, -1)),
              "masterSite is 1",
                  new WriteFrame(
                      new WriteRequest(1, KEY, deadline, 1, Operation.UPDATE, FIELDS, -1, 1, 1)),
              "masterSite is -1",
                  new WriteFrame(
                      new WriteRequest(
                          1, KEY, deadline, 1, Operation.MOVE, Bytes.EMPTY, -1, 1, -1)),
              "length of the fields",
                  new WriteFrame(
                      new WriteRequest(1, KEY, deadline, 1, Operation.DELETE, FIELDS, -1, 1, -1)),
              "minVersion is -1",
                  new ReadFrame(new ReadRequest(1, KEY, deadline, ReadLevel.ANY, -1), null),
              "slot is 16384", new ScanFrame(1, ScanPosition.atSlot(Slots.COUNT), 100));
      for (Map.Entry<String, Frame> entry : requestsByCause.entrySet()) {
        ReplyFrame reply = client.call(entry.getValue());
        assertThat(reply.status()).isEqualTo(Status.INVALID);
        assertThat(new String(reply.record(), UTF_8)).contains(entry.getKey());
      }
    }
    assertThat(cluster.getClient(0).get(KEY, ReadOptions.LATEST).getVersion()).isZero();
  }

  @Test
  void oversizedWriteIsRefusedBeforeItsBodyArrives() throws IOException {
    try (WireClient client = WireClient.connect(node, 0)) {
      byte[] frame = WireClient.encodeFrames(createWrite(client, KEY, new byte[8 << 20]));
      client.sendBytes(Arrays.copyOf(frame, 100));
      assertThat(client.receive(ReplyFrame.class).status()).isEqualTo(Status.TOO_LARGE);
      client.sendBytes(Arrays.copyOfRange(frame, 100, frame.length));
      assertThat(client.call(createRead(client, 2, KEY, null)).status()).isEqualTo(Status.OK);
    }
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() throws IOException {
    Map<String, byte[]> framesByCause =
        Map.of(
            "frame type is 200", new byte[] {1, 0, 0, 0, (byte) 200},
            "frame length is 0", new byte[5],
            "frame length is 4294967295", new byte[] {-1, -1, -1, -1, 7},
            "READ frame is truncated", new byte[] {2, 0, 0, 0, 7, 0},
            "a client may not send PEER", WireClient.encodeFrames(new PeerFrame(0, Bytes.EMPTY)));
    try (WireClient bystander = WireClient.connect(node, 0)) {
      for (Map.Entry<String, byte[]> entry : framesByCause.entrySet()) {
        try (WireClient client = WireClient.connect(node, 0)) {
          client.sendBytes(entry.getValue());
          assertThat(client.receiveFinalError()).contains(entry.getKey());
        }
      }
      assertThat(bystander.call(createRead(bystander, 1, KEY, null)).status()).isEqualTo(Status.OK);
    }
  }

  @Test
  void handshakeRefusesOtherProtocolsAndClusters() throws IOException {
    Map<String, byte[]> openingsByCause =
        Map.of(
            "expects the Lineal native protocol",
            encodeText("GET / HTTP/1.1\r\n\r\n"),
            "expected HELLO",
            WireClient.encodeFrames(new PingFrame(1)),
            "another cluster of the same name",
            WireClient.encodeFrames(HelloFrame.forClient(1, 1, "")),
            "another cluster",
            WireClient.encodeFrames(new HelloFrame(0, 1, "name other")));
    for (Map.Entry<String, byte[]> entry : openingsByCause.entrySet()) {
      try (WireClient client = new WireClient(node)) {
        client.sendBytes(entry.getValue());
        assertThat(client.receiveFinalError()).contains(entry.getKey());
      }
    }
  }

  @Test
  void multiReadAnswersEachReadByItself() throws IOException {
    Key key = Key.of("multi-read");
    cluster.getClient(0).write(key, Write.replace(Map.of("a", "1", "b", "2")));
    try (WireClient client = WireClient.connect(node, 0)) {
      client.send(
          new MultiReadFrame(
              List.of(
                  new ReadFrame(
                      new ReadRequest(1, key, client.getDeadlineNanos(), ReadLevel.ANY, -1),
                      List.of(encodeText("b"))),
                  createRead(client, 2, key, null))));
      assertThat(client.receive(ReplyFrame.class).status()).isEqualTo(Status.INVALID);
      assertThat(new VersionedRecord(key, client.receive(ReplyFrame.class).record()).toMap())
          .isEqualTo(Map.of("b", "2"));
      assertThat(client.call(createRead(client, 3, KEY, null)).requestId()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowReaderIsPausedAndLosesNoReply(boolean isMultiRead) throws IOException {
    Key key = Key.of("large");
    int readCount = 1000;
    cluster.getClient(0).write(key, Write.replace(Map.of("value", "x".repeat(500_000))));
    int shard =
        Placement.createInitial(cluster.getConfig())
            .getShard(node, Slots.getPartition(key.getSlot(), 2), 2);
    try (WireClient client = WireClient.connect(node, shard)) {
      long requestsBefore = cluster.getCounter(0, "requests");
      ReadFrame[] reads =
          IntStream.range(0, readCount)
              .mapToObj(
                  id ->
                      new ReadFrame(
                          new ReadRequest(id, key, client.getDeadlineNanos(), ReadLevel.ANY, 0),
                          null))
              .toArray(ReadFrame[]::new);
      client.send(isMultiRead ? new Frame[] {new MultiReadFrame(List.of(reads))} : reads);
      await()
          .during(Duration.ofMillis(500))
          .until(() -> cluster.getCounter(0, "requests") - requestsBefore < readCount / 10);
      for (int id = 0; id < readCount; id++) {
        ReplyFrame reply = client.receive(ReplyFrame.class);
        assertThat(reply.requestId()).isEqualTo(id);
        assertThat(reply.status()).isEqualTo(Status.OK);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void incrementIsAcknowledgedBehindRefusedReads(int shard) throws IOException {
    Key key = Key.of("counter");
    int readCount = 4000;
    cluster.getClient(0).write(key, Write.replace(Map.of("value", "x".repeat(16_000))));
    try (WireClient client = WireClient.connect(node, shard)) {
      long deadline = client.getDeadlineNanos();
      Stream<Frame> reads =
          IntStream.range(0, readCount)
              .mapToObj(
                  id ->
                      new ReadFrame(new ReadRequest(id, key, deadline, ReadLevel.LATEST, 0), null));
      Frame increment =
          new WriteFrame(Write.increment("count", 1).toRequest(readCount, key, deadline, shard));
      client.send(Stream.concat(reads, Stream.of(increment)).toArray(Frame[]::new));
      // The replies that one commit releases exceed the connection's limit before any is sent.

      Status[] statuses = new Status[readCount + 1];
      for (int index = 0; index <= readCount; index++) {
        ReplyFrame reply = client.receive(ReplyFrame.class);
        statuses[(int) reply.requestId()] = reply.status();
      }
      assertThat(statuses[readCount]).isEqualTo(Status.OK);
    }
  }

  @Test
  void statusDescribesTheProcessAndEachReplica() throws IOException {
    JsonNode status = cluster.getStatus(0);
    assertThat(status.get("pid").asLong()).isEqualTo(ProcessHandle.current().pid());
    assertThat(status.get("cpu_seconds").asDouble()).isPositive();
    assertThat(cluster.listPartitions(0, "leader")).containsExactly(0, 1);
    assertThat(status.at("/replicas/0/store/record_count").isNumber()).isTrue();
  }

  private static WriteFrame createWrite(WireClient client, Key key, byte[] fields) {
    return new WriteFrame(
        new WriteRequest(
            1,
            key,
            client.getDeadlineNanos(),
            DeadlineClock.SYSTEM.getNanos(),
            Operation.REPLACE,
            fields,
            WriteRequest.UNCONDITIONAL,
            1,
            WriteRequest.AUTOMATIC_MASTER));
  }

  private static ReadFrame createRead(
      WireClient client, long requestId, Key key, @Nullable List<byte[]> fieldNames) {
    return new ReadFrame(
        new ReadRequest(requestId, key, client.getDeadlineNanos(), ReadLevel.MONOTONIC, 0),
        fieldNames);
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}
