package io.lineal.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.queue.LogPositions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class PositionExchangeTest {
  private static final LogPositions POSITIONS = new LogPositions("own", Map.of(0, 20L, 3, 7L));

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
    exchange.handlePositions(2, new LogPositions("other", Map.of()));

    assertThat(exchange.waitForNodes(List.of(1, 2, 3), Duration.ofMillis(1))).containsExactly(2, 3);
  }

  @Test
  void messageKeepsThePositions() {
    NodeMessage message = new NodeMessage.CommittedPositions(POSITIONS);

    assertThat(NodeMessage.decode(message.toFrame().message())).isEqualTo(message);
  }
}
