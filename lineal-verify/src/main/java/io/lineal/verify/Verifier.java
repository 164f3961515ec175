package io.lineal.verify;

import io.lineal.client.Admin;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Compares the replicas of a running cluster.
 *
 * @param sites a client of each site to compare; at least one
 */
public record Verifier(List<Admin> sites, Throttle throttle) {
  /** A partition has one page per replica in flight, so the round trip limits its rate. */
  private static final int MAX_CONCURRENT_PARTITIONS = 16;

  public PartitionReport verifyPartition(int partition) throws InterruptedException {
    return new PartitionVerifier(
            partition, getPartitionCount(), NodeReplica.listReplicas(sites, partition), throttle)
        .compareReplicas();
  }

  /** Returns the reports in partition order, and passes each to {@code listener} on any thread. */
  public List<PartitionReport> verifyAll(Consumer<PartitionReport> listener)
      throws InterruptedException {
    List<Callable<PartitionReport>> tasks =
        IntStream.range(0, getPartitionCount())
            .<Callable<PartitionReport>>mapToObj(
                partition ->
                    () -> {
                      PartitionReport report = verifyPartition(partition);
                      listener.accept(report);
                      return report;
                    })
            .toList();
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_PARTITIONS)) {
      List<PartitionReport> reports = new ArrayList<>();
      for (Future<PartitionReport> result : executor.invokeAll(tasks)) {
        reports.add(result.get());
      }
      return reports;
    } catch (ExecutionException e) {
      throw new IllegalStateException("the verification failed: " + e.getCause(), e);
    }
  }

  private int getPartitionCount() {
    return sites.getFirst().getPartitionCount();
  }
}
