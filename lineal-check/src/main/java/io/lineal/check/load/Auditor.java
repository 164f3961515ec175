package io.lineal.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.check.history.Call;
import io.lineal.check.history.ReplicaDigest;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.client.RecordPage;
import io.lineal.client.VersionedRecord;
import io.lineal.config.ClusterConfig;
import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.Slots;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.zip.CRC32C;

/** Scans every replica once the traffic has ended. */
public final class Auditor {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);
  private static final int PAGE_RECORD_COUNT = 1000;

  private record Scan(
      ReplicaDigest digest, long startNanos, long endNanos, Map<String, Response> records) {}

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final ClusterConfig config;

  public Auditor(Endpoints endpoints, Recorder recorder) {
    this.endpoints = endpoints;
    this.recorder = recorder;
    config = endpoints.getConfig();
  }

  /**
   * Scans the replicas at {@code sites} until they are equal or the timeout expires. It records the
   * last scan as one read of each key of the run at each replica.
   */
  public List<ReplicaDigest> auditReplicas(List<Integer> sites)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CONVERGENCE_TIMEOUT.toNanos();
    List<ReplicaDigest> digests = new ArrayList<>();
    for (int partition = 0; partition < config.partitionCount(); partition++) {
      for (Scan scan : scanUntilEqual(sites, partition, deadlineNanos)) {
        recordScan(scan);
        digests.add(scan.digest());
      }
    }
    return digests;
  }

  private List<Scan> scanUntilEqual(List<Integer> sites, int partition, long deadlineNanos)
      throws IOException, InterruptedException {
    while (true) {
      boolean isLastAttempt = System.nanoTime() - deadlineNanos > 0;
      List<Scan> scans = new CopyOnWriteArrayList<>();
      try {
        Concurrently.runSteps(
            sites.stream()
                .flatMap(site -> config.getReplicas(site, partition).stream())
                .<Concurrently.Step>map(node -> () -> scans.add(scanReplica(node, partition)))
                .toList());
        if (isLastAttempt
            || scans.stream()
                .allMatch(scan -> scan.digest().hasSameRecords(scans.getFirst().digest()))) {
          return scans;
        }
      } catch (IOException e) {
        if (isLastAttempt) {
          throw e;
        }
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private Scan scanReplica(StorageNodeConfig node, int partition)
      throws IOException, InterruptedException {
    long startNanos = recorder.getElapsedNanos();
    Map<String, Response> records = new HashMap<>();
    CRC32C checksum = new CRC32C();
    long recordCount = 0;
    ScanPosition position =
        ScanPosition.atSlot(Slots.getFirstSlot(partition, config.partitionCount()));
    while (position != null) {
      RecordPage page = fetchPage(node, position);
      for (VersionedRecord record : page.records()) {
        String key = new String(record.getKey().getBytes(), UTF_8);
        checksum.update(
            (key + " " + record.getVersion() + " " + record.getMasterSite() + " " + record.toMap())
                .getBytes(UTF_8));
        recordCount++;
        if (recorder.getKeys().contains(key)) {
          records.put(key, JavaEndpoint.convertRecord(record));
        }
      }
      position = page.next();
    }
    ReplicaDigest digest =
        new ReplicaDigest(node.name(), node.site(), partition, recordCount, checksum.getValue());
    return new Scan(digest, startNanos, recorder.getElapsedNanos(), records);
  }

  private RecordPage fetchPage(StorageNodeConfig node, ScanPosition position)
      throws IOException, InterruptedException {
    try {
      return endpoints
          .getClient(node.site())
          .getAdmin()
          .scanNodeAsync(node.id(), position, PAGE_RECORD_COUNT)
          .get();
    } catch (ExecutionException e) {
      throw new IOException(
          "cannot scan %s at slot %d: %s".formatted(node.name(), position.slot(), e.getCause()), e);
    }
  }

  private void recordScan(Scan scan) {
    ReplicaDigest digest = scan.digest();
    for (String key : recorder.getKeys()) {
      if (endpoints.computePartition(key) == digest.partition()) {
        recorder.addCall(
            new Call(
                recorder.createId(),
                0,
                Call.Protocol.JAVA,
                digest.site(),
                digest.node(),
                Request.createRead(key, Request.Level.AUDIT, 0),
                scan.startNanos(),
                scan.endNanos(),
                scan.records().getOrDefault(key, Response.createForRead(0, -1, Map.of()))));
      }
    }
  }
}
