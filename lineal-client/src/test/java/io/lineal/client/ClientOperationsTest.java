package io.lineal.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.lineal.client.ScriptedNode.Attempt;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.ScanPageFrame;
import io.lineal.protocol.wire.StatusFrame;
import io.lineal.protocol.wire.StatusRequestFrame;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

final class ClientOperationsTest extends ScriptedSite {
  @Test
  void readReturnsFields() {
    leader.setHandler(attempt -> attempt.reply(Status.OK, encodeRecord(3, "Ada")));
    VersionedRecord record = client.get("user:1");
    assertThat(record.toMap()).isEqualTo(Map.of("name", "Ada"));
    assertThat(record.getString("name")).isEqualTo("Ada");
    assertThat(record.getString("email")).isNull();
    assertThat(record).hasToString("user:1 at version 3");
  }

  @Test
  void borrowedRecordIsUsableOnlyAsItsReadCompletes() throws Exception {
    CompletableFuture<VersionedRecord> read =
        client.getAsync(KEY, ReadOptions.ANY.withBorrowedRecord());
    CompletableFuture<Map<String, String>> fields = read.thenApply(VersionedRecord::toMap);
    leader.takeAttempt().reply(Status.OK, encodeRecord(3, "Ada"));

    assertThat(fields.join()).isEqualTo(Map.of("name", "Ada"));
    client.getIoExecutor().submit(() -> {}).get();
    assertThatThrownBy(read.join()::toMap).hasMessageContaining("borrowed record");
  }

  /** Each callback starts the next read, so that calls are reused, also after failures. */
  @Test
  void callbacksGetTheirOwnOutcomes() {
    leader.setHandler(
        attempt -> {
          String key = attempt.getRead().key().toString();
          if (key.endsWith("3")) {
            attempt.reply(Status.OVERLOADED);
          } else {
            attempt.reply(
                Status.OK, encodeRecord(1, key.endsWith("7") ? key + " ".repeat(40_000) : key));
          }
        });
    Map<String, String> outcomes = new ConcurrentHashMap<>();
    IntStream.range(0, 10).forEach(chain -> readInChain(100 * chain, outcomes));

    await().until(() -> outcomes.size() == 1000);
    assertThat(outcomes)
        .allSatisfy(
            (key, outcome) ->
                assertThat(outcome).isEqualTo(key.endsWith("3") ? "RefusedException" : key));
  }

  private void readInChain(int number, Map<String, String> outcomes) {
    String key = "user:" + number;
    client.getBorrowed(
        Key.of(key),
        ReadOptions.MONOTONIC,
        null,
        (index, record, failure) -> {
          if ((number + 1) % 100 != 0) {
            readInChain(number + 1, outcomes);
          }
          outcomes.merge(
              key,
              record == null
                  ? requireNonNull(failure).getClass().getSimpleName()
                  : requireNonNull(record.getString("name")).strip(),
              String::concat);
        });
  }

  @Test
  void multiReadLendsEachRecordAndSurvivesAFailingCallback() throws Exception {
    leader.setHandler(
        attempt -> attempt.reply(Status.OK, encodeRecord(1, attempt.getRead().key().toString())));
    Map<Integer, VersionedRecord> records = new ConcurrentHashMap<>();
    Map<Integer, String> names = new ConcurrentHashMap<>();

    client.getAllBorrowed(
        List.of(Key.of("a"), Key.of("b"), Key.of("c")),
        ReadOptions.MONOTONIC,
        (index, record, failure) -> {
          records.put(index, requireNonNull(record));
          names.merge(index, requireNonNull(record.getString("name")), String::concat);
          if (index == 0) {
            throw new IllegalStateException("the test's callback fails");
          }
        });

    await().until(() -> names.size() == 3);
    client.getIoExecutor().submit(() -> {}).get();
    assertThat(names).isEqualTo(Map.of(0, "a", 1, "b", 2, "c"));
    assertThat(records.values())
        .allSatisfy(record -> assertThatThrownBy(record::toMap).hasMessageContaining("borrowed"));
  }

