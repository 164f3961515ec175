package io.lineal.frontend.redis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Commands with many keys must leave some of the node's requests in flight to other commands. */
final class LargeCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final TestSocket first = new TestSocket(node.getConfig(0).respPort());
  @AutoClose private final TestSocket second = new TestSocket(node.getConfig(0).respPort());

  LargeCommandTest() throws IOException {}

  private static String encodeLargeCommand(String name, String hashTag) {
    Stream<String> keys =
        IntStream.range(0, RespDecoder.MAX_KEY_COUNT).mapToObj(index -> hashTag + index);
    return TestSocket.encodeCommand(Stream.concat(Stream.of(name), keys).toArray(String[]::new));
  }

  @Test
  void refusesASecondLargeCommandAndServesSmallOnes() throws IOException {
    var _ = node.getSite().holdReads();
    first.send(encodeLargeCommand("EXISTS", "{a}"));
    await().atMost(TIMEOUT).until(() -> node.getSite().getReadCount() > 0);

    second.send(encodeLargeCommand("EXISTS", "{b}"));
    assertThat(second.readReply()).isEqualTo("-REFUSED " + LargeCommandLimit.CAUSE);
    second.send(encodeLargeCommand("DEL", "{b}"));
    assertThat(second.readReply()).isEqualTo("-REFUSED " + LargeCommandLimit.CAUSE);
    assertThat(second.call("CLIENT SETNAME x:any")).isEqualTo("+OK");
    assertThat(second.call("EXISTS {b}0 {b}1")).isEqualTo(":0");
  }

  @Test
  void limitsTheRunningKeysOfOneConnection() throws Exception {
    CompletableFuture<Boolean> gate = node.getSite().holdReads();
    // Inline commands are short, so one read takes several of them.
    first.send(
        IntStream.range(0, 16)
            .mapToObj(index -> "EXISTS" + (" " + index).repeat(1024) + "\r\n")
            .collect(joining()));
    await().atMost(TIMEOUT).until(() -> node.getSite().getReadCount() >= 8192);
    node.pauseEventLoops(Duration.ZERO, () -> true);
    assertThat(node.getSite().getReadCount()).isEqualTo(8192);
    gate.complete(true);

    assertThat(first.readReplies(16)).containsOnly(":0");
  }
}
