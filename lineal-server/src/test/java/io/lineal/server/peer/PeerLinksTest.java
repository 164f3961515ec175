package io.lineal.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.StorageNodeConfig;
import io.lineal.core.spi.Transport;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.wire.PeerFrame;
import io.lineal.server.TestConfigs;
import io.lineal.server.net.Listener;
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
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node 0 sends to node 1 of the same site, over a real socket. */
class PeerLinksTest {
  private final ClusterConfig config = TestConfigs.create(Path.of("unused"), 1, 2, 1);
  private final StorageNodeConfig target = config.getStorageNodes().get(1);
  private final Shard senderShard = new Shard("sender", Duration.ZERO);
  private final Shard receiverShard = new Shard("receiver", Duration.ofMillis(1));
  private final Set<Integer> exitedNodes = ConcurrentHashMap.newKeySet();
  private final List<Integer> receivedNumbers = Collections.synchronizedList(new ArrayList<>());
  private final PeerLinks links =
      new PeerLinks(
          senderShard,
          new PeerNetwork(
              config,
              () -> Placement.createInitial(config),
              NodeIdentity.of(config, config.getStorageNodes().getFirst()),
              null,
              exitedNodes::add));

  @AfterEach
  void stopShards() {
    senderShard.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    receiverShard.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  @Test
  void messagesSentWhileConnectingArriveInOrder() throws IOException {
    try (Listener _ = startListener()) {
      sendNumbers(0, 1000, 100);
      sendNumbers(1000, 1001, Transport.MAX_MESSAGE_BYTES);
      await().until(() -> receivedNumbers.size() == 1001);
    }
    assertThat(receivedNumbers).isSorted().doesNotHaveDuplicates();
    assertThat(exitedNodes).isEmpty();
  }

  @Test
  void messagesBeyondTheSendBufferAreDropped() throws IOException {
    try (Listener _ = startListener()) {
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
    try (Listener _ = startListener()) {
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

  private Listener startListener() throws IOException {
    NodeIdentity identity = NodeIdentity.of(config, target);
    return Listener.bind(
        target.getNativeAddress(),
        null,
        receiverShard,
        /* maxConnectionCount= */ 100,
        (hello, _) ->
            new InboundConnection(
                receiverShard,
                identity,
                hello.node(),
                (_, frame) -> receivedNumbers.add(Bytes.getInt(frame.message(), 0))));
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
}
