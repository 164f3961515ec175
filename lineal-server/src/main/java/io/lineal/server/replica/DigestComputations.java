package io.lineal.server.replica;

import io.lineal.core.Replica;
import io.lineal.core.format.SlotRange;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.SlotDigests;
import io.lineal.protocol.Status;
import io.lineal.status.DigestProgress;
import io.lineal.store.PartitionStore;
import io.lineal.store.RecordPass;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * One replica's unfinished computations of slot digests. Each reads only while a command waits for
 * it, so its client sets the rate. Only the replica's shard may call it.
 */
public final class DigestComputations {
  private static final int MAX_COUNT = 8;
  private static final int MAX_MOVED_KEY_COUNT = 1_000_000;
  private static final Duration STEP_DURATION = Duration.ofMillis(500);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final Map<String, Computation> computationsById = new HashMap<>();
  private final Replica replica;
  private final PartitionStore store;
  private final ReplicaScheduler scheduler;
  private final SlotRange slots;
  private final IntSupplier pageBytes;

  /** Starts or continues the computation {@code id}, for about {@code maxKeyCount} keys. */
  public record Step(String id, byte[] prefix, int maxKeyCount) {}

  DigestComputations(
      Replica replica,
      PartitionStore store,
      ReplicaScheduler scheduler,
      SlotRange slots,
      IntSupplier pageBytes) {
    this.replica = replica;
    this.store = store;
    this.scheduler = scheduler;
    this.slots = slots;
    this.pageBytes = pageBytes;
  }

  /** If {@code result} fails, the client may repeat the step, which then starts anew. */
  void runStep(Step step, CompletableFuture<DigestProgress> result) {
    if (computationsById.size() == MAX_COUNT && !computationsById.containsKey(step.id())) {
      failStep(result, "the replica is computing " + MAX_COUNT + " digests already");
    } else {
      computationsById.computeIfAbsent(step.id(), _ -> new Computation(step)).resume(step, result);
    }
  }

  private static void failStep(CompletableFuture<?> result, String cause) {
    result.completeExceptionally(new IllegalStateException(cause));
  }

  private final class Computation {
    private final RecordPass pass = store.startPass(slots.firstSlot());
    private final SlotDigests digests =
        SlotDigests.createEmpty(slots.firstSlot(), slots.getSlotCount());
    private final long initialMutationCount = countMutations();
    private Step step;
    private CompletableFuture<DigestProgress> result = new CompletableFuture<>();
    private boolean reading;
    private long stepStartNanos;
    private long stepKeyCount;

    private Computation(Step step) {
      this.step = step;
      scheduler.schedule(IDLE_TIMEOUT.toNanos(), this::closeIfIdle);
    }

    /** A repeated command takes the place of one that is still running. */
    private void resume(Step newStep, CompletableFuture<DigestProgress> newResult) {
      step = newStep;
      result = newResult;
      stepStartNanos = scheduler.getNanos();
      stepKeyCount = 0;
      if (!reading) {
        reading = true;
        pass.readPage(pageBytes.getAsInt(), this::addPage);
      }
    }

    private void addPage(List<ScanPage.Entry> entries) {
      entries.forEach(entry -> digests.addRecord(entry.key(), entry.record(), step.prefix()));
      stepKeyCount += entries.size();
      if (pass.isFinished()
          || stepKeyCount >= step.maxKeyCount()
          || scheduler.getNanos() - stepStartNanos > STEP_DURATION.toNanos()) {
        reading = false;
        finishStep();
      } else {
        pass.readPage(pageBytes.getAsInt(), this::addPage);
      }
    }

    private void finishStep() {
      // A replica that refuses a scan, as during a restore, has no digests either.
      Status status =
          replica.handleScan(
              ScanPosition.atSlot(slots.firstSlot()), 1, /* hidesExpired= */ false, _ -> {});
      if (status != Status.OK) {
        close();
        String cause = "the replica refuses scans with " + status;
        result.completeExceptionally(
            status == Status.NOT_LEADER
                ? new IllegalStateException(cause)
                : new IllegalArgumentException(cause));
      } else if (pass.getMovedKeyCount() > MAX_MOVED_KEY_COUNT) {
        close();
        failStep(
            result,
            String.format(
                Locale.ROOT, "over %d records were rewritten meanwhile", MAX_MOVED_KEY_COUNT));
      } else {
        if (pass.isFinished()) {
          close();
        }
        result.complete(
            new DigestProgress(
                stepKeyCount,
                countMutations() - initialMutationCount,
                pass.isFinished() ? digests : null));
      }
    }

    private long countMutations() {
      return replica.getStatus().counters().appliedMutations();
    }

    private void closeIfIdle() {
      if (reading || scheduler.getNanos() - stepStartNanos < IDLE_TIMEOUT.toNanos()) {
        scheduler.schedule(IDLE_TIMEOUT.toNanos(), this::closeIfIdle);
      } else {
        close();
      }
    }

    private void close() {
      pass.close();
      computationsById.remove(step.id(), this);
    }
  }
}
