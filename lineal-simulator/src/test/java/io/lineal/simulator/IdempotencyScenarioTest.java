package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.format.Change;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.Counters;
import io.lineal.protocol.IdempotencyStamp;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * T7 to T9. {@link KeyChecker} compares every final reply with the logged result, so the scripts
 * assert only which status a repeat gets.
 */
class IdempotencyScenarioTest extends ScriptedScenario {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final int MEMORY_BYTES = 144_000;

  /** Four fifths of the entries of 72 bytes that fit into half of the memory. */
  private static final int MAX_KEY_COUNT = 800;

  private long clockErrorMillis;

  IdempotencyScenarioTest() {
    super(
        new Configuration(
                List.of(2, 2, 2),
                /* importsByValue= */ true,
                /* suspicionTimeout= */ Duration.ofMillis(250),
                /* historyBytes= */ 4000,
                MEMORY_BYTES,
                /* retentionBytes= */ 4000,
                /* maxLogBytes= */ 1 << 30,
                FaultRates.NONE)
            .withTombstoneRetention(Configuration.SHORT_TOMBSTONE_RETENTION));
  }

  @BeforeEach
  void insertRecord() {
    insertKeyThrough(1);
  }

  @Test
  void repeatsGetTheFirstResultsAtEverySiteAfterAFailoverAndMoves() {
    List<Write> writes = sendAppliedAndRejectedWrites();

    cluster.selectLeader(0).crash();
    awaitVersion(moveKey(KEY, 1));
    awaitVersion(moveKey(KEY, 2));
    advanceToKeyAge(writes.getFirst(), 58);

    IntStream.range(0, 3).forEach(site -> assertFirstResults(site, writes));
  }

  @Test
  void repeatsGetTheFirstResultsAfterTheLogIsTrimmedAndTheSiteRestarts() {
    List<Write> writes = sendAppliedAndRejectedWrites();
    long position = cluster.selectLeader(0).getStatus().position();
    writeUntilCheckpointed(position);

    restartSiteZero();

    assertFirstResults(0, writes);
  }

  @Test
  void copiedStandbyHasTheMutationsAndRefusesTheRejections() {
    Write rejected = createRejectedWrite();
    assertThat(send(0, rejected)).isEqualTo(Status.CONDITION_FAILED);
    Write absentDelete = createKeyedWrite(Key.of("absent"), Operation.DELETE, /* ageMillis= */ 0);
    assertThat(send(0, absentDelete)).isEqualTo(Status.UNCHANGED);
    Write increment = createIncrement(KEY);
    assertThat(send(0, increment)).isEqualTo(Status.OK);
    Node leader = cluster.selectLeader(0);
    writeUntilCheckpointed(leader.getStatus().position());
    restartWithEmptyDisks(cluster.getNodes(0).stream().filter(node -> node != leader).toList());
    liveness.checkConvergence();

    leader.crash();

    assertThat(send(0, increment)).isEqualTo(Status.OK);
    assertThat(send(0, rejected)).isEqualTo(Status.CONDITION_FAILED);
    assertThat(send(0, absentDelete)).isEqualTo(Status.KEY_EXPIRED);
    assertThat(send(0, createIncrement(KEY))).isEqualTo(Status.OK);
  }

  @Test
  void concurrentAttemptsAtAllSitesGetOneResult() {
    Write increment = createIncrement(KEY);
    Write rejected = createRejectedWrite();
    List<Client.Call> calls = new ArrayList<>();
    for (int site = 0; site < 3; site++) {
      calls.addAll(List.of(client.write(site, rejected), client.write(site, increment)));
      calls.addAll(List.of(client.write(site, rejected), client.write(site, increment)));
    }
    waitUntil(() -> calls.stream().allMatch(Client.Call::isDone));

    assertThat(calls).allMatch(call -> call.getFinalReply() != null);
    assertThat(increment.version).isEqualTo(4);
  }

  @Test
  void anotherRequestWithTheSameKeyIsRefused() {
    for (Write write : sendAppliedAndRejectedWrites()) {
      IdempotencyStamp stamp = requireNonNull(write.request.stamp());
      write.request =
          write.request.withStamp(
              new IdempotencyStamp(stamp.createdMillis(), stamp.fingerprint() + 1, 0));

      assertThat(send(2, write)).isEqualTo(Status.KEY_REUSED);
    }
  }

  @Test
  void provisionalFailureIsNotRecordedAndATagIs() {
    Write write = createRejectedWrite();
    IdempotencyStamp stamp = requireNonNull(write.request.stamp());
    List<Integer> tags = new ArrayList<>();
    for (int tag : List.of(IdempotencyStamp.PROVISIONAL_TAG, 7, IdempotencyStamp.PROVISIONAL_TAG)) {
      write.request = write.request.withStamp(stamp.withTag(tag));
      tags.add(awaitReply(1, write).affectedCount());
    }

    assertThat(tags).containsExactly(IdempotencyStamp.PROVISIONAL_TAG, 7, 7);
  }

