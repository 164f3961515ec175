package io.lineal.queue.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.EntryStore;
import io.lineal.queue.journal.FenceState;
import io.lineal.queue.journal.FenceVerdict;
import io.lineal.queue.ledger.Simulation.Bug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A queue node with one log, and a disk with group commit. A crash drops unsynced records. */
final class SimulatedNode implements EntryStore {
  private record Write(Runnable apply, int sizeBytes, CompletableFuture<@Nullable Void> durable) {}

  final String id;
  final Map<String, Long> diskIds = new TreeMap<>();

  /** Grows with each crash, which ends the connections and the pending work of the process. */
  int processNumber;

  boolean running = true;

  /** True if a crash sends no reset to the clients, as when a host loses power. */
  boolean silentWhenDown;

  long checkCount;
  long extraSyncTime;
  long diskBytesPerSecond = 1 << 30;
  EntryAddress trimPoint = new EntryAddress(0, 0);

  private final Simulation simulation;
  private final NavigableMap<EntryAddress, ByteBuffer> entries =
      new TreeMap<>(
          Comparator.comparingLong(EntryAddress::ledgerId)
              .thenComparingLong(EntryAddress::entryId));
  private final Deque<Write> unsynced = new ArrayDeque<>();
  private long durableFence = -1;
  private long fence = -1;
  private FenceState fenceState = new FenceState();
  private boolean syncing;

  SimulatedNode(Simulation simulation, String id) {
    this.simulation = simulation;
    this.id = id;
  }

  void copyState(SimulatedNode peer) {
    peer.diskIds.forEach((nodeId, diskId) -> diskIds.merge(nodeId, diskId, Math::max));
    entries.putAll(peer.entries);
    durableFence = Math.max(durableFence, peer.durableFence);
    loadFence();
    if (trimPoint.isBefore(peer.trimPoint)) {
      trimPoint = peer.trimPoint;
    }
  }

  void crash() {
    for (int count = simulation.random.nextInt(unsynced.size() + 1); count > 0; count--) {
      unsynced.remove().apply().run();
    }
    unsynced.clear();
    if (simulation.bug == Bug.FENCE_LOST_IN_CRASH) {
      durableFence = -1;
    }
    loadFence();
    syncing = false;
    running = false;
    processNumber++;
  }

  private void loadFence() {
    fence = durableFence;
    fenceState = new FenceState();
    raiseFenceForChecks(fence);
    entries.keySet().forEach(address -> fenceState.recordEntry(address.ledgerId()));
  }

  private void raiseFenceForChecks(long ledgerId) {
    if (simulation.bug != Bug.FENCE_INVISIBLE_TO_CHECK) {
      fenceState.raiseFence(ledgerId);
    }
  }

  @Override
  public FenceVerdict checkFence(long ledgerId, long round) {
    checkCount++;
    return fenceState.checkFence(ledgerId, round);
  }

  /** Runs {@code task} unless the process crashes first. */
  void schedule(long delay, Runnable task) {
    int owner = processNumber;
    simulation.schedule(
        delay,
        () -> {
          if (processNumber == owner) {
            task.run();
          }
        });
  }

  boolean hasStored(EntryAddress address) {
    return entries.containsKey(address);
  }

  @Override
  public @Nullable CompletableFuture<@Nullable Void> addUnlessFenced(
      EntryAddress address, ByteBuffer payload) {
    if (address.ledgerId() <= fence) {
      return null;
    }
    CompletableFuture<@Nullable Void> durable = submitEntry(address, payload);
    return simulation.bug == Bug.ADD_ACKNOWLEDGED_BEFORE_SYNC ? completedFuture(null) : durable;
  }

  @Override
  public CompletableFuture<@Nullable Void> addCopy(EntryAddress address, ByteBuffer payload) {
    return simulation.bug == Bug.RECOVERY_COPY_DISCARDED
        ? completedFuture(null)
        : submitEntry(address, payload);
  }

  private CompletableFuture<@Nullable Void> submitEntry(EntryAddress address, ByteBuffer payload) {
    fenceState.recordEntry(address.ledgerId());
    return submitWrite(() -> entries.put(address, payload), payload.remaining());
  }

  @Override
  public CompletableFuture<@Nullable Void> submitFence(long ledgerId) {
    if (ledgerId <= durableFence) {
      return completedFuture(null);
    }
    fence = Math.max(fence, ledgerId);
    raiseFenceForChecks(ledgerId);
    return submitWrite(() -> durableFence = Math.max(durableFence, ledgerId), 0);
  }

  private CompletableFuture<@Nullable Void> submitWrite(Runnable apply, int sizeBytes) {
    unsynced.add(new Write(apply, sizeBytes, new CompletableFuture<>()));
    startSync();
    return unsynced.getLast().durable();
  }

  private void startSync() {
    if (syncing || unsynced.isEmpty()) {
      return;
    }
    syncing = true;
    int count = unsynced.size();
    long sizeBytes = unsynced.stream().mapToLong(Write::sizeBytes).sum();
    schedule(
        simulation.drawLatency()
            + extraSyncTime
            + sizeBytes * Simulation.SECOND / diskBytesPerSecond,
        () -> finishSync(count));
  }

  private void finishSync(int count) {
    boolean isDiskFull = simulation.drawFault();
    for (int index = 0; index < count; index++) {
      Write write = unsynced.remove();
      if (isDiskFull) {
        write.durable().completeExceptionally(new IOException("the disk is full"));
      } else {
        write.apply().run();
        write.durable().complete(null);
      }
    }
    syncing = false;
    startSync();
  }

  @Override
  public @Nullable ByteBuffer read(EntryAddress address) throws IOException {
    boolean isCorrupt = hasStored(address) && simulation.drawFault();
    if (isCorrupt && simulation.bug == Bug.CORRUPT_ENTRY_REPORTED_ABSENT) {
      return null;
    }
    if (isCorrupt || address.isBefore(trimPoint)) {
      throw new IOException(address + " is trimmed or corrupt");
    }
    return entries.get(address);
  }

  @Override
  public long getLastEntryId(long ledgerId) {
    EntryAddress last = entries.lowerKey(new EntryAddress(ledgerId + 1, 0));
    return last == null || last.ledgerId() != ledgerId || last.isBefore(trimPoint)
        ? -1
        : last.entryId();
  }

  @Override
  public EntryAddress getLastEntry(int partition) {
    return entries.isEmpty() ? new EntryAddress(0, -1) : entries.lastKey();
  }
}
