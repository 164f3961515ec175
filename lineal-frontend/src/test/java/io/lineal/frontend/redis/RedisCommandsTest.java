package io.lineal.frontend.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lineal.client.RefusedException;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.client.Write;
import io.lineal.config.Settings;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.frontend.net.ConnectionLimits;
import io.lineal.protocol.Key;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Key "b" (slot 3300) is in partition 0, and key "a" (slot 15495) in partition 1. */
final class RedisCommandsTest {
  @AutoClose private final TestNode node = new TestNode();
  @AutoClose private final TestSocket socket = new TestSocket(node.getConfig(0).respPort());

  RedisCommandsTest() throws IOException {}

  /** Runs lines of the form "command => start of the expected reply". */
  private void assertTranscript(String transcript) throws IOException {
    for (String line : transcript.lines().toList()) {
      String[] parts = line.split(" +=> ", 2);
      String reply = socket.call(parts[0]);
      if (parts[1].startsWith("-")) {
        assertThat(reply).as(parts[0]).startsWith(parts[1]);
      } else {
        assertThat(reply).as(parts[0]).isEqualTo(parts[1]);
      }
    }
  }

  @Test
  void timeToLiveIsCountedOnTheExpiryClock() throws IOException {
    socket.call("SET b x PXAT " + (TestNode.EXPIRY_CLOCK_MILLIS + 5000));

    assertTranscript("PTTL b => :5000");
  }

  @Test
  void runsNoCommandOfATransaction() throws IOException {
    assertTranscript(
        """
        multi      => -ERR transactions are not supported
        HSET a x 1 => -ERR transactions are not supported
        EXEC       => -ERR transactions are not supported
        EXISTS a   => :0
        MULTI      => -ERR transactions are not supported
        HSET a x 1 => -ERR transactions are not supported
        DISCARD    => -ERR transactions are not supported
        HSET a x 1 => :1
        """);
  }

  @Test
  void behavesLikeARedisHash() throws IOException {
    assertTranscript(
        """
        HGETALL a            => []
        TYPE a               => +none
        hset a x 1 y 2 x 3   => :2
        HSET a y 4 z ""      => :1
        HGET a x             => 3
        HMGET a y q x        => [4 $-1 3]
        HGETALL a            => [x 3 y 4 z ]
        HKEYS a              => [x y z]
        HVALS a              => [3 4 ]
        HLEN a               => :3
        HEXISTS a z          => :1
        EXISTS a {a}2 a      => :2
        TYPE a               => +hash
        HDEL a z z q         => :1
        HSETNX a x 9         => :0
        HSETNX a w text      => :1
        HINCRBY a x -5       => :-2
        HINCRBY a n 9223372036854775807 => :9223372036854775807
        HINCRBY a n 1        => -ERR increment or decrement would overflow
        HINCRBY a w 1        => -ERR hash value is not an integer
        HINCRBY a n 9223372036854775808 => -ERR value is not an integer
        DEL a a {a}2         => :1
        DEL a                => :0
        """);
  }

  @Test
  void deletesARecordWithItsLastField() throws IOException {
    assertTranscript(
        """
        HSET a x 1 => :1
        HDEL a x   => :1
        EXISTS a   => :0
        DEL a      => :0
        """);
    assertThat(node.getSite().get("a").isPresent()).isFalse();
  }

  @Test
  void createsNoStringOverOneThatHasExpiredOnlyByTheLocalClock() throws IOException {
    node.hideRecords();
    assertTranscript(
        """
        SET lock 1 NX => +OK
        SET lock 2 NX => $-1
        SETNX lock 3  => :0
        GET lock      => 1
        """);
  }

  @Test
  void createsAStringOverARecordWithoutFields() throws IOException {
    for (String key : List.of("a", "b", "c")) {
      node.getSite().write(key, Write.replace(Map.of()));
    }
    assertTranscript(
        """
        EXISTS a       => :0
        SETNX a 1      => :1
        SETNX a 2      => :0
        SET b 1 NX GET => $-1
        GET b          => 1
        SET c 1 XX GET => $-1
        EXISTS c       => :0
        """);
  }

