package io.lineal.frontend.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.RefusedException;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.protocol.FormatLevel;
import io.lineal.protocol.Status;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the HTTP and Redis interfaces take an idempotency key, and report its failures. */
final class IdempotencyKeyTest {
  private static final String UUID = "0194b2a4-5e00-7abc-8def-0123456789ab";

  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final TestSocket redis = new TestSocket(node.getConfig(0).respPort());

  IdempotencyKeyTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(
      strings = {UUID, '"' + UUID + '"', "0194B2A4-5E00-7ABC-8DEF-0123456789AB", "1000:a/b"})
  void acceptsEachFormOfAKey(String key) throws IOException {
    assertThat(sendPut(key)).startsWith("HTTP/1.1 200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "0194b2a4-5e00-4abc-8def-0123456789ab",
        "1000:",
        UUID + "\r\nIdempotency-Key: 1:a"
      })
  void refusesAMalformedOrRepeatedKey(String key) throws IOException {
    assertThat(sendPut(key)).startsWith("HTTP/1.1 400").contains("\"invalid_idempotency_key\"");
    assertThat(node.getSite().get("k").isPresent()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "OVERLOADED, overloaded",
    "UNREACHABLE, unreachable",
    "KEY_EXPIRED, idempotency_key_expired",
    "KEY_IN_FUTURE, idempotency_key_in_future",
    "KEY_LIMIT, idempotency_key_limit"
  })
  void reportsARefusalAsAnUnknownOutcome(Status status, String code) throws IOException {
    node.getSite().failNextWrite(new RefusedException(status));
    assertThat(sendPut(UUID))
        .startsWith("HTTP/1.1 504")
        .contains("\"code\":\"unknown_outcome\"", "\"refusal\":\"" + code + '"');

    for (String command : new String[] {"SET k %s FIELDS a 1", "INCRBY k a 1 %s", "DEL k %s"}) {
      node.getSite().failNextWrite(new RefusedException(status));
      assertThat(redis.call("RECORD." + command.formatted("idempotencykey " + UUID)))
          .startsWith("-UNKNOWN this attempt was refused");
    }
  }

  @Test
  void reportsAReusedKeyAsAnError() throws IOException {
    node.getSite().failNextWrite(new RefusedException(Status.KEY_REUSED));
    assertThat(sendPut(UUID)).startsWith("HTTP/1.1 422").contains("\"idempotency_key_reused\"");

    node.getSite().failNextWrite(new RefusedException(Status.KEY_REUSED));
    assertThat(redis.call("RECORD.DEL k IDEMPOTENCYKEY " + UUID)).startsWith("-KEYREUSED ");
  }

  @Test
  void takesAFieldNamedLikeTheOptionForAField() throws IOException {
    node.getSite().failNextWrite(new RefusedException(Status.OVERLOADED));

    assertThat(redis.call("RECORD.SET k FIELDS a IDEMPOTENCYKEY")).startsWith("-REFUSED ");
  }

  @Test
  void refusesAKeyBeforeTheUpgradeIsFinalized() throws IOException {
    node.setFormatLevel(FormatLevel.PREVIOUS);

    assertThat(sendPut(UUID)).contains("\"refusal\":\"upgrade_not_finalized\"");
    assertThat(node.getSite().get("k").isPresent()).isFalse();
  }

  @Test
  void refusesOnlyTheWritesThatDependOnAnUnknownFormatLevel() throws IOException {
    node.setFormatLevel(null);

    assertThat(sendPut(UUID)).contains("\"refusal\":\"unreachable\"");
    assertThat(redis.call("SET k value")).startsWith("+OK");
    assertThat(redis.call("HSET k field value")).startsWith("-REFUSED this node is starting");
    assertThat(node.getSite().get("k").getVersion()).isEqualTo(1);
  }

  @Test
  void incrementsAndDeletesWithOptions() throws IOException {
    assertThat(redis.call("RECORD.INCRBY k a 5 IFVERSION 0")).startsWith(":5");
    assertThat(redis.call("RECORD.DEL k IFVERSION 7")).startsWith("-MISMATCH 1");
    assertThat(redis.call("RECORD.DEL k IFVERSION")).startsWith("-ERR ");
    assertThat(redis.call("RECORD.DEL k IFVERSION 1")).startsWith(":1");
    assertThat(redis.call("RECORD.DEL k")).startsWith(":0");
  }

  private String sendPut(String key) throws IOException {
    try (TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      http.send(
          "PUT /v1/records/k HTTP/1.1\r\nConnection: close\r\nContent-Length: 9\r\nIdempotency-Key: "
              + key
              + "\r\n\r\n{\"a\":\"1\"}");
      return http.readToEnd();
    }
  }
}
