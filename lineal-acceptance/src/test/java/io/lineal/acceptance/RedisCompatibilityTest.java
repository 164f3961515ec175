package io.lineal.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Strings and expiry times on the standalone Redis port, with Valkey as the reference. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
final class RedisCompatibilityTest {
  /** Keys "a" and "b" have different leaders. Times are absolute wherever a reply shows them. */
  private static final String COMMANDS =
      """
      GET a; STRLEN a; TYPE a; TTL a; PTTL a; EXPIRETIME a; EXPIRE a 100; PERSIST a; GETDEL a
      SET a 1 XX; SET a 1 NX; SET a 2 NX; SETNX a 3; SET a 4 XX; GET a; TYPE a; TTL a; PERSIST a
      SET b ""; GET b; STRLEN b; EXISTS a b c; MGET a c b; GETSET a 5; SET a 6 GET; SET a 7 NX GET
      SET c 1 XX GET; SET c 1 NX GET; GETDEL c; GETDEL c; DEL a b c; GETSET a 8
      INCR a; INCRBY a -20; DECR a; DECRBY a 5; INCR n; SET n x; INCR n; INCRBY a x
      SET n 9223372036854775807; INCR n; DECRBY a -9223372036854775808
      SET a 1 EXAT 4000000000; EXPIRETIME a; PEXPIRETIME a; INCR a; EXPIRETIME a
      SET a 2 KEEPTTL; EXPIRETIME a; SET a 3; EXPIRETIME a; SET a 1 PXAT 4000000000600; EXPIRETIME a
      EXPIREAT a 4000000005 NX; EXPIREAT a 4000000005 XX; EXPIREAT a 4000000004 GT
      EXPIREAT a 4000000006 gt; EXPIREAT a 4000000007 LT; PEXPIREAT a 4000000001000 XX LT
      EXPIREAT a 4000000001; EXPIRETIME a; PERSIST a; EXPIRE a 100 XX; EXPIRE a 100 GT
      EXPIRE a 100 XX LT; EXPIRE a 100 LT; PEXPIRE a 200000 GT; EXPIRE a 1 NX XX; EXPIRE a 1 GT LT
      GETEX a; GETEX a EXAT 4000000009; EXPIRETIME a; GETEX a PERSIST; TTL a; GETEX c EX 5; EXISTS c
      EXPIRE a 0; GET a; TTL a; INCR a; TTL a; EXPIREAT a -5; SETNX a 9; SET a 1 PXAT 1; EXISTS a
      SETEX a 100 x; PERSIST a; PSETEX a 100000 y; GET a; PERSIST a; SET a 1 ex 100 nx; GET a
      SETEX a 0 x; SET a 1 EX -1; SET a 1 EX; SET a 1 EX 1.5; SET a 1 NX XX; SET a 1 EX 1 KEEPTTL
      SET a 1 EX 9223372036854775807; SET a 1 LATER; GETEX a EX; GET a
      HSET h f 1; TYPE h; GET h; STRLEN h; GETDEL h; SET h 1 GET; MGET h a; SETNX h 1
      EXPIREAT h 4000000000; HSET h g 2; HDEL h f; EXPIRETIME h; PEXPIRE h -1; HSET h k 3; HGETALL h
      HSET h _string 1; GETDEL h; HLEN h; SET h 1; TYPE h
      HSET h f 1; HMSET h f 1; HSETNX h f 1; HINCRBY h f 1; GET h
      HSET e f 1; INCR e; DECRBY e 2; EXPIRE e 100; HDEL e f g; TTL e; HSET e f 2; TTL e; HDEL e f
      """;

  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(TestClusters.createTwoSiteOptions(/* partitionCount= */ 2));

  @TempDir private Path directory;

  RedisCompatibilityTest() throws IOException {}

  @Test
  void repliesAsValkeyDoes() throws IOException {
    List<String> commands = List.of(COMMANDS.strip().split("; |\n", -1));
    Path socket = directory.resolve("socket");
    Process valkey =
        new ProcessBuilder(
                "valkey-server", "--port", "0", "--save", "", "--unixsocket", socket.toString())
            .start();
    try {
      await().until(() -> Files.exists(socket));
      List<String> expected =
          readReplies(startClient(addEchoes(commands), "-s", socket.toString()));

      assertThat(expected).hasSizeGreaterThan(2 * commands.size());
      assertThat(readReplies(startClient(addEchoes(commands), "-p", getPort(0))))
          .containsExactlyElementsOf(expected);
    } finally {
      valkey.destroyForcibly();
    }
  }

  @Test
  void oneOfRacingClientsAtTwoSitesGetsEachToken() throws IOException {
    List<String> keys = IntStream.range(0, 30).mapToObj(index -> "token" + index).toList();
    List<String> writes = keys.stream().map(key -> "SET " + key + " " + key).toList();
    assertThat(readReplies(startClient(writes, "-p", getPort(0)))).containsOnly("OK");
    Process scan =
        new ProcessBuilder("redis-cli", "-p", getPort(0), "--scan", "--pattern", "token*").start();
    assertThat(readReplies(scan)).containsExactlyInAnyOrderElementsOf(keys);

    List<Process> clients = new ArrayList<>();
    for (int nodeIndex = 0; nodeIndex < 4; nodeIndex++) {
      clients.add(
          startClient(
              keys.stream().map(key -> "GETDEL " + key).toList(), "-p", getPort(nodeIndex)));
    }

    assertThat(clients.stream().flatMap(client -> readReplies(client).stream()))
        .filteredOn(reply -> !reply.equals("(nil)"))
        .containsExactlyInAnyOrderElementsOf(keys.stream().map(key -> '"' + key + '"').toList());
  }

  private String getPort(int nodeIndex) {
    return Integer.toString(
        cluster.getConfig().getStorageNodes().get(nodeIndex).standaloneRespPort());
  }

  /** Labels each reply, so that a difference names its command. */
  private static List<String> addEchoes(List<String> commands) {
    return commands.stream().map(command -> "ECHO '" + command + "'\n" + command).toList();
  }

  private Process startClient(List<String> commands, String option, String address)
      throws IOException {
    Path input = Files.write(Files.createTempFile(directory, "commands", null), commands);
    return new ProcessBuilder("redis-cli", "--no-raw", option, address)
        .redirectInput(input.toFile())
        .start();
  }

  /** Omits the text after an error's code, and the duration that follows a slow reply. */
  private static List<String> readReplies(Process client) {
    return client
        .inputReader(UTF_8)
        .lines()
        .filter(line -> !line.matches("\\([0-9.]+s\\)"))
        .map(line -> line.replaceFirst("(\\(error\\) [A-Z]+) .*", "$1"))
        .toList();
  }
}