  @Test
  void concurrentReadsEachGetTheirOwnReply() {
    leader.setHandler(
        attempt -> attempt.reply(Status.OK, encodeRecord(1, attempt.getRead().key().toString())));
    List<Boolean> matches =
        IntStream.range(0, 20_000)
            .parallel()
            .mapToObj(index -> client.getAsync(Key.of("user:" + index), ReadOptions.MONOTONIC))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .map(record -> record.getKey().toString().equals(record.getString("name")))
            .toList();
    assertThat(matches).containsOnly(true);
  }

  @Test
  void lateReplyDoesNotCompleteAnotherCall() throws Exception {
    awaitRoundTrip();
    CompletableFuture<VersionedRecord> expired =
        client.getAsync(KEY, ReadOptions.LATEST.withTimeout(Duration.ofMillis(300)));
    Attempt expiredAttempt = leader.takeAttempt();
    assertRefused(expired, Status.DEADLINE_EXCEEDED);
    CompletableFuture<VersionedRecord> read = client.getAsync(KEY, ReadOptions.LATEST);
    Attempt attempt = leader.takeAttempt();
    expiredAttempt.reply(Status.OK, 1);
    attempt.reply(Status.OK, 2);
    assertThat(read.join().getVersion()).isEqualTo(2);
  }

  @Test
  void multiReadAnswersPerKey() {
    leader.setHandler(
        attempt ->
            attempt.reply(attempt.getRead().key().equals(KEY) ? Status.OK : Status.UNREACHABLE, 4));
    List<ReadResult> results = client.getAll(List.of(Key.of("other"), KEY), ReadOptions.LATEST);
    assertThat(results.get(0).failure()).isInstanceOf(RefusedException.class);
    assertThat(results.get(1).getOrThrow().getVersion()).isEqualTo(4);
  }

  @Test
  void multiReadIsOneFrameAndRetriesOnlyTheRefusedKey() throws Exception {
    List<Key> keys = IntStream.range(0, 20).mapToObj(index -> Key.of("key" + index)).toList();
    CompletableFuture<List<ReadResult>> read =
        client.createSession().getAllAsync(keys, ReadOptions.MONOTONIC);
    for (int index = 0; index < keys.size(); index++) {
      leader.takeAttempt().reply(index == 7 ? Status.NOT_LEADER : Status.OK, index);
    }
    Attempt retry = leader.takeAttempt();
    retry.reply(Status.OK, 7);

    assertThat(retry.getRead().key()).isEqualTo(keys.get(7));
    assertThat(read.join().stream().map(result -> (int) result.getOrThrow().getVersion()))
        .containsExactlyElementsOf(IntStream.range(0, 20).boxed().toList());
    assertThat(leader.getMultiReadSizes()).containsExactly(20, 1);
  }

  @Test
  void largestMultiReadFitsItsFrames() {
    leader.setHandler(attempt -> attempt.reply(Status.OK, 4));
    List<Key> keys =
        Collections.nCopies(Limits.MAX_MULTI_READ_KEYS, Key.of("k".repeat(Limits.MAX_KEY_BYTES)));
    String[] names = new String[Limits.MAX_FIELD_COUNT];
    Arrays.fill(names, "n".repeat(Limits.MAX_FIELD_NAME_BYTES));

    assertThat(client.getAll(keys, ReadOptions.MONOTONIC.withFields(names)))
        .hasSameSizeAs(keys)
        .allMatch(result -> result.failure() == null);
  }

  @Test
  void shortTimeoutExpiresBeforeTheLongOneOfAnEarlierCall() throws Exception {
    CompletableFuture<VersionedRecord> longRead = client.getAsync(KEY, ReadOptions.MONOTONIC);
    Attempt attempt = leader.takeAttempt();
    await().until(() -> leader.getPingCount() >= 2);

    assertRefused(
        client.getAsync(KEY, ReadOptions.MONOTONIC.withTimeout(Duration.ofMillis(20))),
        Status.DEADLINE_EXCEEDED);

    attempt.reply(Status.OK, 1);
    assertThat(longRead.join().getVersion()).isEqualTo(1);
  }

