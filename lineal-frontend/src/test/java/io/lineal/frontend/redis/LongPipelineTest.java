package io.lineal.frontend.redis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.RefusedException;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Pipelines of writes to one key, which would outlast their timeout at a commit for each. */
final class LongPipelineTest {
  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final TestSocket socket = new TestSocket(node.getConfig(0).respPort());

  LongPipelineTest() throws IOException {}

  /** The third commit never ends. */
  @Test
  void servesThePipelineInTwoCommits() throws IOException {
    CompletableFuture<Boolean> first = node.getSite().holdNextWrite();
    node.getSite().holdNextWrite().complete(true); // That of the other key.
    node.getSite().holdNextWrite().complete(true);
    var _ = node.getSite().holdNextWrite();
    socket.send("INCR k\r\n".repeat(500) + "INCR last\r\n");
    await().until(() -> node.getSite().get("last").isPresent());
    first.complete(true);

    assertThat(socket.readReplies(500))
        .isEqualTo(IntStream.rangeClosed(1, 500).mapToObj(count -> ":" + count).toList());
  }

  /** Commands without an effect, with a read or with an error break the chain. */
  @ParameterizedTest
  @EnumSource
  void keepsTheOrderOfCommandsThatCannotOverlap(FormatLevel level) throws IOException {
    node.setFormatLevel(level);

    List<String> replies =
        sendBehindHeldWrite(
            true,
            "SET k 5",
            "SET k 6 NX",
            "INCR k",
            "GETSET k 10",
            "INCRBY k x",
            "DECR k",
            "GET k",
            "DEL k",
            "DEL k",
            "SETNX k a",
            "INCR k",
            "GETDEL k",
            "INCR k");

    assertThat(replies.stream().map(reply -> reply.split(" ", -1)[0]).collect(joining(" ")))
        .isEqualTo(":1 +OK $-1 :6 6 -ERR :9 9 :1 :0 :1 -ERR a :1");
  }

  @Test
  void runsNoWriteOfAChainBehindARefusedOne() throws IOException {
    assertThat(sendBehindHeldWrite(false, "INCR k", "INCR k", "INCR k"))
        .allMatch(reply -> reply.matches("-REFUSED .*unreachable"));
    assertThat(node.getSite().get("k").isPresent()).isFalse();
  }

  @Test
  void linksNoWriteBeforeAnUpgradeIsFinalized() throws IOException {
    node.setFormatLevel(FormatLevel.PREVIOUS);
    List<CompletableFuture<Boolean>> gates =
        Stream.generate(node.getSite()::holdNextWrite).limit(4).toList();
    socket.send("INCR k\r\n".repeat(4));

    for (CompletableFuture<Boolean> gate : gates) {
      await().until(() -> gate.getNumberOfDependents() > 0);
      gate.complete(true);
    }

    assertThat(socket.readReplies(4)).containsExactly(":1", ":2", ":3", ":4");
  }

  /** Returns the replies to a first {@code INCR k} and to {@code commands}. */
  private List<String> sendBehindHeldWrite(boolean firstSucceeds, String... commands)
      throws IOException {
    CompletableFuture<Boolean> gate = node.getSite().holdNextWrite();
    socket.send(Stream.of(commands).collect(joining("\r\n", "INCR k\r\n", "\r\nINCR last\r\n")));
    await().until(() -> node.getSite().get("last").isPresent());
    if (firstSucceeds) {
      gate.complete(true);
    } else {
      gate.completeExceptionally(new RefusedException(Status.UNREACHABLE));
    }
    return socket.readReplies(1 + commands.length);
  }
}