  @Test
  void exposesVersions() throws IOException {
    assertTranscript(
        """
        RECORD.GET a                                 => [:0 []]
        RECORD.SET a IFVERSION 0 SITES 2 FIELDS x 1  => :1
        RECORD.SET a IFVERSION 0 FIELDS x 2          => -MISMATCH 1
        record.set a fields FIELDS 2                 => :2
        RECORD.GET a ATLEAST 2                       => [:2 [FIELDS 2 x 1]]
        RECORD.GET a ATLEAST 3                       => -REFUSED
        RECORD.GET a NEWEST                          => -ERR syntax error
        RECORD.SET a SITES 3 FIELDS x 1              => -ERR SITES is 3; expected 1 to 2
        RECORD.SET a IFVERSION -1 FIELDS x 1         => -ERR version is -1
        RECORD.SET a IFVERSION 2 x 1                 => -ERR syntax error
        RECORD.SET a FIELDS x 1 y                    => -ERR wrong number of arguments
        """);
  }

  @Test
  void keepsTheConnectionOpenAfterErrors() throws IOException {
    socket.send(TestSocket.encodeCommand("HSET", "a", "x", "v".repeat(3 << 20)));
    assertThat(socket.readReply()).startsWith("-ERR command exceeds the limit");
    assertTranscript(
        """
        "SET\\r\\n+OK" a 1 => -ERR unknown command 'SET  +OK'
        CLIENT KILL        => -ERR unknown subcommand
        HGET a             => -ERR wrong number of arguments for 'hget'
        HGET "" x          => -ERR key length is 0
        DEL a b            => -CROSSSLOT
        HELLO 4            => -NOPROTO
        PING               => +PONG
        QUIT               => +OK
        """);
    assertThat(socket.readToEnd()).isEmpty();
  }

  @Test
  void switchesToResp3AtThePositionOfHello() throws IOException {
    socket.send("HSET a x 1\r\nHGETALL a\r\nHELLO 3\r\nHGETALL a\r\nHGET a y\r\n");
    List<String> replies = socket.readReplies(5);
    assertThat(replies.get(2)).startsWith("{server lineal").contains("proto :3", "mode cluster");
    assertThat(replies).containsSubsequence(":1", "[x 1]", "{x 1}", "_");
  }

  @Test
  void describesTheKeysOfItsOwnCommands() throws IOException {
    assertThat(socket.call("COMMAND"))
        .contains("[record.set :-5 [+write] :1 :1 :1", "[del :-2 [+write] :1 :-1 :1");
  }

  @Test
  void redirectsOnlyToALiveLeader() throws IOException {
    node.setLeader(1, 1);
    assertThat(socket.call("HSET a x 1")).isEqualTo("-MOVED 15495 127.0.0.1:18012");
    assertThat(socket.call("CLUSTER SLOTS")).contains("[:8192 :16383 [127.0.0.1 :18012 ");
    assertThat(socket.call("CLUSTER NODES"))
        .containsSubsequence("myself,master", "0-8191\n", ":18012@", "8192-16383\n");
    assertThat(socket.call("CLUSTER SHARDS")).contains("slots [:8192 :16383]");

    node.setPeerReachable(false);
    assertThat(socket.call("HSET a x 1")).isEqualTo(":1");
    assertThat(socket.call("CLUSTER SLOTS")).contains(":8192 :16383").doesNotContain(":18012");
    assertThat(socket.call("CLUSTER NODES")).contains("8192-16383").doesNotContain(":18012");
    assertThat(socket.call("CLUSTER SHARDS")).doesNotContain(":18012");
    node.setLeader(1, -1);
    assertThat(socket.call("HGET a x")).isEqualTo("1");
  }

  @Test
  void ordersCommandsOnOneKeyWithoutDelayingOtherKeys() throws IOException {
    CompletableFuture<Boolean> firstWrite = node.getSite().holdNextWrite();
    socket.send("HSET a x 1\r\nHGET a x\r\nHSET a x 2\r\nHSET b x 3\r\nHGET a x\r\n");
    await().until(() -> node.getSite().get("b").isPresent());
    assertThat(node.getSite().get("a").isPresent()).isFalse();
    firstWrite.complete(true);
    assertThat(socket.readReplies(5)).containsExactly(":1", "1", ":0", ":1", "2");
  }