  @Test
  void restoredSessionReadsAtLeastItsWrite() throws Exception {
    Session session = client.createSession();
    CompletableFuture<WriteResult> write = session.writeAsync(KEY, UPDATE);
    leader.takeAttempt().reply(Status.OK, 8);
    write.join();

    Session restored = client.restoreSession(session.getToken().encode());
    CompletableFuture<VersionedRecord> read = restored.getAsync(KEY, ReadOptions.MONOTONIC);
    Attempt attempt = leader.takeAttempt();
    attempt.reply(Status.OK, 9);
    read.join();
    assertThat(attempt.getRead().minVersion()).isEqualTo(8);
    assertThat(restored.getToken().getVersion(KEY)).isEqualTo(9);
  }

  @Test
  void slowReadDoesNotRelistEvictedKeyAtLowerVersion() throws Exception {
    Session session = client.createSession();
    CompletableFuture<VersionedRecord> slowRead = session.getAsync(KEY, ReadOptions.MONOTONIC);
    Attempt slowAttempt = leader.takeAttempt();
    leader.setHandler(attempt -> attempt.reply(Status.OK, 5));
    session.write(KEY, UPDATE);
    for (int index = 0; index < SessionToken.MAX_KEY_COUNT; index++) {
      session.get("other:" + index);
    }
    slowAttempt.reply(Status.OK, 4);
    slowRead.join();
    assertThat(session.getToken().constrainRead(KEY, ReadOptions.MONOTONIC))
        .isEqualTo(ReadOptions.LATEST);
  }

  @Test
  void monotonicReadWithOverflowedTokenWaitsUntilSiteHasLatestVersion() throws Exception {
    SessionToken token = client.createSession().getToken();
    for (int index = 0; index <= SessionToken.MAX_KEY_COUNT; index++) {
      token = token.withVersion(Key.of("other:" + index), 1);
    }
    CompletableFuture<VersionedRecord> read =
        client.restoreSession(token).getAsync(KEY, ReadOptions.MONOTONIC);
    Attempt latest = leader.takeAttempt();
    latest.reply(Status.OK, 8);
    Attempt local = leader.takeAttempt();
    local.reply(Status.OK, 9);
    assertThat(latest.getRead().level()).isEqualTo(ReadOptions.LATEST.level());
    assertThat(local.getRead().level()).isEqualTo(ReadOptions.MONOTONIC.level());
    assertThat(local.getRead().minVersion()).isEqualTo(8);
    assertThat(read.join().getVersion()).isEqualTo(9);
  }

  @Test
  void tokenOfAnotherClusterIsRejected() {
    String token = SessionToken.createEmpty(ScriptedNode.CLUSTER_ID + 1).encode();
    assertThatThrownBy(() -> client.restoreSession(token))
        .isInstanceOf(InvalidTokenException.class)
        .hasMessageContaining("another cluster");
  }

  @Test
  void sessionThatPrecedesTheClusterIdWaitsForItAndNamesIt() {
    leader.setHandler(attempt -> attempt.reply(Status.OK, 8));
    leader.publishTopology(createTopology(/* clusterId= */ 0, 0, 1));
    standby.publishTopology(createTopology(/* clusterId= */ 0, 0, 1));
    try (LinealClient early = createBuilder().connect()) {
      Session session = early.createSession();
      assertRefused(
          session.getAsync(KEY, ReadOptions.ANY.withTimeout(Duration.ofMillis(300))),
          Status.DEADLINE_EXCEEDED);

      leader.publishTopology(createTopology(0, 1));
      session.write(KEY, UPDATE);

      assertThat(early.awaitClusterId()).isEqualTo(ScriptedNode.CLUSTER_ID);
      assertThat(session.getToken().getClusterId()).isEqualTo(ScriptedNode.CLUSTER_ID);
      assertThat(session.getToken().getVersion(KEY)).isEqualTo(8);
    }
  }

  @Test
  void tokenThatPrecedesTheClusterIdIsUsedOnlyOnceItIsChecked() {
    leader.setHandler(attempt -> attempt.reply(Status.OK, 8));
    leader.publishTopology(createTopology(/* clusterId= */ 0, 0, 1));
    standby.publishTopology(createTopology(/* clusterId= */ 0, 0, 1));
    try (LinealClient early = createBuilder().connect()) {
      Session foreign = early.restoreSession(SessionToken.createEmpty(1).withVersion(KEY, 1));
      Session own = early.restoreSession(SessionToken.createEmpty(ScriptedNode.CLUSTER_ID));
      var earlyRead = foreign.getAsync(KEY, ReadOptions.DEFAULT);

      leader.publishTopology(createTopology(0, 1));
      early.awaitClusterId();

      assertRefused(earlyRead, Status.UNREACHABLE);
      awaitFailure(foreign.getAsync(KEY, ReadOptions.DEFAULT), InvalidTokenException.class);
      awaitFailure(
          foreign.getAllAsync(List.of(KEY), ReadOptions.DEFAULT), InvalidTokenException.class);
      awaitFailure(foreign.writeAsync(KEY, UPDATE), InvalidTokenException.class);
      assertThat(own.write(KEY, UPDATE).version()).isEqualTo(8);
    }
  }

