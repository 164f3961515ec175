package io.lineal.simulator;

import static io.lineal.simulator.EventLoop.MILLISECOND;
import static io.lineal.simulator.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.Counters;
import io.lineal.protocol.ExpiryChange;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import io.lineal.protocol.WriteRequest;
import java.util.List;
import java.util.stream.IntStream;

/** Issues random operations on a few keys from all sites. */
final class Workload {
  private static final List<String> FIELD_NAMES = List.of("a", "bb", "c");
  private static final List<ReadLevel> READ_LEVELS =
      List.of(ReadLevel.ANY, ReadLevel.MONOTONIC, ReadLevel.MONOTONIC, ReadLevel.LATEST);
  private static final List<Operation> OPERATIONS =
      List.of(
          Operation.UPDATE,
          Operation.UPDATE,
          Operation.UPDATE,
          Operation.UPDATE,
          Operation.INCREMENT,
          Operation.INCREMENT,
          Operation.SET_IF_ABSENT,
          Operation.REPLACE,
          Operation.DELETE);

  // The keys share three slots, so that a page of a copy can end inside a slot.
  private static final List<Key> KEYS =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> Key.of("key" + index))
          .filter(key -> key.getSlot() % 8000 == 0)
          .limit(12)
          .toList();

  final ExpiryWorkload expiries;
  final KeyedWorkload keyedWrites;

  private final Cluster cluster;
  private final Environment environment;
  private final Client client;
  private final int maxKeyCount;
  private final double moveProbability;
  private final double multiSiteProbability;
  private final double localProbability;
  private int keyCount = 1;
  private int insertedKeyCount;

  Workload(Cluster cluster, Client client) {
    this.cluster = cluster;
    this.environment = cluster.environment;
    this.client = client;
    this.expiries = new ExpiryWorkload(cluster);
    this.keyedWrites = new KeyedWorkload(cluster, client);
    this.maxKeyCount = environment.drawElement(List.of(1, 2, 4, KEYS.size()));
    this.moveProbability = environment.drawElement(List.of(0.0, 0.1, 0.4));
    this.multiSiteProbability = environment.drawElement(List.of(0.0, 0.0, 0.2));
    this.localProbability = environment.drawElement(List.of(0.0, 0.5, 0.9));
  }

  /** Schedules {@code operationCount} operations at random times in the next {@code nanos}. */
  void scheduleOperations(int operationCount, long nanos) {
    for (int index = 0; index < operationCount; index++) {
      environment.loop.schedule(environment.random.nextLong(nanos), this::issueOperation);
    }
  }

  /** M4: schedules operations on new keys in the next {@code nanos}, several at once on each. */
  void scheduleInserts(int newKeyCount, long nanos) {
    scheduleInserts("", newKeyCount, nanos);
  }

  void scheduleInserts(String prefix, int newKeyCount, long nanos) {
    for (int index = 0; index < newKeyCount; index++) {
      Key key = Key.of(prefix + "inserted" + insertedKeyCount++);
      long startNanos = environment.random.nextLong(nanos);
      for (int count = 0; count < 6; count++) {
        environment.loop.schedule(
            startNanos + environment.random.nextLong(50 * MILLISECOND),
            () -> issueOperationOn(key));
      }
    }
  }

  /** Schedules operations from {@code site}, even if it is no longer a part of the cluster. */
  void scheduleOperationsAt(int site, int operationCount, long nanos) {
    for (int index = 0; index < operationCount; index++) {
      environment.loop.schedule(
          environment.random.nextLong(nanos),
          () -> issueOperationAt(site, KEYS.get(environment.random.nextInt(maxKeyCount))));
    }
  }

  /** Schedules short lives of a few keys, with pauses in which their tombstones can be purged. */
  void scheduleShortLives(long nanos) {
    for (int index = 0; index < 8; index++) {
      Key key = Key.of(environment.drawElement(PrefixOperator.PREFIXES) + "deleted" + index);
      for (long startNanos = environment.random.nextLong(nanos / 3);
          startNanos < nanos - 10 * SECOND;
          startNanos += environment.random.nextLong(10 * SECOND, 70 * SECOND)) {
        for (int count = 0; count < 8; count++) {
          environment.loop.schedule(
              startNanos + environment.random.nextLong(SECOND / 2), () -> issueOperationOn(key));
        }
        environment.loop.schedule(
            startNanos + environment.random.nextLong(SECOND, 10 * SECOND), () -> deleteKey(key));
      }
    }
  }

  /** G3: schedules operations on some of the keys whose latest version is a tombstone. */
  void scheduleOperationsOnTombstones(long nanos) {
    for (Key key : cluster.timelines.getKeys()) {
      if (!cluster.timelines.getLatest(key).isPresent() && environment.drawFault(0.15)) {
        for (int count = 0; count < 4; count++) {
          environment.loop.schedule(
              environment.random.nextLong(nanos), () -> issueOperationOn(key));
        }
      }
    }
  }

  void deleteAllKeys() {
    cluster.timelines.getKeys().forEach(this::deleteKey);
  }

  private void deleteKey(Key key) {
    issueWrite(key, Operation.DELETE, cluster.drawSite(), WriteRequest.AUTOMATIC_MASTER);
  }

  void moveKeysTo(int site) {
    KEYS.subList(0, keyCount).forEach(key -> issueWrite(key, Operation.MOVE, site, site));
  }

  private void issueWrite(Key key, Operation operation, int site, int masterSite) {
    WriteRequest request =
        new WriteRequest(
            0,
            key,
            environment.loop.getNanos() + Limits.DEFAULT_TIMEOUT.toNanos(),
            environment.random.nextLong(),
            operation,
            Bytes.EMPTY,
            WriteRequest.UNCONDITIONAL,
            /* siteCount= */ 1,
            masterSite);
    keyedWrites.issueWrite(site, request);
  }

  /** K7: reads each key with the highest version that any session may have seen, lost or not. */
  void readHighestVersions() {
    for (Key key : cluster.timelines.getKeys()) {
      long version =
          cluster.timelines.getTimeline(key).getCommits().stream()
              .mapToLong(commit -> commit.version.number())
              .max()
              .orElseThrow();
      long deadline = environment.loop.getNanos() + Limits.DEFAULT_TIMEOUT.toNanos();
      client.read(
          cluster.drawSite(), new ReadRequest(0, key, deadline, ReadLevel.MONOTONIC, version));
    }
  }

  private void issueOperation() {
    // Keys appear throughout the run, so that inserts race with faults too.
    if (keyCount < maxKeyCount && environment.drawBoolean(0.03)) {
      keyCount++;
    }
    issueOperationOn(KEYS.get(environment.random.nextInt(keyCount)));
  }

  private void issueOperationOn(Key key) {
    Version latest = cluster.timelines.getLatest(key);
    int site = environment.drawBoolean(localProbability) ? latest.masterSite() : cluster.drawSite();
    issueOperationAt(site, key);
  }

  private void issueOperationAt(int site, Key key) {
    Version latest = cluster.timelines.getLatest(key);
    long maxTimeout = Limits.MAX_TIMEOUT.toNanos();
    long timeout = Math.min(environment.drawDuration(30 * MILLISECOND, 3 * maxTimeout), maxTimeout);
    // The fastest clock must not read more than the maximum timeout.
    long deadline = environment.loop.getNanos() + timeout * 98 / 100;
    if (environment.drawBoolean(0.01)) {
      cluster.replyChecker.submitScan(
          environment.drawElement(cluster.getNodes(site)),
          ScanPosition.atSlot(environment.random.nextInt(Slots.COUNT / 2)));
    } else if (environment.random.nextBoolean()) {
      long minVersion = environment.drawBoolean(0.3) ? drawVersionNear(latest) : 0;
      client.read(
          site,
          new ReadRequest(0, key, deadline, environment.drawElement(READ_LEVELS), minVersion));
    } else {
      keyedWrites.issueWrite(site, drawWrite(key, latest, deadline));
    }
  }

  private WriteRequest drawWrite(Key key, Version latest, long deadline) {
    boolean namesMaster = environment.drawBoolean(moveProbability);
    Operation operation =
        namesMaster && environment.random.nextBoolean()
            ? Operation.MOVE
            : environment.drawElement(OPERATIONS);
    List<Long> conditions =
        List.of(
            latest.number(),
            drawVersionNear(latest),
            WriteRequest.IF_ABSENT,
            WriteRequest.IF_PRESENT);
    ExpiryChange expiry = expiries.drawChange(operation);
    boolean changesOnlyExpiry =
        !expiry.isDefault() && operation == Operation.UPDATE && environment.drawBoolean(0.4);
    return new WriteRequest(
        0,
        key,
        deadline,
        environment.random.nextLong(),
        operation,
        changesOnlyExpiry ? new FieldsBuilder().build() : drawFields(operation),
        environment.drawBoolean(0.3)
            ? environment.drawElement(conditions)
            : WriteRequest.UNCONDITIONAL,
        environment.drawBoolean(multiSiteProbability) ? cluster.drawSiteCount() : 1,
        namesMaster ? cluster.drawSite() : WriteRequest.AUTOMATIC_MASTER,
        expiry);
  }

  /** Most values have the same length, which lets the core patch a stored record. */
  private byte[] drawFields(Operation operation) {
    if (operation == Operation.DELETE || operation == Operation.MOVE) {
      return Bytes.EMPTY;
    }
    if (operation == Operation.INCREMENT) {
      long amount = environment.drawElement(List.of(1L, 1L, -7L, Long.MAX_VALUE, Long.MIN_VALUE));
      return Counters.encodeField(environment.drawElement(FIELD_NAMES).getBytes(UTF_8), amount);
    }
    FieldsBuilder fields = new FieldsBuilder();
    do {
      byte[] name = environment.drawElement(FIELD_NAMES).getBytes(UTF_8);
      if (operation == Operation.UPDATE && environment.drawBoolean(0.15)) {
        fields.remove(name);
      } else {
        int value = environment.random.nextInt(100_000, 1_200_000);
        String prefix = operation == Operation.SET_IF_ABSENT ? "#" : "";
        fields.set(name, (prefix + value).getBytes(UTF_8));
      }
    } while (operation != Operation.SET_IF_ABSENT && environment.drawBoolean(0.3));
    return fields.build();
  }

  private long drawVersionNear(Version latest) {
    return Math.max(latest.number() + environment.random.nextInt(-2, 2), 0);
  }
}
