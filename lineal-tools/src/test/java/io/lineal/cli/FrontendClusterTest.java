package io.lineal.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.api.sync.RedisAdvancedClusterCommands;
import io.lettuce.core.cluster.models.partitions.Partitions;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lineal.client.IdempotencyKey;
import io.lineal.client.LinealClient;
import io.lineal.client.Write;
import io.lineal.cluster.ClusterOptions;
import io.lineal.cluster.LocalCluster;
import io.lineal.config.Address;
import io.lineal.config.ClusterConfig;
import io.lineal.config.Placement;
import io.lineal.config.Settings;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Slots;
import io.lineal.tools.SiteClients;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.commands.ProtocolCommand;

/** Runs unmodified Redis clients and the HTTP API against real processes at two sites. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class FrontendClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ProtocolCommand RECORD_GET = () -> "RECORD.GET".getBytes(US_ASCII);
  private static final ProtocolCommand RECORD_SET = () -> "RECORD.SET".getBytes(US_ASCII);

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(
          ClusterOptions.forTemporaryDirectory()
              .withSiteCount(2)
              .withQueueNodeCount(1)
              .withSetting(Settings.THREADS, "2"));

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  FrontendClusterTest() throws IOException {}

  @BeforeEach
  void restartKilledNodes() throws IOException {
    for (StorageNodeConfig node : cluster.getConfig().getStorageNodes()) {
      if (!cluster.isRunning(node.name())) {
        cluster.startNode(node.name());
      }
    }
    cluster.waitUntilReady(TIMEOUT);
  }

  @Test
  void jedisWorksThroughAMoveAndAFailover() throws Exception {
    try (redis.clients.jedis.RedisClusterClient jedis = connectJedis(0, "profile")) {
      assertThat(jedis.hset("jedis", Map.of("a", "1", "b", "2"))).isEqualTo(2);
      long version = moveRecord("jedis", 1);
      assertThat(jedis.hincrBy("jedis", "a", 4)).isEqualTo(5);
      assertThatThrownBy(
              () ->
                  jedis.executeCommand(
                      new CommandArguments(RECORD_SET)
                          .key("jedis")
                          .addObjects("IFVERSION", "1", "FIELDS", "a", "0")))
          .hasMessage("MISMATCH " + (version + 1));

      killLeader("jedis");
      assertThat(jedis.hset("jedis", "c", "3")).isEqualTo(1);
      assertThat(jedis.hgetAll("jedis")).isEqualTo(Map.of("a", "5", "b", "2", "c", "3"));
    }
  }

  /** With a second write, another command could find the key without fields, but present. */
  @Test
  void removalOfTheLastFieldDeletesTheKeyInOneWrite() throws Exception {
    try (redis.clients.jedis.RedisClusterClient jedis = connectJedis(0, "rooms");
        redis.clients.jedis.RedisClusterClient remote = connectJedis(1, "rooms")) {
      for (String key : List.of("lasting", "expiring")) {
        jedis.hset(key, Map.of("a", "1", "b", "2"));
        if (key.equals("expiring")) {
          jedis.expire(key, 1000);
        }
        long version = moveRecord(key, 1);

        assertThat(jedis.hdel(key, "a")).isEqualTo(1);
        assertThat(jedis.hdel(key, "b", "c")).isEqualTo(1);

        assertThat(remote.executeCommand(new CommandArguments(RECORD_GET).key(key)))
            .isEqualTo(List.of(version + 2, List.of()));
        assertThat(remote.del(key)).isZero();
        assertThat(remote.hset(key, "a", "3")).isEqualTo(1);
        assertThat(jedis.ttl(key)).isEqualTo(-1);
      }
    }
  }

  @Test
  void stringIncrementChangesNoHash() throws Exception {
    try (redis.clients.jedis.RedisClusterClient jedis = connectJedis(0, "counters")) {
      jedis.hset("hash", "a", "1");
      moveRecord("hash", 1);

      assertThatThrownBy(() -> jedis.incr("hash")).hasMessageStartingWith("WRONGTYPE");
      assertThat(jedis.hgetAll("hash")).isEqualTo(Map.of("a", "1"));
      assertThat(List.of(jedis.incr("string"), jedis.incr("string"))).containsExactly(1L, 2L);
    }
  }

  @Test
  void hashWriteChangesNoString() throws Exception {
    try (redis.clients.jedis.RedisClusterClient jedis = connectJedis(0, "strings")) {
      jedis.set("text", "1");
      moveRecord("text", 1);

      assertThatThrownBy(() -> jedis.hset("text", "a", "1")).hasMessageStartingWith("WRONGTYPE");
      assertThatThrownBy(() -> jedis.hsetnx("text", "a", "1")).hasMessageStartingWith("WRONGTYPE");
      assertThatThrownBy(() -> jedis.hincrBy("text", "a", 1)).hasMessageStartingWith("WRONGTYPE");
      assertThat(jedis.get("text")).isEqualTo("1");
      assertThat(jedis.hset("text", "_string", "2")).isZero();
    }
  }

  /** Each resend reaches another node, and the last one another site. */
  @Test
  void resendWithAnIdempotencyKeyGetsTheFirstResult() {
    List<StorageNodeConfig> nodes = cluster.getConfig().getStorageNodes().subList(0, 3);
    // A loaded machine can outlast a timeout, so the steps are repeated with a new key.
    List<Object> versions =
        await()
            .atMost(TIMEOUT)
            .ignoreExceptionsMatching(
                failure -> String.valueOf(failure.getMessage()).matches("(UNKNOWN|REFUSED) .*"))
            .until(() -> sendToEachNode(nodes), _ -> true);

    assertThat(versions).hasSize(3).containsOnly(versions.getFirst());
  }

  @Test
  void javaWriteIsRepeatedOverHttpAtAnotherSiteAfterAFailover() throws Exception {
    IdempotencyKey key = IdempotencyKey.generate();
    try (LinealClient client = SiteClients.connectClient(cluster.getConfig().getSite(0))) {
      Write write = Write.increment("n", 5).withTimeout(Limits.MAX_TIMEOUT);
      assertThat(client.write("keyed", write.withMasterSite(0)).value()).isEqualTo(5);
      assertThat(client.write("keyed", write.withIdempotencyKey(key)).value()).isEqualTo(10);
      killLeader("keyed");
      assertThat(client.write("keyed", write).value()).isEqualTo(15);
    }

    assertThat(postIncrement(key, "{\"n\": 5}").body()).contains("\"value\":10");
    assertThat(postIncrement(key, "{\"n\": 6}").statusCode()).isEqualTo(422);
    assertThat(postIncrement(IdempotencyKey.parse("1:old"), "{\"n\": 5}").body())
        .contains("\"status\":504", "\"refusal\":\"idempotency_key_expired\"");
  }

  private HttpResponse<String> postIncrement(IdempotencyKey key, String body) throws Exception {
    URI uri =
        URI.create(
            "http://"
                + getNodes(1).getFirst().getHttpAddress()
                + "/v1/increment/keyed?timeout_ms=10000");
    return http.send(
        HttpRequest.newBuilder(uri)
            .header("Idempotency-Key", key.toString())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static List<Object> sendToEachNode(List<StorageNodeConfig> nodes) {
    String idempotencyKey = IdempotencyKey.generate().toString();
    String key = "resent:" + idempotencyKey;
    List<Object> versions = new ArrayList<>();
    for (StorageNodeConfig node : nodes) {
      Address address = node.findStandaloneRespAddress().orElseThrow();
      try (Jedis jedis = new Jedis(address.host(), address.port(), (int) TIMEOUT.toMillis())) {
        versions.add(
            jedis.sendCommand(
                RECORD_SET,
                key,
                "IFVERSION",
                "0",
                "IDEMPOTENCYKEY",
                idempotencyKey,
                "FIELDS",
                "a",
                "1"));
        jedis.hset(key, "a", "later");
      }
    }
    return versions;
  }

  /** The counter starts at the other site. One of the nodes reaches its leader by a connection. */
  @Test
  void pipelinedIncrementsOfOneKeyRunInOrder() throws Exception {
    for (StorageNodeConfig node : cluster.getConfig().getSite(0).storageNodes()) {
      String key = "pipelined";
      Address address = node.findStandaloneRespAddress().orElseThrow();
      try (Jedis jedis = new Jedis(address.host(), address.port(), (int) TIMEOUT.toMillis());
          Pipeline pipeline = jedis.pipelined()) {
        jedis.clientSetname("counters:bulk");
        jedis.set(key, "0");
        moveRecord(key, 1);
        List<Response<Long>> counts =
            Stream.generate(() -> pipeline.incr(key)).limit(5000).toList();
        pipeline.sync();

        assertThat(counts)
            .map(Response::get)
            .isEqualTo(LongStream.rangeClosed(1, 5000).boxed().toList());
      }
    }
  }

  @Test
  void lettuceKeepsPipelinedWritesInOrderThroughAMoveAndAFailover() throws Exception {
    try (RedisClusterClient client = createLettuce();
        StatefulRedisClusterConnection<String, String> connection = client.connect()) {
      RedisAdvancedClusterCommands<String, String> commands = connection.sync();
      commands.hset("lettuce", "n", "0");
      moveRecord("lettuce", 1);
      // The writes go to the other site until the third one moves the record back (M5).
      List<RedisFuture<String>> reads = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        var _ = connection.async().hset("lettuce", "n", Integer.toString(index));
        reads.add(connection.async().hget("lettuce", "n"));
      }
      for (int index = 0; index < reads.size(); index++) {
        assertThat(reads.get(index).get()).isEqualTo(Integer.toString(index));
      }

      killLeader("lettuce");
      assertThat(commands.hset("lettuce", "after", "1")).isTrue();
      assertThat(commands.hgetall("lettuce")).isEqualTo(Map.of("n", "19", "after", "1"));
    }
  }

  /** Without a periodic refresh, the write is always queued for the node that was killed. */
  @Test
  void lettuceWithDefaultOptionsReroutesACommandQueuedForADeadNode() throws Exception {
    try (RedisClusterClient client = createDefaultLettuce();
        StatefulRedisClusterConnection<String, String> connection = client.connect()) {
      connection.sync().hset("queued", "before", "1");
      int port =
          connection.getPartitions().getMasterBySlot(Key.of("queued").getSlot()).getUri().getPort();
      // Opens the connection to that node, in case the first write was redirected.
      connection.sync().hget("queued", "before");

      cluster.killNode(
          getNodes(0).stream()
              .filter(node -> node.getRespAddresses().contains(new Address(node.host(), port)))
              .findAny()
              .orElseThrow()
              .name());
      assertThat(connection.sync().hset("queued", "after", "1")).isTrue();
      assertThat(connection.sync().hgetall("queued"))
          .isEqualTo(Map.of("before", "1", "after", "1"));
    }
  }

  /** Runs before the failovers of the other tests, after which a scan may repeat keys. */
  @Test
  @Order(1)
  void lettuceScansAllNodes() {
    try (RedisClusterClient client = createLettuce();
        StatefulRedisClusterConnection<String, String> connection = client.connect()) {
      List<String> keys = IntStream.range(0, 20).mapToObj(index -> "scan:" + index).toList();
      keys.forEach(key -> connection.sync().hset(key, "a", "1"));
      // A scan reads at level ANY.
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(
                          ScanIterator.scan(
                              connection.sync(), ScanArgs.Builder.matches("scan:*").limit(3))
                              .stream())
                      .containsExactlyInAnyOrderElementsOf(keys));
    }
  }

  @Test
  void slotsMapToThePortOfTheirThread() {
    ClusterConfig config = cluster.getConfig();
    Placement placement = Placement.createInitial(config);
    try (RedisClusterClient client = createDefaultLettuce()) {
      Partitions masters = client.getPartitions();
      assertThat(masters)
          .extracting(RedisClusterNode::getNodeId)
          .hasSize(4)
          .doesNotHaveDuplicates();
      for (int partition = 0; partition < config.partitionCount(); partition++) {
        int slot = Slots.getFirstSlot(partition, config.partitionCount());
        int shard = placement.getShard(getNodes(0).getFirst(), partition, 2);
        assertThat(masters.getMasterBySlot(slot).getUri().getPort())
            .isIn(getNodes(0).stream().map(node -> node.respPort() + shard).toList());
      }
    }
  }

  @Test
  void latestConnectionsFollowATravellingUser() {
    try (redis.clients.jedis.RedisClusterClient home = connectJedis(0, "login:latest");
        redis.clients.jedis.RedisClusterClient abroad = connectJedis(1, "login:latest")) {
      for (int index = 0; index < 5; index++) {
        home.hset("traveller", "password", "hash" + index);
        assertThat(abroad.hget("traveller", "password")).isEqualTo("hash" + index);
      }
    }
  }

  @Test
  void locateAndClusterStatusCoverAllSites() throws Exception {
    long version = sendHttp("PUT", "/v1/records/a%2Fb?sites=2").path("version").asLong();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(sendHttp("GET", "/v1/locate/a%2Fb").path("replicas"))
                    .hasSize(4)
                    .allMatch(replica -> replica.path("version").asLong() == version));
    assertThat(sendHttp("GET", "/v1/cluster").path("nodes"))
        .hasSize(4)
        .allMatch(node -> node.has("replicas"));
  }

  private List<StorageNodeConfig> getNodes(int site) {
    return cluster.getConfig().sites().get(site).storageNodes();
  }

  private redis.clients.jedis.RedisClusterClient connectJedis(int site, String clientName) {
    StorageNodeConfig seed = getNodes(site).getFirst();
    return redis.clients.jedis.RedisClusterClient.builder()
        .nodes(Set.of(new HostAndPort(seed.host(), seed.respPort())))
        .clientConfig(
            DefaultJedisClientConfig.builder()
                .clientName(clientName)
                .socketTimeoutMillis(7000)
                .build())
        .build();
  }

  private RedisClusterClient createDefaultLettuce() {
    return RedisClusterClient.create(
        getNodes(0).stream().map(node -> RedisURI.create(node.host(), node.respPort())).toList());
  }

  private RedisClusterClient createLettuce() {
    RedisClusterClient client = createDefaultLettuce();
    client.setOptions(
        ClusterClientOptions.builder()
            .topologyRefreshOptions(
                ClusterTopologyRefreshOptions.builder()
                    .enablePeriodicRefresh(Duration.ofSeconds(1))
                    .build())
            .build());
    return client;
  }

  private void killLeader(String key) throws IOException {
    int partition = Slots.getPartition(Key.of(key).getSlot(), cluster.getConfig().partitionCount());
    cluster.killNode(cluster.findLeader(0, partition).orElseThrow());
  }

  private long moveRecord(String key, int site) throws Exception {
    String siteName = cluster.getConfig().sites().get(site).name();
    JsonNode result = sendHttp("POST", "/v1/move/" + key + "?site=" + siteName);
    assertThat(result.path("master_site").asText()).isEqualTo(siteName);
    return result.path("version").asLong();
  }

  private JsonNode sendHttp(String method, String path) throws Exception {
    URI uri = URI.create("http://" + getNodes(0).getFirst().getHttpAddress() + path);
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(uri)
                .method(method, HttpRequest.BodyPublishers.ofString("{}"))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return new ObjectMapper().readTree(response.body());
  }
}
