package io.lineal.check.fault;

import io.lineal.backup.Backup;
import io.lineal.backup.RestorePoint;
import io.lineal.check.verify.PurgeCheck;
import io.lineal.check.verify.Violation;
import io.lineal.client.Admin;
import io.lineal.client.BoundedFeed;
import io.lineal.client.ChangeBatch;
import io.lineal.client.ChangeEvent;
import io.lineal.client.ChangeFeed;
import io.lineal.client.FeedPosition;
import io.lineal.client.LinealClient;
import io.lineal.client.LinealException;
import io.lineal.client.RefusedException;
import io.lineal.client.VersionedRecord;
import io.lineal.protocol.Key;
import io.lineal.protocol.Status;
import io.lineal.verify.NodeReplica;
import io.lineal.verify.Throttle;
import io.lineal.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What reads all records during a purge: {@code verify}, and two pairs of a feed's consumer and a
 * backup. One pair follows the cluster, and the other is away for longer than the retention.
 */
final class PurgeReaders {
  private static final Duration MAX_SITE_DELAY = Duration.ofSeconds(2);

  private final CheckContext context;
  private final PurgeTraffic traffic;
  private final LinealClient client;
  private final List<Admin> admins;
  private final ReaderPair current;
  private final ReaderPair stale;

  PurgeReaders(CheckContext context, PurgeTraffic traffic) {
    this.context = context;
    this.traffic = traffic;
    client = context.endpoints.getClient(0);
    admins =
        context.endpoints.listSiteIds().stream()
            .map(site -> context.endpoints.getClient(site).getAdmin())
            .toList();
    current = new ReaderPair("current");
    stale = new ReaderPair("stale");
  }

  /** Reads with the pair that is then away until {@link #checkFinalState}. */
  void advanceStalePair() throws IOException, InterruptedException {
    stale.consumeFeed();
    stale.takeBackup();
  }

  /** Reads with the other pair. A fault may make that fail. */
  void advanceCurrentPair() throws InterruptedException {
    try {
      current.consumeFeed();
      current.takeBackup();
    } catch (IOException | LinealException _) {
      traffic.incrementCount("failed_feed_reads");
    }
  }

  void verifyReplicas() throws InterruptedException {
    new Verifier(admins, Throttle.createUnlimited())
        .verifyAll(
            report -> {
              traffic.incrementCount("verified_partitions");
              if (report.differingKeyCount() > 0) {
                reportViolation("verify has found " + report.differences());
              }
            });
  }

  /** Returns true if no replica has a tombstone of the traffic's keys. */
  boolean arePurgesFinished() {
    return listReplicas().stream()
        .flatMap(replica -> scanReplica(replica).stream())
        .noneMatch(record -> isTrafficRecord(record) && !record.isPresent());
  }

  /** Every replica, consumer and backup must have exactly the records that were not deleted. */
  void checkFinalState() throws IOException, InterruptedException {
    verifyReplicas();
    for (NodeReplica replica : listReplicas()) {
      compareRecords(replica.getName(), scanReplica(replica), replica.partition());
    }
    if (stale.consumeFeed()) {
      reportViolation("a feed has continued from before the purge");
    }
    if (!stale.takeBackup()) {
      reportViolation("an increment has continued a backup from before the purge");
    }
    current.consumeFeed();
    current.takeBackup();
    for (ReaderPair pair : List.of(stale, current)) {
      List<VersionedRecord> restored = new ArrayList<>();
      RestorePoint.select(pair.directory, null).readRecords(pair.directory, restored::add);
      for (int partition = 0; partition < context.config.partitionCount(); partition++) {
        compareRecords("the " + pair.name + " consumer", pair.records.values(), partition);
        compareRecords("the " + pair.name + " backup", restored, partition);
      }
    }
  }

  private List<NodeReplica> listReplicas() {
    List<NodeReplica> replicas = new ArrayList<>();
    for (int partition = 0; partition < context.config.partitionCount(); partition++) {
      replicas.addAll(NodeReplica.listReplicas(admins, partition));
    }
    return replicas;
  }

  private static List<VersionedRecord> scanReplica(NodeReplica replica) {
    List<VersionedRecord> records = new ArrayList<>();
    replica.scanRecords(records::add);
    return records;
  }

  private static boolean isTrafficRecord(VersionedRecord record) {
    return record.getKey().toString().startsWith(PurgeTraffic.KEY_PREFIX);
  }

  private void compareRecords(String name, Collection<VersionedRecord> records, int partition) {
    Map<String, String> expected = traffic.getValues();
    Map<String, String> actual = new HashMap<>();
    records.stream()
        .filter(PurgeReaders::isTrafficRecord)
        .forEach(
            record ->
                actual.compute(record.getKey().toString(), (_, _) -> PurgeCheck.getValue(record)));
    Stream.concat(expected.keySet().stream(), actual.keySet().stream())
        .distinct()
        .filter(key -> context.endpoints.computePartition(key) == partition)
        .filter(key -> !Objects.equals(actual.get(key), expected.get(key)))
        .forEach(
            key ->
                reportViolation(
                    "%s has %s for %s; expected %s"
                        .formatted(name, actual.get(key), key, expected.get(key))));
  }

  private void reportViolation(String description) {
    traffic.violations.add(new Violation(PurgeCheck.PROPERTY, description, List.of()));
  }

  /** A feed's consumer and a backup directory. */
  private final class ReaderPair {
    private final String name;
    private final Path directory;
    private final Map<Key, VersionedRecord> records = new HashMap<>();
    private FeedPosition position = FeedPosition.createEmpty(client);

    ReaderPair(String name) {
      this.name = name;
      this.directory = context.cluster.getDirectory().resolve(name + "-backup");
    }

    /** Returns false if the consumer had to discard its records, and start with a snapshot. */
    boolean consumeFeed() throws InterruptedException {
      try {
        applyEvents();
        return true;
      } catch (RefusedException e) {
        if (e.getStatus() != Status.VERSION_NOT_FOUND) {
          throw e;
        }
        traffic.incrementCount("refused_feeds");
        records.clear();
        position = FeedPosition.createEmpty(client);
        applyEvents();
        return false;
      }
    }

    private void applyEvents() throws InterruptedException {
      ChangeFeed feed = ChangeFeed.open(client, position);
      BoundedFeed bounded = BoundedFeed.open(feed, MAX_SITE_DELAY);
      for (ChangeBatch batch = bounded.nextBatch(); batch != null; batch = bounded.nextBatch()) {
        for (ChangeEvent event : batch.getEvents()) {
          traffic.incrementCount("feed_events");
          records.put(event.getKey(), event.applyTo(records.get(event.getKey())));
        }
        position = feed.getPosition();
      }
    }

    /** Returns true if the increment is a full one. */
    boolean takeBackup() throws IOException, InterruptedException {
      boolean isFull = new Backup(client, directory, _ -> {}).writeIncrement().isFull();
      traffic.incrementCount(isFull ? "full_backups" : "incremental_backups");
      return isFull;
    }
  }
}
