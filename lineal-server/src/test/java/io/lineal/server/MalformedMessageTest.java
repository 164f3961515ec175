package io.lineal.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import io.lineal.client.LinealClient;
import io.lineal.config.ClusterConfig;
import io.lineal.core.feed.FeedCursor;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.KeyPrefix;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.message.ClockReading;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.core.spi.FilePosition;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.PullRequest;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.protocol.wire.WelcomeFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.lineal.server.net.NodeIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** N6: a malformed message from another node closes its connection, and stops no replica. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MalformedMessageTest {
  private static final int PEER_NODE = 1;
  private static final int UNUSED_SITE = 9;

  private ClusterConfig config;
  private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    config = TestConfigs.create(directory, 1, 1, 1);
    cluster = new TestCluster(config);
    cluster.startAll();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  static List<Named<byte[]>> createMessages() {
    byte[] repair = MessageCodec.encode(new Message.RepairRequest(Key.of("user")));
    byte[] oversized = repair.clone();
    Bytes.putInt(oversized, 2, Integer.MAX_VALUE);
    Membership membership = Membership.createInitial(0, SiteSet.ofFirst(1));
    return List.of(
        named("empty", Bytes.EMPTY),
        named("unknown version", new byte[] {99, 1}),
        named("unknown type", new byte[] {MessageCodec.FORMAT_VERSION, 99}),
        named("truncated", Arrays.copyOf(repair, repair.length - 1)),
        named("length of 2 GiB", oversized),
        named("vector of 17 sites", encodeCopyRequest(17, 0)),
        named("negative slot", encodeCopyRequest(1, -1)),
        named("site 16", MessageCodec.encode(new Message.Pong(16, 0, new ClockReading(0, 0, 0)))),
        named(
            "truncated log entry", MessageCodec.encode(new Message.Push(1, 1, 0, new byte[] {3}))),
        named(
            "membership of 17 sites",
            MessageCodec.encode(
                new Message.MembershipReply(
                    0,
                    0,
                    false,
                    new SequenceVector(),
                    membership.withMember(16, membership.getMember(0))))));
  }

  @ParameterizedTest
  @MethodSource("createMessages")
  void closesOnlyItsConnection(byte[] message) throws IOException {
    cluster.getClient(0).update("user", Map.of("password", "old"));
    long requestCount = getRequestCount();

    String output;
    try (WireClient peer = connectAsPeer()) {
      peer.send(new PeerFrame(0, message));
      output = peer.receiveRemainingText();
    }

    assertThat(getRequestCount()).as("a restart resets the counter").isEqualTo(requestCount);
    assertThat(output).contains("peer message is invalid");
  }

  @Test
  void messagesThatNameAnUnusedSiteStopNoReplica() throws IOException {
    cluster.getClient(0).update("user", Map.of("password", "old"));
    long requestCount = getRequestCount();
    long epoch = cluster.getStatus(0).at("/replicas/0/epoch").asLong();
    Membership membership = Membership.createInitial(0, SiteSet.ofFirst(UNUSED_SITE + 1));
    List<Message> messages =
        List.of(
            new Message.Pong(UNUSED_SITE, 0, new ClockReading(0, 0, 0)),
            new Message.StreamBatch(UNUSED_SITE, epoch, 0, 1, ChangeRun.EMPTY),
            new Message.MembershipReply(0, UNUSED_SITE, false, new SequenceVector(), membership),
            new Message.EndReply(
                0, UNUSED_SITE, 0, new SequenceVector(UNUSED_SITE + 1), membership),
            new Message.PrefixRequest(KeyPrefix.of("unused:"), UNUSED_SITE, 0));

    try (WireClient peer = connectAsPeer()) {
      for (Message message : messages) {
        peer.send(new PeerFrame(0, MessageCodec.encode(message)));
      }
      // The malformed last message closes the connection once the others have been read.
      peer.send(
          new PeerFrame(0, encodeCopyRequest(UNUSED_SITE + 1, 0)), new PeerFrame(0, Bytes.EMPTY));
      peer.receiveRemainingText();
    }

    cluster.getClient(0).update("user", Map.of("password", "new"));
    cluster.getClient(0).update("unused:1", Map.of("password", "new"));
    assertThat(getRequestCount()).as("a restart resets the counter").isEqualTo(requestCount + 2);
  }

  @Test
  void requestsThatNameAnUnusedSiteStopNoReplica() throws IOException {
    LinealClient client = cluster.getClient(0);
    client.update("user", Map.of("password", "old"));
    long requestCount = getRequestCount();
    SequenceVector cursor = new SequenceVector();
    cursor.set(UNUSED_SITE, 5);
    byte[] position = new FeedCursor(client.awaitClusterId(), cursor, null).encode();

    try (WireClient connection = WireClient.connect(cluster.getNode(0), 0)) {
      WriteRequest move =
          new WriteRequest(
              1,
              Key.of("user"),
              connection.getDeadlineNanos(),
              1,
              Operation.MOVE,
              Bytes.EMPTY,
              WriteRequest.UNCONDITIONAL,
              1,
              UNUSED_SITE);
      assertThat(connection.call(new WriteFrame(move)).status()).isEqualTo(Status.INVALID);
    }
    PullRequest pull =
        new PullRequest(0, position, PullRequest.Start.CURRENT, /* forBackup= */ false);
    client.getAdmin().pullChangesAsync(pull).join();

    assertThat(getRequestCount()).as("a restart resets the counter").isEqualTo(requestCount);
  }

  private WireClient connectAsPeer() throws IOException {
    WireClient peer = new WireClient(cluster.getNode(0));
    // The cluster ID and the queue ID are unknown; the sites and the target node are 0.
    int nameOffset = 3 * Long.BYTES + 3 * Integer.BYTES;
    byte[] name = config.getSite(0).name().getBytes(UTF_8);
    byte[] greeting = ByteBuffer.allocate(nameOffset + name.length).put(nameOffset, name).array();
    peer.send(
        new HelloFrame(0, PEER_NODE, NodeIdentity.of(config, cluster.getNode(0)).cluster()),
        new PeerFrame(PeerFrame.GREETING, greeting));
    peer.receive(WelcomeFrame.class);
    return peer;
  }

  private long getRequestCount() throws IOException {
    return cluster.getStatus(0).at("/replicas/0/counters/requests").asLong();
  }

  private static byte[] encodeCopyRequest(int siteCount, int slot) {
    SequenceVector vector = new SequenceVector(siteCount);
    return MessageCodec.encode(
        new Message.CopyRequest(
            1,
            1,
            vector,
            vector,
            0,
            0,
            new FilePosition(0, 0),
            ScanPosition.atSlot(slot),
            1,
            4096,
            /* skipsSweeps= */ false));
  }
}
