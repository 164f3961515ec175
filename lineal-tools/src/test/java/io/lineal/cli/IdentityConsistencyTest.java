package io.lineal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.LinealClient;
import io.lineal.client.ReadOptions;
import io.lineal.client.RefusedException;
import io.lineal.client.Write;
import io.lineal.protocol.Key;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * The levels and site counts of identities, on every interface. The first site is cut off, and the
 * second masters the record {@code remote}. So a read of it succeeds only below {@code LATEST}, and
 * a write of the record {@code local} only for one site.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class IdentityConsistencyTest {
  private static final Write UPDATE = Write.update(Map.of("password", "old"));

  private final SecuredCluster secured = new SecuredCluster(2, 1, 1);
  private final String plain = addIdentity("plain");
  private final String local = addIdentity("local", "--default-read-level", "any");
  private final String strict =
      addIdentity("strict", "--default-read-level", "any", "--required-read-level", "latest");
  private final String redisLatest = addIdentity("redis-latest", "--reads-latest");
  private final String durable = addIdentity("durable", "--default-sites", "2");

  IdentityConsistencyTest() throws IOException {}

  @BeforeAll
  void cutSites() throws IOException {
    try (LinealClient client = secured.createBuilder(secured.readAdminToken()).connect()) {
      client.write("remote", UPDATE.withMasterSite(1).withSiteCount(2));
      client.write("local", UPDATE.withMasterSite(0));
      client.write("string", UPDATE.withMasterSite(0));
    }
    try (LinealClient client = secured.createBuilder(durable).connect()) {
      client.write("local", UPDATE);
    }
    secured.getCluster().getWan().cutSite(0);
    await()
        .atMost(SecuredCluster.TIMEOUT)
        .until(
            () -> {
              String response = secured.sendHttp("Bearer " + plain, "GET /v1/status", "");
              JsonNode replicas =
                  new ObjectMapper()
                      .readTree(response.substring(response.indexOf('{')))
                      .get("replicas");
              return replicas.findValues("reachable").stream().noneMatch(JsonNode::asBoolean);
            });
  }

  @AfterAll
  void closeCluster() throws IOException {
    secured.close();
  }

  @Test
  void defaultLevelAppliesToReadsThatNameNone() throws IOException {
    try (LinealClient plainClient = secured.createBuilder(plain).connect();
        LinealClient localClient = secured.createBuilder(local).connect()) {
      assertThatThrownBy(() -> plainClient.get("remote")).isInstanceOf(RefusedException.class);
      assertThat(localClient.get("remote").isPresent()).isTrue();
      assertThatThrownBy(() -> localClient.get("remote", ReadOptions.LATEST))
          .isInstanceOf(RefusedException.class);
    }
    assertThat(sendHttp(plain, "GET /v1/records/remote")).isEqualTo(503);
    assertThat(sendHttp(local, "GET /v1/records/remote")).isEqualTo(200);
    assertThat(sendRedis(plain, "HLEN remote")).startsWith("-REFUSED");
    assertThat(sendRedis(local, "HLEN remote")).isEqualTo(":1");
  }

  @Test
  void refusalNamesTheUnreachableSite() throws IOException {
    try (LinealClient client = secured.createBuilder(plain).connect()) {
      String suffix = "is unreachable: " + client.getSiteNames().get(1);

      assertThatThrownBy(() -> client.get("remote")).hasMessageEndingWith(suffix);
      assertThatThrownBy(() -> client.write("local", UPDATE.withSiteCount(2)))
          .hasMessageEndingWith(suffix);
      assertThat(sendRedis(plain, "HLEN remote")).endsWith(suffix);
    }
  }

  @Test
  void noClientLowersARequiredLevel() throws IOException {
    try (LinealClient client = secured.createBuilder(strict).connect()) {
      for (ReadOptions options :
          List.of(ReadOptions.DEFAULT, ReadOptions.ANY, ReadOptions.MONOTONIC)) {
        assertThatThrownBy(() -> client.get("remote", options))
            .isInstanceOf(RefusedException.class);
      }
      // Inspecting a replica, as locate does, has no level.
      assertThat(
              client
                  .getAdmin()
                  .getFromNodeAsync(secured.getNode().id(), Key.of("remote"))
                  .join()
                  .isPresent())
          .isTrue();
    }
    assertThat(sendHttp(strict, "GET /v1/records/remote?consistency=any")).isEqualTo(503);
    assertThat(sendRedis(plain, "CLIENT SETNAME x:any", "HLEN remote")).isEqualTo(":1");
    for (String token : List.of(strict, redisLatest)) {
      assertThat(sendRedis(token, "CLIENT SETNAME x:any", "HLEN remote")).startsWith("-REFUSED");
      assertThat(sendRedis(token, "RECORD.GET remote ANY")).startsWith("-REFUSED");
    }
  }

  @Test
  void defaultSiteCountAppliesToWritesThatNameNone() throws IOException {
    try (LinealClient client = secured.createBuilder(durable).connect()) {
      assertThatThrownBy(() -> client.write("local", UPDATE)).isInstanceOf(RefusedException.class);
      assertThat(client.write("local", UPDATE.withSiteCount(1)).masterSite()).isZero();
    }
    assertThat(sendHttp(durable, "PUT /v1/records/local")).isEqualTo(503);
    assertThat(sendHttp(durable, "PUT /v1/records/local?sites=1")).isEqualTo(200);
    assertThat(sendHttp(plain, "PUT /v1/records/local")).isEqualTo(200);
    assertThat(sendRedis(durable, "HMSET local a 1")).startsWith("-REFUSED");
    assertThat(sendRedis(plain, "HMSET local a 1")).isEqualTo("+OK");
  }

  /** The key's value is at one site only, so a repeat must not report it as safe. */
  @Test
  void defaultSiteCountAppliesToARedisWriteThatOnlyReads() throws IOException {
    assertThat(sendRedis(plain, "SET string 1")).isEqualTo("+OK");

    assertThat(sendRedis(durable, "SET string 1 NX GET")).matches("-REFUSED .*");
  }

  @Test
  void commandsListAndCheckTheRules() throws IOException {
    JsonNode identities = secured.runCommand("identity", "list", "--json").parseJson();
    assertThat(identities.findValuesAsText("required_read_level")).containsOnlyOnce("latest");
    assertThat(identities.findValuesAsText("default_sites")).containsOnlyOnce("2");
    assertThat(secured.runCommand("identity", "add", "wide", "--default-sites", "3").errors())
        .contains("site count", "1 to 2");
  }

  private String addIdentity(String name, String... options) {
    return secured.addIdentity(
        name,
        Stream.concat(Stream.of("--rights", "read,write"), Stream.of(options))
            .toArray(String[]::new));
  }

  /** Returns the status code. */
  private int sendHttp(String token, String methodAndPath) throws IOException {
    String body = methodAndPath.startsWith("PUT") ? "{\"a\":\"1\"}" : "";
    return Integer.parseInt(
        secured.sendHttp("Bearer " + token, methodAndPath, body).split(" ", 3)[1]);
  }

  /** Returns the last line of the replies. */
  private String sendRedis(String token, String... commands) throws IOException {
    return secured.sendRedis("AUTH " + token, String.join("\r\n", commands)).getLast();
  }
}
