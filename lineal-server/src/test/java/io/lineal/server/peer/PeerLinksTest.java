package io.lineal.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.spi.Transport;
import io.lineal.net.HostResolver;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.TestConfigs;
import io.lineal.server.net.NativeListener;
import io.lineal.server.net.NodeIdentity;
import io.lineal.server.net.Shard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node 0 sends to node 1 of the same site, over a real socket. */
class PeerLinksTest {
  private final ClusterConfig config = TestConfigs.create(Path.of("unused"), 1, 3, 1);
  private final StorageNodeConfig target = config.getStorageNodes().get(1);
  private final Shard senderShard = new Shard("sender", Duration.ZERO);
  private final Shard receiverShard = new Shard("receiver", Duration.ofMillis(1));
  private final Set<Integer> exitedNodes = ConcurrentHashMap.newKeySet();
  private final List<Integer> receivedNumbers = Collections.synchronizedList(new ArrayList<>());
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final TestNode sender = new TestNode();
  private final TestNode receiver = new TestNode();
  private final List<InetAddress> targetAddresses = new CopyOnWriteArrayList<>();
  private final PeerNetwork senderNetwork = createNetwork(0, sender);
  private final PeerLinks links = new PeerLinks(senderShard, senderNetwork);

  @AfterEach
  void stopShards() {
    senderShard.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    receiverShard.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  @Test
  void messagesSentWhileConnectingArriveInOrder() throws IOException {
    try (NativeListener _ = startListener()) {
      sendNumbers(0, 1000, 100);
      sendNumbers(1000, 1001, Transport.MAX_MESSAGE_BYTES);
      await().until(() -> receivedNumbers.size() == 1001);
    }
    assertThat(receivedNumbers).isSorted().doesNotHaveDuplicates();
    assertThat(exitedNodes).isEmpty();
  }

  @Test
  void messagesBeyondTheSendBufferAreDropped() throws IOException {
    try (NativeListener _ = startListener()) {
      sendNumbers(0, 100, 1 << 20);
      await()
          .until(
              () -> {
                sendNumbers(100, 101, 100);
                return receivedNumbers.contains(100);
              });
    }
    assertThat(List.copyOf(receivedNumbers)).contains(0, 63).doesNotContain(64, 99);
  }

  @Test
  void refusedConnectionReportsTheExitAndItsMessagesAreNotResent() throws IOException {
    sendNumbers(0, 1, 100);
    await().until(() -> exitedNodes.contains(target.id()));
    try (NativeListener _ = startListener()) {
      sendNumbers(1, 2, 100);
      await().until(() -> !receivedNumbers.isEmpty());
    }
    assertThat(receivedNumbers).containsExactly(1);
  }

  @Test
  void silentPeerIsReconnectedButNotReportedAsExited() throws IOException {
    try (ServerSocket frozenNode =
        new ServerSocket(target.nativePort(), 1, InetAddress.getLoopbackAddress())) {
      frozenNode.setSoTimeout(30_000);
      sendNumbers(0, 1, 100);
      try (Socket first = frozenNode.accept()) {
        assertThat(new String(first.getInputStream().readAllBytes(), UTF_8))
            .contains("no progress for 3000 ms");
      }
      sendNumbers(1, 2, 100);
      try (Socket _ = frozenNode.accept()) {
        assertThat(exitedNodes).isEmpty();
      }
    }
  }

  @Test
  void anotherNodeAtTheAddressReceivesNothing() throws IOException {
    assertRefused(createNetwork(2, receiver));
  }

  @Test
  void nodeOfAnotherQueueOfTheSiteReceivesNothing() throws IOException {
    PeerNetwork network = createNetwork(1, receiver);
    network.setQueueId(new UUID(0, 2));
    senderNetwork.setQueueId(new UUID(0, 4));
    assertRefused(network);
  }

  @Test
  void linkEndsWhenBothNodesHaveLearnedOfDifferentClusters() throws IOException {
    try (NativeListener _ = startListener()) {
      sendNumbers(0, 1, 100);
      await().until(() -> receivedNumbers.size() == 1);
      sender.clusterId = 1;
      receiver.clusterId = 2;
      sendUntilRefused();
    }
    assertThat(receivedNumbers).containsExactly(0);
  }

  @Test
  void reachesTheLiveAddressOfANameAndReportsNoExit() throws IOException {
    sender.targetHost = "node.test";
    targetAddresses.addAll(
        List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1")));
    try (NativeListener _ = startListener()) {
      await()
          .until(
              () -> {
                sendNumbers(0, 1, 100);
                return !receivedNumbers.isEmpty();
              });
      assertThat(exitedNodes).isEmpty();
    }
    receiverShard.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    await().until(() -> exitedNodes.contains(target.id()));
  }

  @Test
  void callsUseTheControlLinkOnlyUntilTheirOwnIsEstablished() throws IOException {
    try (NativeListener _ = startListener()) {
      assertThat(fillCallLaneAndTestControlCapacity()).isFalse();

      await().until(this::fillCallLaneAndTestControlCapacity);
    }
    assertThat(connectionCount).hasValue(2);
  }

  private boolean fillCallLaneAndTestControlCapacity() {
    return senderShard
        .submit(
            () -> {
              links.send(target.id(), Transport.Lane.CALL, new PeerFrame(0, new byte[9 << 20]));
              return links.hasCapacity(target.id(), Transport.Lane.CONTROL, 0);
            })
        .syncUninterruptibly()
        .getNow();
  }

  private void assertRefused(PeerNetwork network) throws IOException {
    try (NativeListener _ = startListener(network)) {
      sendUntilRefused();
    }
    assertThat(receivedNumbers).isEmpty();
  }

  /** A further connection shows that the one with the first messages was closed. */
  private void sendUntilRefused() {
    await()
        .until(
            () -> {
              sendNumbers(1, 2, 100);
              return connectionCount.get() > 2;
            });
  }

  private PeerNetwork createNetwork(int node, TestNode owner) {
    return new PeerNetwork(
        config,
        NodeIdentity.of(config, config.getStorageNodes().get(node)),
        null,
        new HostResolver(_ -> targetAddresses),
        owner);
  }

  private NativeListener startListener() throws IOException {
    return startListener(createNetwork(1, receiver));
  }

  private NativeListener startListener(PeerNetwork network) throws IOException {
    return NativeListener.bind(
        target.getNativeAddress(),
        null,
        receiverShard,
        /* maxConnectionCount= */ 100,
        (hello, _) -> {
          connectionCount.incrementAndGet();
          return new InboundConnection(receiverShard, network, hello.node());
        });
  }

  /** Sends the numbers from {@code first} up to {@code end}, all in one pass of the event loop. */
  private void sendNumbers(int first, int end, int messageBytes) {
    senderShard
        .submit(
            () -> {
              for (int number = first; number < end; number++) {
                byte[] message = new byte[messageBytes];
                Bytes.putInt(message, 0, number);
                links.send(target.id(), Transport.Lane.STREAM, new PeerFrame(0, message));
              }
            })
        .syncUninterruptibly();
  }

  private final class TestNode implements PeerNetwork.Receiver {
    volatile long clusterId;
    volatile String targetHost = target.host();

    @Override
    public Placement getPlacement() {
      Placement initial = Placement.createInitial(config);
      return initial.withSite(
          initial
              .getSite(0)
              .withNode(
                  new StorageNodeConfig(
                      target.id(),
                      0,
                      target.name(),
                      targetHost,
                      target.nativePort(),
                      target.httpPort(),
                      target.respPort(),
                      target.dataDirectory())));
    }

    @Override
    public long getClusterId() {
      return clusterId;
    }

    @Override
    public void handleMessage(int node, PeerFrame frame, Consumer<PeerFrame> returnPath) {
      receivedNumbers.add(Bytes.getInt(frame.message(), 0));
    }

    @Override
    public void handleProcessExit(int node) {
      exitedNodes.add(node);
    }
  }
}
