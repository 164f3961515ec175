package io.lineal.frontend.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.Settings;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Starts a node with the limits that a test chooses. */
abstract class LimitedNodeFixture {
  static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern BUFFERED_BYTES =
      Pattern.compile("lineal_frontend_buffered_bytes\\{.*protocol=\"redis\".*} (\\S+)");

  static TestNode startNode(
      int maxConnections, long sharedBytes, Duration idleTimeout, Duration stallTimeout) {
    return new TestNode(
        Settings.DEFAULTS,
        new ConnectionLimits(maxConnections, sharedBytes, idleTimeout, stallTimeout));
  }

  static TestSocket connectToRedis(TestNode node) throws IOException {
    return new TestSocket(node.getConfig(0).respPort());
  }

  static double getBufferedBytes(TestNode node) throws IOException {
    try (TestSocket socket = new TestSocket(node.getConfig(0).httpPort())) {
      socket.send("GET /metrics HTTP/1.0\r\n\r\n");
      Matcher metric = BUFFERED_BYTES.matcher(socket.readToEnd());
      assertThat(metric.find()).isTrue();
      return Double.parseDouble(metric.group(1));
    }
  }
}