  @Test
  void refusesThePipelinedWritesThatFollowARefusedOne() throws IOException {
    node.getSite().failNextWrite(new RefusedException(Status.OVERLOADED));
    socket.send(
        "HSET a password old\r\n"
            + "PING\r\n".repeat(300)
            + "HSET a password new\r\nHSET b x 1\r\n");
    List<String> replies = socket.readReplies(303);
    assertThat(List.of(replies.getFirst(), replies.get(301)))
        .allMatch(reply -> reply.matches("-REFUSED the storage node is overloaded"));
    assertThat(replies.getLast()).isEqualTo(":1");
    assertThat(socket.call("HSET a password old")).isEqualTo(":1");
  }

  @Test
  void countsImmediateReadsAndTimesOtherOperations() throws IOException {
    assertThat(socket.call("HSET a x 1")).isEqualTo(":1");
    assertThat(socket.call("HGET a x")).isEqualTo("1");
    try (TestSocket http = new TestSocket(node.getConfig(0).httpPort())) {
      http.send("GET /metrics HTTP/1.0\r\n\r\n");
      assertThat(http.readToEnd())
          .containsPattern("frontend_immediate_reads_total.*\"redis\".*} 1")
          .containsPattern("frontend_request_seconds_count.*\"write\".*\"redis\".*} 1");
    }
  }

  @Test
  void neverInvitesARetryOfAWriteThatMayHaveApplied() throws IOException {
    node.getSite().failNextWrite(new UnknownOutcomeException());
    assertThat(socket.call("HINCRBY a n 1")).startsWith("-UNKNOWN");
    node.getSite().failNextWrite(new RefusedException(Status.UNREACHABLE));
    assertThat(socket.call("DEL a {a}2")).startsWith("-UNKNOWN");
  }

  @Test
  void incrementAddsToAConcurrentWrite() throws IOException {
    CompletableFuture<Boolean> increment = node.getSite().holdNextWrite();
    socket.send("HINCRBY a n 1\r\n");
    await().until(() -> increment.getNumberOfDependents() > 0);
    node.getSite().update("a", Map.of("n", "10"));
    increment.complete(true);
    assertThat(socket.readReply()).isEqualTo(":11");
  }

  @Test
  void scansTheMatchingKeysOfItsOwnSlots() throws IOException {
    node.setLeader(1, 1);
    List<String> keys =
        IntStream.range(0, 60).mapToObj(index -> (index % 2 == 0 ? "{a}" : "k") + index).toList();
    keys.forEach(key -> node.getSite().update(key, Map.of("x", "1")));

    List<String> found = scanKeys("COUNT 7 MATCH *[^0]", () -> {});
    assertThat(found)
        .containsExactlyInAnyOrderElementsOf(
            keys.stream()
                .filter(key -> !key.endsWith("0") && Key.of(key).getSlot() < Slots.COUNT / 2)
                .toList());
  }

  @Test
  void scanMissesNoKeyWhenALeaderChanges() throws IOException {
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "k" + index).toList();
    keys.forEach(key -> node.getSite().update(key, Map.of("x", "1")));

