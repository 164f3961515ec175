package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.SECOND;
import static io.lineal.simulator.SimulatedSiteRecords.NEVER_CRASHES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.alias.Outcome;
import io.lineal.protocol.Key;
import io.lineal.protocol.Operation;
import io.lineal.protocol.Status;
import io.lineal.protocol.WriteRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes after each request of a write with aliases, and races of several aliases. */
class AliasScenarioTest extends ScriptedScenario {
  private static final Key FIRST = AliasWorkload.KEYS.get(0);
  private static final Key SECOND_KEY = AliasWorkload.KEYS.get(1);
  private static final List<String> OLD_ALIASES = List.of("email:a");
  private static final List<String> NEW_ALIASES = List.of("email:b", "name:c");

  private final AliasWorkload workload = new AliasWorkload(cluster, AliasWorkload.PlantedBug.NONE);

  AliasScenarioTest() {
    super(/* importsByValue= */ true, /* retentionBytes= */ 1 << 20);
  }

  @BeforeEach
  void waitForCluster() {
    liveness.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashAfterAnyRequestBlocksNoAlias(boolean recordExists) {
    int requestLimit = 0;
    for (boolean hasCrashed = true; hasCrashed; workload.deleteAllRecords()) {
      if (recordExists) {
        runWrite(0, workload.createClaim(FIRST, OLD_ALIASES, List.of()));
      }
      hasCrashed =
          crashWrite(workload.createClaim(FIRST, NEW_ALIASES, OLD_ALIASES), ++requestLimit);
      environment.loop.runFor(AliasWorkload.TIMEOUT);
      boolean isCommitted = workload.checker.findHolder("email:b").isPresent();

      Outcome outcome = runWrite(2, workload.createClaim(SECOND_KEY, NEW_ALIASES, List.of()));

      assertThat(outcome.status()).isEqualTo(isCommitted ? Status.ALIAS_TAKEN : Status.OK);
      assertThat(workload.checker.findHolder("email:a").isPresent())
          .isEqualTo(recordExists && !isCommitted);
      environment.loop.runFor(SECOND);
      workload.checkSweep();
    }
    assertThat(requestLimit).isGreaterThan(4);
  }

  @Test
  void retryAfterACrashCommitsOnceWithoutWaitingForItsOwnClaims() {
    int requestLimit = 0;
    for (boolean hasCrashed = true; hasCrashed; workload.deleteAllRecords()) {
      WriteRequest write = workload.createClaim(FIRST, NEW_ALIASES, List.of());
      hasCrashed = crashWrite(write, ++requestLimit);

      assertThat(runWrite(1, write).status()).isEqualTo(Status.OK);
    }
    assertThat(workload.resultCounts.get("invalidation")).isZero();
  }

  /** A write that shares a crashed one's entry, and then fails, must not leave its own deadline. */
  @Test
  void withdrawnClaimDoesNotProlongAnAbandonedOne() {
    runWrite(0, workload.createClaim(AliasWorkload.KEYS.get(2), List.of("name:c"), List.of()));
    assertThat(crashWrite(workload.createClaim(FIRST, OLD_ALIASES, List.of()), 2)).isTrue();
    environment.loop.runFor(AliasWorkload.TIMEOUT);
    WriteRequest sharing = workload.createClaim(FIRST, List.of("email:a", "name:c"), List.of());
    assertThat(runWrite(1, sharing).status()).isEqualTo(Status.ALIAS_TAKEN);
    long startNanos = environment.loop.getNanos();

    Outcome outcome = runWrite(2, workload.createClaim(SECOND_KEY, OLD_ALIASES, List.of()));

    assertThat(outcome.status()).isEqualTo(Status.OK);
    assertThat(environment.loop.getNanos() - startNanos).isLessThan(AliasWorkload.TIMEOUT / 2);
  }

  @Test
  void racesOfSeveralAliasesHaveWinnersWithoutAnInvalidation() {
    List<String> aliases = AliasWorkload.ALIASES;
    for (int round = 0; round < 20; round++) {
      workload.checkRace(
          List.of(
              aliases.subList(0, 2),
              aliases.subList(1, 3),
              aliases.subList(2, 4),
              List.of(aliases.getFirst(), aliases.getLast()),
              aliases,
              aliases));
      workload.deleteAllRecords();
    }
    assertThat(workload.resultCounts.get("invalidation")).isZero();
  }

  /** The record's master writes it 100 times a second, and the alias's writer is elsewhere. */
  @Test
  void busyRecordGetsAndChangesAliases() {
    for (int index = 0; index < 1000; index++) {
      environment.loop.schedule(
          index * SECOND / 100,
          () -> {
            var _ = workload.writePlain(0, FIRST, Operation.UPDATE);
          });
    }
    environment.loop.runFor(SECOND);

    assertThat(runWrite(2, workload.createClaim(FIRST, OLD_ALIASES, List.of())).status())
        .isEqualTo(Status.OK);
    assertThat(runWrite(1, workload.createClaim(FIRST, NEW_ALIASES, OLD_ALIASES)).status())
        .isEqualTo(Status.OK);
    assertThat(cluster.timelines.getLatest(FIRST).number()).isLessThan(900);
  }

  /** Returns false if the write and its cleanup need fewer requests than {@code requestLimit}. */
  private boolean crashWrite(WriteRequest write, int requestLimit) {
    SimulatedSiteRecords process = workload.createProcess(1, requestLimit, 0);
    var _ = workload.startAttempt(process, 1, write);
    environment.loop.runFor(2 * SECOND);
    return process.hasCrashed();
  }

  private Outcome runWrite(int site, WriteRequest write) {
    return workload.await(
        workload.startAttempt(workload.createProcess(site, NEVER_CRASHES, 0), site, write));
  }
}
