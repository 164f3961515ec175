package io.lineal.check.load;

import io.lineal.check.history.Call;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.client.Admin;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.verify.NodeReplica;
import io.lineal.verify.PartitionReport;
import io.lineal.verify.Throttle;
import io.lineal.verify.Verifier;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Compares and reads every replica once the traffic has ended. */
public final class Auditor {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);

  private final Endpoints endpoints;
  private final Recorder recorder;

  public Auditor(Endpoints endpoints, Recorder recorder) {
    this.endpoints = endpoints;
    this.recorder = recorder;
  }

  /**
   * Compares the replicas at {@code sites} until none lags or the timeout expires. It then records
   * one read of each key of the run at each replica.
   */
  public List<PartitionReport> auditReplicas(List<Integer> sites)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CONVERGENCE_TIMEOUT.toNanos();
    List<Admin> admins = sites.stream().map(site -> endpoints.getClient(site).getAdmin()).toList();
    Verifier verifier = new Verifier(admins, Throttle.createUnlimited());
    List<PartitionReport> reports = new ArrayList<>();
    for (int partition = 0; partition < endpoints.getConfig().partitionCount(); partition++) {
      reports.add(verifyUntilConverged(verifier, partition, deadlineNanos));
      Concurrently.runSteps(
          NodeReplica.listReplicas(admins, partition).stream()
              .<Concurrently.Step>map(replica -> () -> recordReads(replica))
              .toList());
    }
    return reports;
  }

  private static PartitionReport verifyUntilConverged(
      Verifier verifier, int partition, long deadlineNanos)
      throws IOException, InterruptedException {
    while (true) {
      boolean isLastAttempt = System.nanoTime() - deadlineNanos > 0;
      PartitionReport report = verifier.verifyPartition(partition);
      if (report.unavailable().isEmpty() && (isLastAttempt || report.laggingKeyCount() == 0)) {
        return report;
      }
      if (isLastAttempt) {
        throw new IOException(
            String.format(
                Locale.ROOT, "cannot audit partition %d on %s", partition, report.unavailable()));
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private void recordReads(NodeReplica replica) {
    long startNanos = recorder.getElapsedNanos();
    Map<String, Response> records = new HashMap<>();
    replica.scanRecords(
        record -> {
          String key = record.getKey().toString();
          if (recorder.getKeys().contains(key)) {
            records.put(key, JavaEndpoint.convertRecord(record));
          }
        });
    long endNanos = recorder.getElapsedNanos();
    for (String key : recorder.getKeys()) {
      if (endpoints.computePartition(key) == replica.partition()) {
        recorder.addCall(
            new Call(
                recorder.createId(),
                0,
                Call.Protocol.JAVA,
                replica.getSite(),
                replica.getName(),
                Request.createRead(key, Request.Level.AUDIT, 0),
                startNanos,
                endNanos,
                records.getOrDefault(key, Response.createForRead(0, -1, Map.of()))));
      }
    }
  }
}
