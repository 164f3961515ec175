package io.lineal.peers.resp;

import static io.lineal.peers.resp.Resp.encodeText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.config.Address;
import io.lineal.peers.EventLoops;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteBatcherTest {
  private static final String EXPECTED_BATCH =
      "*1\r\n$1\r\nA\r\n*1\r\n$1\r\nB\r\n*1\r\n$4\r\nWAIT\r\n";

  @Test
  void returnsEachReplyOnceAReplicaHasSynced() throws Exception {
    assertThat(runBatch(":7\r\n:8\r\n:1\r\n")).containsExactly(7L, 8L);
    assertThat(runBatch(":7\r\n:8\r\n*2\r\n:0\r\n:1\r\n")).containsExactly(7L, 8L);
  }

  @Test
  void failsIfOnlyThePrimaryHasSynced() {
    assertThatThrownBy(() -> runBatch(":7\r\n:8\r\n*2\r\n:1\r\n:0\r\n"))
        .hasMessageContaining("no replica synced");
  }

  /** Sends two writes to a server that answers with {@code replies}, and returns their results. */
  private static List<Object> runBatch(String replies) throws Exception {
    EventLoop eventLoop = EventLoops.createEventLoop();
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, 1, host);
        RespConnection connection =
            new RespConnection(
                new Address(host.getHostAddress(), listener.getLocalPort()), eventLoop);
        Socket server = listener.accept()) {
      WriteBatcher batcher =
          new WriteBatcher(List.of(connection), List.of(encodeText("WAIT")), eventLoop);
      var results =
          eventLoop
              .submit(
                  () ->
                      List.of(
                          batcher.sendWrite(List.of(encodeText("A"))),
                          batcher.sendWrite(List.of(encodeText("B")))))
              .get();
      assertThat(server.getInputStream().readNBytes(EXPECTED_BATCH.length()))
          .asString(UTF_8)
          .isEqualTo(EXPECTED_BATCH);
      server.getOutputStream().write(replies.getBytes(UTF_8));
      return List.of(results.get(0).join(), results.get(1).join());
    } finally {
      EventLoops.stopEventLoop(eventLoop);
    }
  }
}
