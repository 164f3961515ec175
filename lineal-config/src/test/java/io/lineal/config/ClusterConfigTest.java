package io.lineal.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.protocol.SiteNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
  private static final String HEADER =
      """
      name = "test"
      partitions = 8
      wan_proxy = "127.0.0.1:9000"

      [storage]
      cache_size = "1.5GB"

      [failover]
      rebuild_delay = "100 s"
      """;

  private static final String VALID =
      HEADER + formatSite("west", 1000, "") + formatSite("east", 2000, "west = \"60ms\"");

  @TempDir Path directory;

  @Test
  void readsSettingsNodesAndDefaults() throws IOException {
    ClusterConfig config = readText(VALID);

    assertThat(config.replicaCount()).isEqualTo(2);
    assertThat(config.insecure()).isFalse();
    assertThat(config.wanProxy()).contains(new Address("127.0.0.1", 9000));
    assertThat(config.settings().cacheBytes()).isEqualTo(1536 * Units.MIB);
    assertThat(config.settings().rebuildDelay()).isEqualTo(Duration.ofSeconds(100));
    assertThat(config.settings().appendInterval()).isEqualTo(Duration.ofMillis(8));
    assertThat(config.getStorageNodes()).map(StorageNodeConfig::id).containsExactly(0, 1, 2, 3);
    assertThat(config.getNode("EAST-1").dataDirectory()).isEqualTo(directory.resolve("east-1"));
    assertThat(config.getRoundTrip(0, 1)).isEqualTo(Duration.ofMillis(60));
    assertThat(config.getRoundTrip(1, 0)).isEqualTo(Duration.ofMillis(60));
  }

  @Test
  void readsAQueueGroupAndRejectsOneOutOfRange() throws IOException {
    ClusterConfig config = readText(VALID + "group = 2\n");

    assertThat(config.getQueueNodes()).map(QueueNodeConfig::group).containsExactly(1, 2);
    assertThatThrownBy(() -> readText(VALID + "group = 0\n"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("group");
  }

  @Test
  void placesOneLeaderAndOneStandbyOnEachThread() throws IOException {
    ClusterConfig config = readText(VALID);

    assertThat(config.getReplicas(1, 2)).map(NodeConfig::name).containsExactly("east-0", "east-1");
    assertThat(config.getReplicas(1, 3)).map(NodeConfig::name).containsExactly("east-1", "east-0");
    Placement placement = Placement.createInitial(config);
    assertThat(placement.getSite(0).listPartitions(0))
        .map(partition -> placement.getShard(config.getStorageNodes().getFirst(), partition, 2))
        .containsExactly(0, 0, 1, 1, 0, 0, 1, 1);
  }

  @Test
  void nodeWithAnIdDoesNotShiftTheIdsOfLaterNodes() throws IOException {
    String added =
        """
        [[sites.storage_nodes]]
        id = %d
        name = "added"
        host = "127.0.0.1"
        data_directory = "added"
        native_port = 9901
        http_port = 9902
        resp_port = 9903
        [[sites.storage_nodes]]""";
    String text = VALID.replaceFirst("\\[\\[sites.storage_nodes]]", added);

    assertThat(readText(text.formatted(9)).getStorageNodes())
        .map(StorageNodeConfig::id)
        .containsExactly(9, 0, 1, 2, 3);
    assertThatThrownBy(() -> readText(text.formatted(2)))
        .hasMessageContaining("id 2 is already used by node added");
  }

  @Test
  void siteIdsMayHaveGapsAndAnyOrder() throws IOException {
    ClusterConfig config = readText(withWestId(3));
    Path file = directory.resolve("written.toml");
    config.write(file);

    assertThat(config.getSiteNames()).containsExactly("east", "", "", "west");
    assertThat(config.getNode("west-0").site()).isEqualTo(3);
    assertThat(ClusterConfig.read(file)).isEqualTo(config);
    assertThatThrownBy(() -> readText(withWestId(0)))
        .hasMessageContaining("site id 0 is already used by site west");
    assertThatThrownBy(() -> readText(withWestId(16)))
        .hasMessageContaining("the id of site west must be from 0 to 15");
  }

  @Test
  void placementUsesNoSiteIdTwice() throws IOException {
    Placement initial = Placement.createInitial(readText(VALID));
    Placement removed = initial.removeSite(1);

    assertThat(removed.withSite(initial.getSite(1)).listNodes())
        .map(NodeConfig::site)
        .containsOnly(0);
    assertThat(removed.addSite(2, "east").addSite(2, "east").siteNames())
        .containsExactly("west", "", "east");
    assertThatThrownBy(() -> removed.addSite(1, "north"))
        .hasMessageContaining("expected at least 2");
    assertThatThrownBy(() -> initial.addSite(2, "EAST")).hasMessageContaining("another ID");
  }

  @ParameterizedTest
  @CsvSource({
    "'a,b,c', a, false",
    "'a,b,c,d', a, false",
    "',b,c,a', b, false",
    "'a,b', a, false",
    "'a,c', a, true",
    "'b,a,c', c, true",
    "'a,x,c', a, true",
    "',b,c,a', a, true"
  })
  void onlyRenumberedOrRenamedSitesConflict(String names, String ownName, boolean expected) {
    assertThat(
            SiteNames.findConflict(List.of(names.split(",", -1)), List.of("a", "b", "c"), ownName)
                .isPresent())
        .isEqualTo(expected);
  }

  private static String withWestId(int id) {
    return VALID.replace("name = \"west\"", "id = " + id + "\nname = \"west\"");
  }

  @Test
  void readsBackWhatItWrites() throws IOException {
    ClusterConfig config =
        readText(VALID.replace("data_directory = \"", "data_directory = \"a \\\"b\\\\/"));
    Path file = directory.resolve("written.toml");
    config.write(file);

    assertThat(ClusterConfig.read(file)).isEqualTo(config);
  }

  @Test
  void ignoresObsoleteKeys() throws IOException {
    ClusterConfig config =
        readText(VALID.replace("[failover]", "[failover]\nlease = \"100ms\""))
            .withOverrides(Map.of("Replication.Imports", "REFERENCE"));

    assertThat(config).isEqualTo(readText(VALID));
  }

  @Test
  void ignoresByteOrderMarkLineEndingsAndKeyCase() throws IOException {
    String saved =
        "\uFEFF"
            + VALID
                .replace("partitions = 8", "Partitions = \"8\"")
                .replace("[storage]", "[STORAGE]")
                .replace("\n", "  \r\n\r\n");

    assertThat(readText(saved)).isEqualTo(readText(VALID));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          partitions = 8        | partitons = 8         |  2 | unknown key 'partitons'
          partitions = 8        | partitions = 0        |  2 | partitions: the value must be from 1
          partitions = 8        | partitions = [8]      |  2 | expected a single value
          partitions = 8        | partitions 8          |  2 | Unexpected
          partitions = 8        | NAME = "other"        |  2 | appears twice
          name = "test"         | format = 2            |  1 | this release reads format 1
          :9000                 | :90000                |  3 | port must be from 1 to 65535
          cache_size            | cache                 |  6 | unknown setting 'storage.cache'
          1.5GB                 | 1,5GB                 |  6 | expected a size
          "100 s"               | 100                   |  9 | expected a duration
          native_port = 1010    | native_port = 1000    | 20 | already used by node west-0
          name = "west-1"       | name = "WEST-0"       | 20 | node name west-0 is already used
          name = "west-1"       | name = "../x"         | 21 | name '../x' must be
          host = "127.0.0.1"    | host = "storage.test" | 13 | not a loopback address
          host = "127.0.0.1"    | host = "::1"          | 15 | is an IPv6 address
          http_port = 1001      | # removed             | 13 | missing key 'sites.storage_nodes.http_port'
          west = "60ms"         | north = "60ms"        | 38 | unknown key 'sites.round_trips.north'
          """)
  void namesFileLineAndCause(String original, String replacement, int line, String cause) {
    assertThatThrownBy(() -> readText(VALID.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(directory.resolve("cluster.toml") + ":" + line + ": ")
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource({
    "0, resp_port_count: the value must be from 1",
    "9, 1010 is already used by node west-0"
  })
  void refusesAnInvalidRespPortCount(int count, String cause) {
    String text = VALID.replace("http_port = 1001", "http_port = 1001\nresp_port_count = " + count);
    assertThatThrownBy(() -> readText(text)).hasMessageContaining(cause);
  }

  @Test
  void acceptsOtherHostsOnlyIfInsecure() throws IOException {
    String remote = VALID.replace("host = \"127.0.0.1\"", "host = \"storage.test\"");
    Path file = Files.writeString(directory.resolve("remote.toml"), remote);

    assertThat(ClusterConfig.read(file, true).insecure()).isTrue();
    assertThat(readText("insecure = true\n" + remote).insecure()).isTrue();
    assertThat(readText("security_directory = '/keys'\n" + remote).securityDirectory())
        .contains(Path.of("/keys"));
  }

  @Test
  void listenHostDiffersFromTheAdvertisedOneAndIsCheckedToo() throws IOException {
    String text =
        VALID.replace("host = \"127.0.0.1\"", "host = \"127.0.0.1\"\nlisten_host = \"0.0.0.0\"");
    assertThatThrownBy(() -> readText(text))
        .hasMessageContaining("host 0.0.0.0 of node west-0 is not a loopback");

    ClusterConfig config = readText("insecure = true\n" + text);
    assertThat(config.getNode("west-0").getAddresses()).contains(new Address("127.0.0.1", 1000));
    assertThat(config.getNode("west-0").getListenAddresses())
        .contains(new Address("0.0.0.0", 1000));
    Path file = directory.resolve("written.toml");
    config.write(file);
    assertThat(ClusterConfig.read(file)).isEqualTo(config);
  }

  @Test
  void refusesAnUnderscoreInAHostOnlyWithTls() throws IOException {
    String text = VALID.replace("host = \"127.0.0.1\"", "host = \"app_store_1\"");

    assertThat(readText("insecure = true\n" + text).getNode("west-0").host())
        .isEqualTo("app_store_1");
    assertThatThrownBy(() -> readText("security_directory = '/keys'\n" + text))
        .hasMessageContaining("TLS does not allow");
  }

  @Test
  void onlyAMemberMayTakeOverAnotherMembersAddress() throws IOException {
    ClusterConfig config = readText(VALID);
    Placement placement = Placement.createInitial(config);

    placement.checkIdentity(
        new StorageNodeConfig(1, 0, "west-1", "127.0.0.1", 1000, 1, 2, directory));
    StorageNodeConfig added =
        new StorageNodeConfig(9, 0, "added", "127.0.0.1", 1000, 1, 2, directory);
    assertThatThrownBy(() -> placement.checkIdentity(added))
        .hasMessageContaining("has an address of the member west-0");
  }

  @Test
  void refusesInconsistentOverrides() throws IOException {
    ClusterConfig config = readText(VALID);

    assertThatThrownBy(() -> config.withOverrides(Map.of("queue.max_size", "1GB")))
        .hasMessage("queue.retention_size (3GiB) must be less than queue.max_size (1GiB)");
    assertThatThrownBy(() -> config.withOverrides(Map.of("storage.threads", "0")))
        .hasMessageStartingWith("--set storage.threads=0: ");
  }

  @Test
  void refusesFilesThatAreMissingOrNotUtf8OrTooLargeOrTooDeep() throws IOException {
    Path utf16File = Files.writeString(directory.resolve("utf16.toml"), VALID, UTF_16);

    assertThatThrownBy(() -> ClusterConfig.read(utf16File)).hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> ClusterConfig.read(directory.resolve("absent.toml")))
        .hasMessageEndingWith("absent.toml: no such file");
    assertThatThrownBy(() -> readText("#".repeat(2 << 20))).hasMessageContaining("larger than");
    assertThatThrownBy(() -> readText("name = " + "[".repeat(100_000)))
        .isInstanceOf(ConfigException.class);
  }

  @Property(seed = "1", tries = 300)
  void anyEditIsAcceptedOrRefusedWithALine(
      @ForAll @IntRange(max = 1000) int offset,
      @ForAll @IntRange(max = 20) int deletedLength,
      @ForAll @StringLength(max = 2) String inserted)
      throws IOException {
    Path file = Files.createTempFile("cluster", ".toml");
    try {
      Files.writeString(
          file, VALID.substring(0, offset) + inserted + VALID.substring(offset + deletedLength));
      assertThat(ClusterConfig.read(file).sites()).isNotEmpty();
    } catch (ConfigException e) {
      assertThat(e).hasMessageMatching("(?s).*\\.toml:\\d+: .+");
    } finally {
      Files.delete(file);
    }
  }

  private ClusterConfig readText(String text) throws IOException {
    return ClusterConfig.read(Files.writeString(directory.resolve("cluster.toml"), text));
  }

  private static String formatSite(String name, int port, String roundTrips) {
    StringBuilder text =
        new StringBuilder(
            "[[sites]]\nname = \"%s\"\nround_trips = {%s}\n".formatted(name, roundTrips));
    for (int index = 0; index < 2; index++) {
      int first = port + 10 * index;
      text.append(
          String.format(
              Locale.ROOT,
              """
          [[sites.storage_nodes]]
          name = "%1$s-%2$d"
          host = "127.0.0.1"
          native_port = %3$d
          http_port = %4$d
          resp_port = %5$d
          data_directory = "%1$s-%2$d"
          """,
              name,
              index,
              first,
              first + 1,
              first + 2));
    }
    return text
        + String.format(
            Locale.ROOT,
            """
        [[sites.queue_nodes]]
        name = "%1$s-queue"
        host = "127.0.0.1"
        bookie_port = %2$d1
        zookeeper_port = %2$d2
        quorum_port = %2$d3
        election_port = %2$d4
        repair_port = %2$d5
        data_directory = "%1$s-queue"
        """,
            name,
            port);
  }
}
