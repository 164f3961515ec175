package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.client.IdempotencyKey;
import io.lineal.client.LinealClient;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The rate limits of identities, on every interface. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class IdentityQuotaTest {
  private static final Write UPDATE = Write.update(Map.of("a", "1"));

  private final SecuredCluster secured = new SecuredCluster(1, 1, 1);
  private final String reader =
      secured.addIdentity(
          "reader", "--rights", "read,write", "--max-reads-per-second", "1", "--priority", "LOW");
  private final String writer =
      secured.addIdentity("writer", "--rights", "read,write", "--max-writes-per-second", "1");

  IdentityQuotaTest() throws IOException {}

  @AfterAll
  void closeCluster() throws IOException {
    secured.close();
  }

  @Test
  void idempotencyKeyBelongsToOneIdentityOnEveryInterface() throws IOException {
    String first = secured.addIdentity("first", "--rights", "read,write");
    String second = secured.addIdentity("second", "--rights", "read,write");
    IdempotencyKey key = IdempotencyKey.generate();
    try (LinealClient client = secured.createBuilder(first).connect()) {
      Write write = Write.increment("n", 1).withIdempotencyKey(key).withTimeout(Limits.MAX_TIMEOUT);
      assertThat(client.write("keyed", write).value()).isEqualTo(1);
    }

    String repeat = "RECORD.INCRBY keyed n 1 IDEMPOTENCYKEY " + key;
    assertThat(secured.sendRedis("AUTH " + first, repeat)).containsExactly("+OK", ":1");
    assertThat(secured.sendRedis("AUTH " + second, repeat)).containsExactly("+OK", ":2");
  }

  @Test
  void excessReadsAreRefusedAndWritesAreNot() throws IOException {
    try (LinealClient client = secured.createBuilder(reader).connect()) {
      repeatUntil(() -> isRateLimited(() -> client.get("key"), "1 reads per second"));
      repeatUntil(() -> !isRateLimited(() -> client.get("key"), "1 reads per second"));
      for (int index = 0; index < 10; index++) {
        client.write("key", UPDATE);
      }
    }
    repeatUntil(
        () ->
            secured
                .sendHttp("Bearer " + reader, "GET /v1/records/key", "")
                .matches("(?s)HTTP/1.1 429 .*rate_limited.*"));
    repeatUntil(
        () ->
            secured
                .sendRedis("AUTH " + reader, "HLEN key")
                .getLast()
                .startsWith("-REFUSED identity reader exceeds"));
    assertThat(secured.sendHttp("Bearer " + writer, "GET /metrics", ""))
        .containsPattern(
            "lineal_identity_rate_limited_total\\{identity=\"reader\",kind=\"read\".*} [1-9]")
        .containsPattern(
            "lineal_identity_requests_total\\{identity=\"reader\",kind=\"write\".*} 10");
  }

  @Test
  void refusedWritesAreNotApplied() throws IOException {
    try (LinealClient client = secured.createBuilder(writer).connect()) {
      long firstVersion = client.write("counted", UPDATE).version();
      int appliedCount = 0;
      while (!isRateLimited(() -> client.write("counted", UPDATE), "1 writes per second")) {
        appliedCount++;
        assertThat(appliedCount).isLessThan(100);
      }
      assertThat(client.get("counted").getVersion()).isEqualTo(firstVersion + appliedCount);
    }
    repeatUntil(
        () ->
            secured
                .sendHttp("Bearer " + writer, "PUT /v1/records/other", "{\"a\":\"1\"}")
                .startsWith("HTTP/1.1 429 "));
    repeatUntil(
        () ->
            secured
                .sendRedis("AUTH " + writer, "HSET other a 1")
                .getLast()
                .startsWith("-REFUSED identity writer exceeds"));
  }

  @Test
  void commandsListAndCheckTheQuota() throws IOException {
    JsonNode identities = secured.runCommand("identity", "list", "--json").parseJson();
    assertThat(identities.findValuesAsText("max_reads_per_second")).containsOnlyOnce("1");
    assertThat(identities.findValuesAsText("priority")).containsOnlyOnce("low");
    assertThat(
            secured.runCommand("identity", "add", "zero", "--max-reads-per-second", "0").errors())
        .contains("expected a rate from 1");
    assertThat(secured.runCommand("identity", "add", "urgent", "--priority", "urgent").errors())
        .contains("[low, normal, high]");
  }

  private static boolean isRateLimited(Runnable request, String expectedCause) {
    try {
      request.run();
      return false;
    } catch (RefusedException refusal) {
      assertThat(refusal.getStatus()).isEqualTo(Status.OVERLOADED);
      assertThat(refusal).hasMessageContaining(expectedCause);
      return refusal.isRateLimited();
    }
  }

  private static void repeatUntil(Callable<Boolean> condition) {
    await().atMost(SecuredCluster.TIMEOUT).pollInterval(Duration.ofMillis(10)).until(condition);
  }
}
