package io.lineal.frontend.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lineal.client.Write;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteDeadlineTest {
  private static final Key KEY = Key.of("k");
  private static final Write WRITE = Write.update(Map.of("a", "1"));

  /** The test node's clock stands at 1,000,000 ms. */
  @ParameterizedTest
  @CsvSource({
    "1005000, x, :1, 200",
    "1005000, , :1, 200",
    "1000000, , -REFUSED, 503",
    "1000000, x, -UNKNOWN, 504",
    "1005001, x, -ERR, 400",
    "soon, , -ERR, 400",
    ", x, -ERR, 400"
  })
  void appliesAWriteOnlyBeforeItsDeadline(String time, String id, String reply, int status)
      throws IOException {
    try (TestNode node = new TestNode();
        TestSocket redis = new TestSocket(node.getConfig(0).respPort());
        TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      String options = (time == null ? "" : " DEADLINE " + time) + (id == null ? "" : " ID " + id);
      assertThat(redis.call("RECORD.SET r" + options + " FIELDS a 1")).startsWith(reply);
      http.send(
          "PUT /v1/records/h HTTP/1.1\r\nContent-Length: 9\r\n"
              + (time == null ? "" : "Lineal-Deadline: " + time + "\r\n")
              + (id == null ? "" : "Lineal-Write-Id: " + id + "\r\n")
              + "\r\n{\"a\":\"1\"}");
      assertThat(http.readLine()).startsWith("HTTP/1.1 " + status);

      assertThat(List.of("r", "h"))
          .allMatch(key -> node.getSite().get(key).isPresent() == (status == 200));
    }
  }

  @Test
  void endsTheTimeoutAtTheDeadline() {
    assertThat(new WriteDeadline(300, null).applyTo(WRITE, KEY, "login", 0).getTimeout())
        .isEqualTo(Duration.ofMillis(300));
  }

  @Test
  void givesTheSameIdOnlyToTheSameWriteOfTheSameIdentity() {
    long writeId = computeId(WRITE, "login", "x", 0);

    assertThat(computeId(WRITE, "login", "x", 700)).isEqualTo(writeId);
    assertThat(
            List.of(
                computeId(WRITE, "login", "y", 0),
                computeId(WRITE, "feed", "x", 0),
                computeId(WRITE.ifVersion(1), "login", "x", 0),
                computeId(Write.replace(Map.of("a", "1")), "login", "x", 0),
                computeId(Write.update(Map.of("a", "2")), "login", "x", 0)))
        .doesNotContain(writeId);
  }

  @Test
  void refusesAnIdForAWriteThatMayChangeNothingUnlessItNamesAVersion() {
    WriteDeadline deadline = new WriteDeadline(1000, "x");
    for (Write write :
        List.of(
            Write.delete(),
            Write.setIfAbsent("a", "1"),
            Write.update(Map.of(), List.of("a")),
            Write.expire(ExpiryChange.NEVER),
            Write.move(1))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> deadline.applyTo(write, KEY, "login", 0))
          .withMessageContaining("needs a version condition");
      assertThat(deadline.applyTo(write.ifVersion(7), KEY, "login", 0).getLink()).isNotNull();
      assertThat(new WriteDeadline(1000, null).applyTo(write, KEY, "login", 0).getLink()).isNull();
    }
    assertThat(deadline.applyTo(Write.delete().ifPresent(), KEY, "login", 0).getLink()).isNotNull();
  }

  private static long computeId(Write write, String identityName, String id, long nowMillis) {
    Write applied = new WriteDeadline(1000, id).applyTo(write, KEY, identityName, nowMillis);
    return requireNonNull(applied.getLink()).writeId();
  }
}
