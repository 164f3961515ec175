package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import io.lineal.queue.LogPositions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class PositionExchangeTest {
  private static final LogPositions POSITIONS =
      new LogPositions("own", ImmutableLongArray.of(20, 0, 0, 7));

  private final PositionExchange exchange = new PositionExchange(POSITIONS::equals);

  @Test
  void waitsUntilThePositionsOfEveryNodeAreMerged() throws InterruptedException {
    exchange.handlePositions(1, POSITIONS);
    Thread.ofPlatform().start(() -> exchange.handlePositions(2, POSITIONS));

    assertThat(exchange.waitForNodes(List.of(1, 2), Duration.ofDays(1))).isEmpty();
  }

  @Test
  void reportsSilentNodesAndThoseOfAnotherQueueAfterTheTimeout() throws InterruptedException {
    exchange.handlePositions(1, POSITIONS);
    exchange.handlePositions(2, new LogPositions("other", ImmutableLongArray.of()));

    assertThat(exchange.waitForNodes(List.of(1, 2, 3), Duration.ofMillis(1))).containsExactly(2, 3);
  }

  @Test
  void messageKeepsThePositions() {
    NodeMessage message = new NodeMessage.CommittedPositions(POSITIONS);

    assertThat(NodeMessage.decode(message.toFrame().message())).isEqualTo(message);
  }
}
