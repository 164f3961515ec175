package io.lineal.frontend.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.Write;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteDeadlineTest {
  private static final Write WRITE = Write.update(Map.of("a", "1"));

  /** The test node's clock stands at 1,000,000 ms. */
  @ParameterizedTest
  @CsvSource({
    "1005000, 1000000:x, :1, 200",
    "1005000, , :1, 200",
    "1000000, , -REFUSED, 503",
    "1000000, 1000000:x, -UNKNOWN, 504",
    "1005001, 1000000:x, -ERR, 400",
    "soon, , -ERR, 400",
    ", x, -ERR, 400"
  })
  void appliesAWriteOnlyBeforeItsDeadline(String time, String id, String reply, int status)
      throws IOException {
    try (TestNode node = new TestNode();
        TestSocket redis = new TestSocket(node.getConfig(0).respPort());
        TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      String options =
          (time == null ? "" : " DEADLINE " + time) + (id == null ? "" : " IDEMPOTENCYKEY " + id);
      assertThat(redis.call("RECORD.SET r" + options + " FIELDS a 1")).startsWith(reply);
      http.send(
          "PUT /v1/records/h HTTP/1.1\r\nContent-Length: 9\r\n"
              + (time == null ? "" : "Lineal-Deadline: " + time + "\r\n")
              + (id == null ? "" : "Idempotency-Key: " + id + "\r\n")
              + "\r\n{\"a\":\"1\"}");
      assertThat(http.readLine()).startsWith("HTTP/1.1 " + status);

      assertThat(List.of("r", "h"))
          .allMatch(key -> node.getSite().get(key).isPresent() == (status == 200));
    }
  }

  @Test
  void endsTheTimeoutAtTheDeadline() {
    assertThat(new WriteDeadline(300).applyTo(WRITE, 0).getTimeout())
        .isEqualTo(Duration.ofMillis(300));
  }
}
