package io.lineal.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.RecordDigest;
import io.lineal.verify.InMemoryReplica.Mutation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class PartitionVerifierTest {
  private static final int KEY_COUNT = 200;
  static final int MUTATION_COUNT = 3 * KEY_COUNT;

  /** Writes the keys in turn, three times. The hash of a version is its sequence. */
  private static final List<Mutation> LOG =
      IntStream.range(0, MUTATION_COUNT)
          .mapToObj(
              index ->
                  new Mutation(
                      createKey(index % KEY_COUNT),
                      new RecordDigest(index / KEY_COUNT + 1, 0, index + 1, index + 1, false)))
          .toList();

  private static final Key KEY = createKey(7);
  private static final RecordDigest ALTERED = new RecordDigest(3, 0, 2 * KEY_COUNT + 8, -1, false);

  /** Two sites of two replicas. */
  private final List<InMemoryReplica> replicas =
      IntStream.range(0, 4)
          .mapToObj(index -> new InMemoryReplica("node-" + index, index / 2, LOG))
          .toList();

  @Property(tries = 25, seed = "1")
  void lagIsNoDifference(
      @ForAll @Size(4) List<@IntRange(max = MUTATION_COUNT) Integer> appliedCounts,
      @ForAll @Size(4) List<@IntRange(max = 10) Integer> speeds)
      throws InterruptedException {
    List<InMemoryReplica> lagging =
        IntStream.range(0, 4).mapToObj(index -> new InMemoryReplica("n" + index, 0, LOG)).toList();
    for (int index = 0; index < lagging.size(); index++) {
      lagging.get(index).applyMutations(appliedCounts.get(index));
      lagging.get(index).mutationsPerRequest = speeds.get(index);
    }

    assertThat(compareReplicas(lagging).hasPassed()).isTrue();
  }

  @Test
  void equalSlotDigestsNeedNoScan() throws InterruptedException {
    applyLog();
    replicas.forEach(replica -> replica.supportsSlotDigests = true);

    PartitionReport report = compareReplicas(replicas);

    assertThat(report.hasPassed()).isTrue();
    assertThat(report.keyCount()).isEqualTo(KEY_COUNT);
    assertThat(replicas).allMatch(replica -> replica.scanCount == 0);
  }

  @ParameterizedTest
  @MethodSource("listWrongCopies")
  void scansOnlyTheSlotOfAWrongCopy(RecordDigest wrongCopy) throws InterruptedException {
    applyLog();
    replicas.forEach(replica -> replica.supportsSlotDigests = true);
    replicas.get(2).records.put(KEY, wrongCopy);

    PartitionReport report = compareReplicas(replicas);

    assertThat(report.keyCount()).isEqualTo(KEY_COUNT);
    assertThat(report.differences()).map(Difference::key).containsExactly("key-7");
    assertThat(replicas).allMatch(replica -> replica.scanCount == 1);
  }

  static Stream<RecordDigest> listWrongCopies() {
    RecordDigest previousVersion = LOG.get(KEY_COUNT + 7).digest();
    RecordDigest alteredVersion = new RecordDigest(99, 0, ALTERED.sequence(), -1, false);
    RecordDigest unknownOrigin = new RecordDigest(99, 5, 1, -1, false);
    return Stream.of(ALTERED, previousVersion, alteredVersion, unknownOrigin);
  }

  @ParameterizedTest
  @MethodSource("listWrongCopies")
  void namesTheKeyAndTheReplica(RecordDigest wrongCopy) throws InterruptedException {
    applyLog();
    replicas.get(2).records.put(KEY, wrongCopy);

    PartitionReport report = compareReplicas(replicas);

    assertThat(report.keyCount()).isEqualTo(KEY_COUNT);
    assertThat(report.differences()).map(Difference::key).containsExactly("key-7");
    assertThat(report.suspects()).containsExactly("node-2");
    assertThat(findObstacle(2, report)).isEmpty();
  }

  @Test
  void findsAMissingKeyAndASurplusOne() throws InterruptedException {
    applyLog();
    replicas.get(0).records.remove(KEY);
    replicas.get(3).records.put(Key.of("surplus"), ALTERED);

    assertThat(compareReplicas(replicas).differences())
        .map(difference -> difference.key() + " " + difference.suspects())
        .containsExactlyInAnyOrder("key-7 [node-0]", "surplus [node-3]");
  }

  @Test
  void rebuildIsNoDifferenceUntilTheReplicaHasCopiedIt() throws InterruptedException {
    applyLog();
    for (InMemoryReplica rebuilt : replicas.subList(0, 3)) {
      rebuilt.cursor = ReplicaDigest.SEQUENCES_PER_INCARNATION;
      rebuilt.records.put(
          KEY, new RecordDigest(3, 0, ReplicaDigest.SEQUENCES_PER_INCARNATION, -1, false));
      rebuilt.records.remove(createKey(8));
    }

    assertThat(compareReplicas(replicas).differences()).isEmpty();
    replicas.get(3).cursor = ReplicaDigest.SEQUENCES_PER_INCARNATION;
    assertThat(compareReplicas(replicas).differences())
        .map(Difference::key)
        .containsExactlyInAnyOrder("key-7", "key-8");
  }

  @Test
  void missingTombstoneIsADifferenceOnlyAboveThePurgeHorizon() throws InterruptedException {
    applyLog();
    for (InMemoryReplica replica : replicas) {
      replica.records.put(KEY, new RecordDigest(4, 0, MUTATION_COUNT, -1, true));
      replica.purgeHorizon = MUTATION_COUNT - 1;
    }
    replicas.get(0).records.remove(KEY);
    assertThat(compareReplicas(replicas).suspects()).containsExactly("node-0");

    replicas.get(0).purgeHorizon = MUTATION_COUNT;
    assertThat(compareReplicas(replicas).differences()).isEmpty();
  }

  @Test
  void purgeExplainsAMissingRecordOnlyIfTheOthersMayLackItsDelete() throws InterruptedException {
    applyLog();
    replicas.get(0).records.remove(KEY);
    replicas.get(0).cursor = MUTATION_COUNT + 1;
    replicas.get(0).purgeHorizon = MUTATION_COUNT + 1;
    assertThat(compareReplicas(replicas).differences()).isEmpty();

    replicas.forEach(replica -> replica.cursor = MUTATION_COUNT + 1);
    assertThat(compareReplicas(replicas).suspects()).containsExactly("node-0");
  }

  @Test
  void thereIsNoSuspectWithoutAMajority() throws InterruptedException {
    replicas.subList(0, 3).forEach(replica -> replica.applyMutations(MUTATION_COUNT));
    replicas.get(3).applyMutations(KEY_COUNT);
    replicas.get(0).records.put(KEY, ALTERED);

    PartitionReport report = compareReplicas(replicas);

    assertThat(report.differences()).map(Difference::key).containsExactly("key-7");
    assertThat(report.laggingKeyCount()).isEqualTo(KEY_COUNT - 1);
    assertThat(report.suspects()).isEmpty();
    assertThat(findObstacle(0, report)).contains("1 differing keys have no majority");
  }

  @Test
  void limitsTheListButNotTheCount() throws InterruptedException {
    applyLog();
    replicas.get(1).records.clear();

    PartitionReport report = compareReplicas(replicas);

    assertThat(report.differingKeyCount()).isEqualTo(KEY_COUNT);
    assertThat(report.differences()).hasSize(PartitionReport.MAX_LISTED_DIFFERENCES);
  }

  @Test
  void aFailedReplicaIsUnavailableAndNoSource() throws InterruptedException {
    applyLog();
    replicas.get(1).remainingRequestCount = 10;
    replicas.get(0).records.put(KEY, ALTERED);

    PartitionReport report = compareReplicas(replicas);

    assertThat(report.unavailable()).isEqualTo(Map.of("node-1", "the node is down"));
    assertThat(report.differences()).map(Difference::key).containsExactly("key-7");
    assertThat(findObstacle(0, report)).contains("its source node-1 was not compared");
  }

  @Test
  void aSuspectIsNoSource() throws InterruptedException {
    applyLog();
    replicas.get(0).records.remove(KEY);
    replicas.get(1).records.remove(createKey(8));

    assertThat(findObstacle(0, compareReplicas(replicas)))
        .contains("its source node-1 differs too");
  }

  @Test
  void throttleSpacesBatchesAndSavesNoCredit() {
    Throttle throttle = new Throttle(1000);
    long nowNanos = System.nanoTime() + 60_000_000_000L;

    assertThat(throttle.reserveKeys(500, nowNanos)).isZero();
    assertThat(throttle.reserveKeys(500, nowNanos)).isEqualTo(500_000_000);
    assertThat(throttle.reserveKeys(1, nowNanos + 400_000_000)).isEqualTo(600_000_000);
  }

  private void applyLog() {
    replicas.forEach(replica -> replica.applyMutations(MUTATION_COUNT));
  }

  private Optional<String> findObstacle(int index, PartitionReport report) {
    return Repairer.findObstacle(replicas.get(index), replicas, report);
  }

  private static PartitionReport compareReplicas(List<InMemoryReplica> replicas)
      throws InterruptedException {
    return new PartitionVerifier(0, 1, replicas, Throttle.createUnlimited()).compareReplicas();
  }

  private static Key createKey(int index) {
    return Key.of("key-" + index);
  }
}