  @Test
  void keyIsAcceptedOnlyWithinItsValidity() {
    assertThat(send(1, createKeyedWrite(KEY, Operation.INCREMENT, -4000))).isEqualTo(Status.OK);
    assertThat(send(1, createKeyedWrite(KEY, Operation.INCREMENT, 60_000))).isEqualTo(Status.OK);
    assertThat(send(1, createKeyedWrite(KEY, Operation.INCREMENT, -6000)))
        .isEqualTo(Status.KEY_IN_FUTURE);
    assertThat(send(1, createKeyedWrite(KEY, Operation.INCREMENT, 66_000)))
        .isEqualTo(Status.KEY_EXPIRED);
  }

  @Test
  void backwardStepRevivesNoKeyAfterARestartOrAMove() {
    List<Write> writes = sendAppliedAndRejectedWrites();
    environment.loop.runFor(70 * SECOND);
    writeUntilCheckpointed(cluster.selectLeader(0).getStatus().position());

    stepAllClocksTo(requireNonNull(writes.getFirst().request.stamp()).createdMillis());
    restartSiteZero();
    assertThat(writes).allMatch(write -> send(0, write) == Status.KEY_EXPIRED);
    awaitVersion(moveKey(KEY, 2));

    assertThat(writes).allMatch(write -> send(2, write) == Status.KEY_EXPIRED);
  }

  @Test
  void keysOfAForwardStepRefuseNoNewKeyAfterItsCorrection() {
    stepAllClocksTo(environment.getTrueMillis() + HOUR_MILLIS);
    Write early = createIncrement(KEY);
    assertThat(send(0, early)).isEqualTo(Status.OK);
    assertThat(send(0, createKeyedWrite(OTHER_KEY, Operation.DELETE, /* ageMillis= */ 0)))
        .isEqualTo(Status.UNCHANGED);

    stepAllClocksTo(environment.getTrueMillis());
    for (int count = 0; count < 3; count++) {
      environment.loop.runFor(70 * SECOND);
      assertThat(send(0, createIncrement(KEY))).isEqualTo(Status.OK);
    }

    var _ = cluster.operator.drain(0);
    waitUntil(() -> cluster.operator.isDrained(0));

    assertThat(send(1, createIncrement(OTHER_KEY))).isEqualTo(Status.OK);
    assertThat(send(1, early)).isEqualTo(Status.OK);
  }

  @Test
  void fullMemoryRefusesOnlyNewKeysUntilOldOnesExpire() {
    Write first = createIncrement(KEY);
    assertThat(send(0, first)).isEqualTo(Status.OK);
    for (int count = 1; count < MAX_KEY_COUNT; count++) {
      assertThat(send(0, createIncrement(KEY))).isEqualTo(Status.OK);
    }

    assertThat(send(0, createIncrement(KEY))).isEqualTo(Status.KEY_LIMIT);
    assertThat(send(0, first)).isEqualTo(Status.OK);
    awaitVersion(update(0, KEY, "name"));
    advanceToKeyAge(first, 66);
    assertThat(send(0, createIncrement(KEY))).isEqualTo(Status.OK);
  }

  @Test
  void nextInsertSiteDoesNotApplyADeleteOfAnAbsentKey() {
    Write delete = createKeyedWrite(OTHER_KEY, Operation.DELETE, /* ageMillis= */ 0);
    assertThat(send(0, delete)).isEqualTo(Status.UNCHANGED);
    var _ = cluster.operator.drain(0);
    waitUntil(() -> cluster.operator.isDrained(0));
    awaitVersion(update(1, OTHER_KEY, "name"));

    assertThat(send(1, delete)).isEqualTo(Status.KEY_EXPIRED);
  }

  @Test
  void insertSiteDoesNotRepeatAWriteToAPurgedKey() {
    awaitVersion(moveKey(KEY, 1));
    Write increment = createIncrement(KEY);
    assertThat(send(1, increment)).isEqualTo(Status.OK);
    awaitVersion(write(1, KEY, Operation.DELETE, Bytes.EMPTY, /* masterSite= */ 1));
    while (!cluster.timelines.isAbsent(KEY)) {
      awaitVersion(update(0, OTHER_KEY, "name"));
    }
    environment.loop.runFor(SECOND);

    assertThat(getAgeMillis(increment)).isLessThan(60_000);
    assertThat(send(0, increment)).isEqualTo(Status.KEY_EXPIRED);
  }

  @Test
  void successorAppliesNoRepeatAfterATakeover() {
    List<Write> writes = sendAppliedAndRejectedWrites();
    liveness.checkConvergence();

    takeOverSiteZero();

    assertThat(getAgeMillis(writes.getFirst())).isLessThan(60_000);
    assertThat(writes).allMatch(write -> send(1, write) == Status.KEY_EXPIRED);
    assertThat(send(1, createIncrement(KEY))).isEqualTo(Status.OK);
  }