  @Test
  void secondConditionIsRefusedUnlessItIsAnotherVersion() {
    assertThatThrownBy(() -> UPDATE.ifVersion(7).ifPresent()).hasMessageContaining("one condition");
    assertThatThrownBy(() -> UPDATE.ifAbsent().ifVersion(7)).hasMessageContaining("one condition");
    assertThatThrownBy(() -> UPDATE.ifAbsent().ifPresent()).hasMessageContaining("one condition");
    assertThat(UPDATE.ifVersion(7).ifVersion(8).toRequest(0, KEY, 0, 0).condition()).isEqualTo(8);
  }

  @Test
  void textWithAnUnpairedSurrogateIsRefused() {
    String text = "ada\uD83D";
    List<ThrowingCallable> calls =
        List.of(
            () -> Key.of(text),
            () -> Write.update(Map.of(text, "value")),
            () -> Write.replace(Map.of("name", text)),
            () -> Write.update(Map.of(), List.of(text)),
            () -> Write.increment(text, 1),
            () -> Write.setIfAbsent(text, "value"),
            () -> Write.setIfAbsent("name", text),
            () -> ReadOptions.ANY.withFields(text),
            () -> new VersionedRecord(KEY, encodeRecord(1, "Ada")).getString(text));

    calls.forEach(call -> assertThatThrownBy(call).hasMessageContaining("unpaired surrogate"));
    assertThat(Key.of(text + "\uDE00").getBytes()).hasSize(7);
  }

  @Test
  void fieldsBuilderIsUnaffectedByAReusedBuffer() {
    byte[] buffer = {'a'};
    FieldsBuilder builder = new FieldsBuilder().set(buffer, buffer);
    buffer[0] = 'b';

    assertThat(builder.set(buffer, buffer).build())
        .isEqualTo(Write.replace(Map.of("a", "a", "b", "b")).toRequest(0, KEY, 0, 0).fields());
  }

  @Test
  void fieldNamesCountTowardsTheBytesInFlight() {
    ReadOptions options = ReadOptions.ANY.withFields(Collections.nCopies(1000, new byte[200]));
    leader.setHandler(attempt -> attempt.reply(Status.OK, 1));
    try (LinealClient limited = createBuilder().maxInFlightBytes(2 << 20).connect()) {
      // On the I/O thread, no read ends before the last one has started.
      var reads =
          CompletableFuture.supplyAsync(
              () -> Stream.generate(() -> limited.getAsync(KEY, options)).limit(20).toList(),
              limited.getIoExecutor());

      assertRefused(reads.join().get(19), Status.OVERLOADED);
    }
  }

  @Test
  void scanOmitsTombstonesHonoursLimitAndCrossesPartitions() {
    List<ScanPage.Entry> entries =
        List.of(
            new ScanPage.Entry(Key.of("deleted"), RecordFormat.createHeader(2, 0)),
            new ScanPage.Entry(KEY, encodeRecord(1, "Ada")),
            new ScanPage.Entry(Key.of("last"), encodeRecord(1, "Grace")));
    leader.setHandler(
        attempt ->
            attempt.send(
                new ScanPageFrame(
                    ((ScanFrame) attempt.frame()).requestId(), new ScanPage(entries, null))));
    ScanPosition secondPartition = ScanPosition.atSlot(Slots.COUNT / 2);

    RecordPage limited = client.scan(ScanPosition.atSlot(0), 1);
    assertThat(limited.records()).extracting(VersionedRecord::getKey).containsExactly(KEY);
    assertThat(limited.next()).usingRecursiveComparison().isEqualTo(ScanPosition.after(KEY));
    assertThat(client.scan(ScanPosition.atSlot(0), 10).next()).isEqualTo(secondPartition);
    assertThat(client.scan(secondPartition, 10).next()).isNull();

    RecordPage replicaPage = client.getAdmin().scanNodeAsync(0, ScanPosition.atSlot(0), 10).join();
    assertThat(replicaPage.records()).hasSize(3);
    assertThat(replicaPage.next()).isNull();
  }