    // The client has already scanned node 1, which had no partition then.
    assertThat(scanKeys("COUNT 7", () -> node.setLeader(1, 1))).containsAll(keys);
  }

  private List<String> createKeys(String prefix) {
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> prefix + index).toList();
    keys.forEach(key -> node.getSite().update(key, Map.of("x", "1")));
    return keys;
  }

  @Test
  void scanCoversAPartitionThatACachedTopologyListsForThisPort() throws IOException {
    List<String> keys = createKeys("k");
    assertThat(socket.call("CLUSTER SLOTS")).doesNotContain(":18012");
    node.setLeader(1, 1);

    assertThat(scanKeys("COUNT 7", () -> {})).containsAll(keys);
  }

  @Test
  void scanCoversAPartitionThatWasHandedToAMasterThatIsAlreadyScanned() throws IOException {
    createKeys("k");
    node.setLeader(0, 1);
    node.setLeader(1, 1);
    node.getSite().update("b", Map.of("x", "1"));

    assertThat(scanKeys("COUNT 7", () -> {})).contains("b");
  }

  /** Behind a load balancer, each cursor can be that of another node. */
  @Test
  void scanEndsIfNoCursorIsKnown() throws IOException {
    List<String> keys = new ArrayList<>(createKeys("{b}"));
    keys.addAll(createKeys("{a}"));
    List<String> found = new ArrayList<>();
    long cursor = 0;
    for (int pageCount = 0; pageCount == 0 || cursor != 0; pageCount++) {
      assertThat(pageCount).isLessThan(keys.size());
      long foreignCursor = cursor == 0 ? 0 : Slots.COUNT + cursor % Slots.COUNT;
      List<String> words = List.of(socket.call("SCAN " + foreignCursor).split("[\\[\\] ]+"));
      cursor = Long.parseLong(words.get(1));
      found.addAll(words.subList(2, words.size()));
    }

    assertThat(found).containsAll(keys);
  }

  private List<String> scanKeys(String options, Runnable afterPage) throws IOException {
    List<String> found = new ArrayList<>();
    String cursor = "0";
    do {
      List<String> words =
          List.of(socket.call("SCAN " + cursor + " " + options).split("[\\[\\] ]+"));
      cursor = words.get(1);
      found.addAll(words.subList(2, words.size()));
      afterPage.run();
    } while (!cursor.equals("0"));
    return found;
  }

  /** The slot's keys have twice the bytes of the port's buffers. */
  @Test
  void scanWithAnUnknownCursorReturnsALargeSlotInParts() throws IOException {
    Duration timeout = Duration.ofMinutes(1);
    List<String> keys =
        IntStream.range(0, 20_000).mapToObj(index -> "{b}" + "x".repeat(50) + index).toList();
    try (TestNode limited =
            new TestNode(Settings.DEFAULTS, new ConnectionLimits(8, 1 << 20, timeout, timeout));
        TestSocket connection = new TestSocket(limited.getConfig(0).respPort())) {
      keys.forEach(key -> limited.getSite().update(key, Map.of("x", "1")));
      List<String> found = new ArrayList<>();
      String cursor = Integer.toString(Slots.COUNT + Key.of("b").getSlot());
      while (!cursor.equals("0")) {
        String reply = connection.call("SCAN " + cursor);
        assertThat(reply).startsWith("[");
        List<String> words = List.of(reply.split("[\\[\\] ]+"));
        cursor = words.get(1);
        found.addAll(words.subList(2, words.size()));
      }

      assertThat(found.stream().sorted()).isEqualTo(keys.stream().sorted().toList());
    }
  }

  @Test
  void evictsACursorForManyScansButNotForManyPagesOfOne() {
    ScanCursors cursors = new ScanCursors();
    ScanCursors.State state = new ScanCursors.State(ScanPosition.after(Key.of("b")), List.of(0, 1));
    long slowCursor = cursors.createCursor(state, 0);
    long fastCursor = 0;
    for (int index = 0; index < 2 * ScanCursors.CAPACITY; index++) {
      fastCursor = cursors.createCursor(state, fastCursor);
    }
    assertThat(cursors.findState(slowCursor)).isEqualTo(state);

    for (int index = 0; index < ScanCursors.CAPACITY; index++) {
      cursors.createCursor(state, 0);
    }
    assertThat(cursors.findState(slowCursor)).isNull();
    assertThat(slowCursor % Slots.COUNT).isEqualTo(3300);
    assertThat(ScanCursors.getBucket(slowCursor)).isZero();
  }

  @Test
  void refusesAPatternAboveItsLimit() throws IOException {
    assertThat(socket.call("SCAN 0 MATCH *[" + "Z".repeat(GlobPattern.MAX_PATTERN_BYTES) + "]"))
        .startsWith("-ERR the length of the pattern");
  }

  @Test
  void refusesCommandsInTheBodyOfAnHttpRequest() throws IOException {
    socket.send("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nHSET a x 1\r\n");
    assertThat(socket.readToEnd())
        .isEqualTo("-ERR Protocol error: received an HTTP request on the Redis port\r\n");
    assertThat(node.getSite().get("a").isPresent()).isFalse();
  }
}
