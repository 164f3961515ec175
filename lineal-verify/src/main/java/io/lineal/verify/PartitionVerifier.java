package io.lineal.verify;

import io.lineal.protocol.Key;
import io.lineal.protocol.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Compares the replicas of one partition while they are written, by merging their scans of the
 * slots whose digests differ. It needs no snapshot and no bound on lag: see {@link
 * ReplicaDigest#conflictsWith}.
 */
final class PartitionVerifier {
  private static final int KEYS_PER_THROTTLE_WAIT = 256;
  private static final int RECHECK_BATCH_SIZE = 1000;
  private static final int MAX_RECHECK_COUNT = 3;
  private static final Duration RECHECK_DELAY = Duration.ofMillis(100);

  private final int partition;
  private final int partitionCount;
  private final List<ReplicaReader> readers;
  private final Throttle throttle;
  private final List<Difference> differences = new ArrayList<>();
  private final Set<String> suspects = new TreeSet<>();
  private List<Comparison> inconclusive = new ArrayList<>();
  private long keyCount;
  private long laggingKeyCount;
  private long differingKeyCount;
  private long unattributedKeyCount;

  PartitionVerifier(
      int partition,
      int partitionCount,
      List<? extends ComparedReplica> replicas,
      Throttle throttle) {
    this.partition = partition;
    this.partitionCount = partitionCount;
    this.readers = replicas.stream().map(ReplicaReader::new).toList();
    this.throttle = throttle;
  }

  PartitionReport compareReplicas() throws InterruptedException {
    SlotComparison slots =
        SlotComparison.compareSlots(
            readers.stream()
                .filter(reader -> reader.getFailure() == null)
                .map(ReplicaReader::getReplica)
                .toList(),
            Slots.getFirstSlot(partition, partitionCount),
            Slots.getFirstSlot(partition + 1, partitionCount),
            throttle);
    readers.forEach(reader -> reader.startScan(slots.remainingSlots()));
    for (Optional<Key> key = findNextKey(); key.isPresent(); key = findNextKey()) {
      if (keyCount++ % KEYS_PER_THROTTLE_WAIT == 0) {
        throttle.waitForKeys(KEYS_PER_THROTTLE_WAIT);
      }
      addComparison(takeCopies(key.get()));
      if (inconclusive.size() == RECHECK_BATCH_SIZE) {
        recheckKeys();
      }
    }
    recheckKeys();
    keyCount += slots.equalKeyCount();
    return createReport();
  }

  private Optional<Key> findNextKey() {
    return readers.stream()
        .map(ReplicaReader::peekKey)
        .filter(Objects::nonNull)
        .min(Comparator.naturalOrder());
  }

  private Comparison takeCopies(Key key) {
    List<ReplicaDigest> copies = new ArrayList<>();
    readers.forEach(reader -> reader.takeCopy(key).ifPresent(copies::add));
    return new Comparison(key, copies);
  }

  private void addComparison(Comparison comparison) {
    if (comparison.isEqual()) {
      return;
    }
    if (comparison.isInconclusive()) {
      inconclusive.add(comparison);
    } else {
      recordInequality(comparison);
    }
  }

  /**
   * Reads each inconclusive key again at all replicas at once, which is more likely to find equal
   * versions than the pages of a scan.
   */
  private void recheckKeys() throws InterruptedException {
    for (int count = 0; count < MAX_RECHECK_COUNT && !inconclusive.isEmpty(); count++) {
      Thread.sleep(RECHECK_DELAY);
      throttle.waitForKeys(inconclusive.size());
      List<Comparison> previous = inconclusive;
      inconclusive = new ArrayList<>();
      compareAgain(previous);
    }
    inconclusive.forEach(this::recordInequality);
    inconclusive.clear();
  }

  /**
   * Compares a key again. A conflict in {@code previous} is kept, even if a later write hides it or
   * a replica stops answering.
   */
  private void compareAgain(List<Comparison> comparisons) {
    List<Key> keys = comparisons.stream().map(Comparison::key).toList();
    List<Supplier<List<Optional<ReplicaDigest>>>> requests =
        readers.stream().map(reader -> reader.fetchReplicaDigests(keys)).toList();
    List<List<Optional<ReplicaDigest>>> results = requests.stream().map(Supplier::get).toList();
    for (int index = 0; index < keys.size(); index++) {
      List<ReplicaDigest> copies = new ArrayList<>();
      for (List<Optional<ReplicaDigest>> result : results) {
        result.get(index).ifPresent(copies::add);
      }
      Comparison previous = comparisons.get(index);
      Comparison current = new Comparison(previous.key(), copies);
      addComparison(previous.hasConflict() && !current.hasConflict() ? previous : current);
    }
  }

  private void recordInequality(Comparison comparison) {
    if (!comparison.hasConflict()) {
      laggingKeyCount++;
      return;
    }
    Difference difference = Difference.of(comparison);
    differingKeyCount++;
    unattributedKeyCount += difference.suspects().isEmpty() ? 1 : 0;
    suspects.addAll(difference.suspects());
    if (differences.size() < PartitionReport.MAX_LISTED_DIFFERENCES) {
      differences.add(difference);
    }
  }

  private PartitionReport createReport() {
    Map<String, String> unavailable = new TreeMap<>();
    for (ReplicaReader reader : readers) {
      String failure = reader.getFailure();
      if (failure != null) {
        unavailable.put(reader.getReplica().getName(), failure);
      }
    }
    return new PartitionReport(
        partition,
        readers.size() - unavailable.size(),
        keyCount,
        laggingKeyCount,
        differingKeyCount,
        unattributedKeyCount,
        differences,
        suspects,
        unavailable);
  }
}