  @Test
  void nodeStatusComesFromChosenNode() {
    standby.setHandler(
        attempt ->
            attempt.send(
                new StatusFrame(((StatusRequestFrame) attempt.frame()).requestId(), "{}")));
    assertThat(client.getAdmin().getNodeStatusAsync(1).join()).isEqualTo("{}");
  }

  @Test
  void callsBeyondInFlightLimitsAreRefusedAtOnce() throws Exception {
    try (LinealClient limited =
        createBuilder().maxInFlightRequests(1).maxInFlightBytes(100).connect()) {
      assertRefused(
          limited.writeAsync(KEY, Write.update(Map.of("name", "x".repeat(100)))), Status.TOO_LARGE);
      CompletableFuture<WriteResult> admitted = limited.writeAsync(KEY, UPDATE);
      assertRefused(limited.getAsync(KEY, ReadOptions.ANY), Status.OVERLOADED);
      Attempt attempt = leader.takeAttempt();
      leader.setHandler(read -> read.reply(Status.OK, 1));
      attempt.reply(Status.OK, 1);
      admitted.join();
      assertThat(limited.get("user:1").getVersion()).isEqualTo(1);
    }
  }

  @Test
  void onlyFaultsAndOverloadsAreTransient() {
    leader.setHandler(attempt -> attempt.reply(Status.OVERLOADED));
    assertThat(catchRefusal().isTransient()).isTrue();
    leader.setHandler(attempt -> attempt.reply(Status.VERSION_NOT_FOUND, 1));
    assertThat(catchRefusal().isTransient()).isFalse();
    client.close();
    assertThat(catchRefusal().isTransient()).isFalse();
  }

  private RefusedException catchRefusal() {
    return catchThrowableOfType(RefusedException.class, () -> client.get("user:1"));
  }

  @Test
  void blockingOnIoThreadThrows() {
    leader.setHandler(attempt -> attempt.reply(Status.OK, 1));
    assertThatThrownBy(client.getIoExecutor().submit(() -> client.get("user:1"))::get)
        .hasMessageContaining("I/O thread");
    assertThatThrownBy(
            client
                    .getIoExecutor()
                    .submit(
                        () ->
                            client
                                .getAsync(KEY, ReadOptions.LATEST)
                                .thenApply(VersionedRecord::getVersion)
                                .join())
                ::get)
        .hasMessageContaining("I/O thread");
  }

  @Test
  void closeLetsStartedCallEndAndRefusesNewOnes() throws Exception {
    CompletableFuture<WriteResult> write = client.writeAsync(KEY, UPDATE);
    Attempt attempt = leader.takeAttempt();
    client.getIoExecutor().submit(client::close).get();
    assertRefused(client.getAsync(KEY, ReadOptions.ANY), Status.UNREACHABLE);
    attempt.reply(Status.OK, 1);
    assertThat(write.join().version()).isEqualTo(1);
  }

  @Test
  void closingClientLeavesSharedIoThreadRunning() {
    leader.setHandler(attempt -> attempt.reply(Status.OK, 1));
    try (LinealClient guest = createBuilder().shareIoThread(client).connect()) {
      assertThat(guest.getIoExecutor()).isSameAs(client.getIoExecutor());
      assertThat(guest.get("user:1").getVersion()).isEqualTo(1);
    }
    assertThat(client.get("user:1").getVersion()).isEqualTo(1);
  }

  private static byte[] encodeRecord(long version, String name) {
    byte[] header = new byte[RecordFormat.HEADER_BYTES];
    RecordFormat.setState(header, version, 0, true);
    byte[] fields = new FieldsBuilder().set("name".getBytes(UTF_8), name.getBytes(UTF_8)).build();
    return ByteBuffer.allocate(header.length + fields.length).put(header).put(fields).array();
  }
}
