package io.lineal.frontend.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.Settings;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A multi-get whose records exceed the port's buffers. */
final class MultiGetBudgetTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The records leave less than 20 KB of the budget, and the failures need more than that. */
  @Test
  void returnsTheRecordsThatFitAndAFailureForEachOther() throws IOException {
    String value = "x".repeat(20_000);
    String body = "{\"keys\":[" + String.join(",", Collections.nCopies(400, "\"a\"")) + "]}";
    try (TestNode node =
            new TestNode(Settings.DEFAULTS, new ConnectionLimits(8, 1 << 20, TIMEOUT, TIMEOUT));
        TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      node.getSite().update("a", Map.of("f", value));

      http.send(
          "POST /v1/multi-get HTTP/1.0\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);

      assertThat(http.readLine()).startsWith("HTTP/1.1 200 ");
      assertThat(http.readToEnd()).contains(value, "overloaded");
    }
  }

  /** The records have 80 MB, of which the response takes 16 MiB. */
  @Test
  void recordsBeyondTheResponseLimitTakeNoBudget() throws IOException {
    String body = "{\"keys\":[" + String.join(",", Collections.nCopies(400, "\"a\"")) + "]}";
    try (TestNode node =
            new TestNode(Settings.DEFAULTS, new ConnectionLimits(8, 64 << 20, TIMEOUT, TIMEOUT));
        TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      node.getSite().update("a", Map.of("f", "x".repeat(200_000)));

      http.send(
          "POST /v1/multi-get HTTP/1.0\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);

      assertThat(http.readToEnd().replace("x", ""))
          .contains("response_too_large")
          .doesNotContain("overloaded");
    }
  }
}