  @Test
  void rebuiltSiteAppliesNoRepeatAfterABackwardStep() {
    Write increment = createIncrement(KEY);
    assertThat(send(0, increment)).isEqualTo(Status.OK);
    liveness.checkConvergence();
    stepAllClocksTo(environment.getTrueMillis() - 50_000);

    destroySiteZero();
    rebuildSiteZero();
    advanceToKeyAge(increment, 0);

    assertThat(send(0, increment)).isEqualTo(Status.KEY_EXPIRED);
  }

  /** The planted bug is a log that does not store rejections. */
  @Test
  void checkerFindsARejectionThatARestartWouldForget() {
    cluster.getLog(0).converter.omitChanges(change -> change.getKind() == Change.Kind.OUTCOME);

    assertThatThrownBy(() -> send(0, createRejectedWrite()))
        .isInstanceOfSatisfying(
            Violation.class,
            violation -> assertThat(violation.getProperty()).isEqualTo("not the first result"));
  }

  private List<Write> sendAppliedAndRejectedWrites() {
    List<Write> writes = List.of(createIncrement(KEY), createRejectedWrite());
    assertFirstResults(0, writes);
    return writes;
  }

  private void assertFirstResults(int site, List<Write> writes) {
    assertThat(writes.stream().map(write -> send(site, write)))
        .containsExactly(Status.OK, Status.CONDITION_FAILED);
  }

  private Write createIncrement(Key key) {
    return createKeyedWrite(key, Operation.INCREMENT, /* ageMillis= */ 0);
  }

  private Write createRejectedWrite() {
    return createKeyedWrite(KEY, Operation.INCREMENT, WriteRequest.IF_ABSENT, /* ageMillis= */ 0);
  }

  private Write createKeyedWrite(Key key, Operation operation, long ageMillis) {
    return createKeyedWrite(key, operation, WriteRequest.UNCONDITIONAL, ageMillis);
  }

  private Write createKeyedWrite(Key key, Operation operation, long condition, long ageMillis) {
    WriteRequest request =
        new WriteRequest(
            0,
            key,
            environment.loop.getNanos() + TIMEOUT,
            environment.random.nextLong(),
            operation,
            operation == Operation.DELETE
                ? Bytes.EMPTY
                : Counters.encodeField("count".getBytes(UTF_8), 1),
            condition,
            /* siteCount= */ 1,
            WriteRequest.AUTOMATIC_MASTER);
    long createdMillis = environment.getTrueMillis() + clockErrorMillis - ageMillis;
    return cluster.timelines.registerWrite(
        request.withStamp(
            new IdempotencyStamp(createdMillis, IdempotencyStamp.computeFingerprint(request), 0)));
  }

  private Status send(int site, Write write) {
    return awaitReply(site, write).status();
  }

  /** Sends attempts until one has another status than those of a failover. */
  private Reply awaitReply(int site, Write write) {
    write.request = write.request.withAttempt(0, environment.loop.getNanos() + TIMEOUT);
    List<Reply> replies = new ArrayList<>();
    while (true) {
      replies.clear();
      cluster.replyChecker.submitWrite(cluster.selectLeader(site), write, replies::add);
      environment.loop.runUntil(() -> !replies.isEmpty(), TIMEOUT);
      if (!replies.isEmpty()
          && (replies.getFirst().isFinal() || replies.getFirst().status() == Status.KEY_LIMIT)) {
        return replies.getFirst();
      }
      assertThat(environment.loop.getNanos()).isLessThan(write.request.deadlineNanos());
      environment.loop.runFor(SECOND / 10);
    }
  }

  private long getAgeMillis(Write write) {
    return environment.getTrueMillis()
        + clockErrorMillis
        - requireNonNull(write.request.stamp()).createdMillis();
  }

  private void advanceToKeyAge(Write write, int seconds) {
    long remainingMillis = seconds * 1000L - getAgeMillis(write);
    assertThat(remainingMillis).isPositive();
    environment.loop.runFor(Duration.ofMillis(remainingMillis).toNanos());
  }

  private void stepAllClocksTo(long millis) {
    clockErrorMillis = millis - environment.getTrueMillis();
    cluster.nodes.forEach(node -> node.setExpiryClockError(clockErrorMillis));
    environment.loop.runFor(5 * SECOND);
  }

  /** Ends once no replica of site 0 would replay the entry at {@code position}. */
  private void writeUntilCheckpointed(long position) {
    int remainingCount = 200;
    while (remainingCount-- > 0
        || cluster.getNodes(0).stream()
            .anyMatch(node -> node.getCheckpoint().position() <= position)) {
      awaitVersion(update(0, OTHER_KEY, "name"));
    }
  }

  private void restartSiteZero() {
    cluster.getNodes(0).forEach(Node::crash);
    cluster.getNodes(0).forEach(Node::start);
    liveness.checkConvergence();
  }

  private void takeOverSiteZero() {
    cluster.getNodes(0).forEach(Node::crash);
    Runnable withdraw = cluster.takeoverOperator.orderTakeover(1, SiteSet.EMPTY.with(0));
    assertThat(
            environment.loop.runUntil(
                () -> cluster.timelines.takeoverChecker.isTakenOver(0), 30 * SECOND))
        .isTrue();
    withdraw.run();
  }
}
