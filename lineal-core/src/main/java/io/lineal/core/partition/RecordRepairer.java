package io.lineal.core.partition;

import static io.lineal.protocol.RecordFormat.HEADER_BYTES;

import io.lineal.core.format.Change;
import io.lineal.core.format.Sweep;
import io.lineal.core.message.Message.DigestReply;
import io.lineal.core.message.Message.DigestRequest;
import io.lineal.core.message.Message.RepairReply;
import io.lineal.core.message.Message.RepairRequest;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordDigest;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a record that this replica's disk has damaged by the same version from any other
 * replica, at any site.
 *
 * <p>Meanwhile a placeholder with the record's version takes its place, and follows the key's
 * mutations, so the replica goes on applying its log. Only that exact version replaces it. A later
 * one is held until the placeholder reaches it, because this site may not have committed it yet.
 */
public final class RecordRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordRepairer.class);

  private static final long ATTEMPT_NANOS = Duration.ofMillis(250).toNanos();

  /** A scan of the partition finds the others again. */
  private static final int MAX_UNAWAITED_REPAIR_COUNT = 1024;

  private static final int SCAN_PAGE_BYTES = 64 << 10;

  private static final int MAX_HELD_BYTES = 16 << 20;

  /** A record that stays unreadable for this long counts as lost, so that the partition goes on. */
  private static final long MAX_DELAY_ATTEMPT_COUNT =
      Duration.ofMinutes(5).toNanos() / ATTEMPT_NANOS;

  private final ReplicaRuntime runtime;
  private final RecordStore store;
  private final Map<Key, Repair> repairs = new LinkedHashMap<>();
  private final byte[] header = new byte[HEADER_BYTES];
  private boolean damageSeen;
  private boolean hasDroppedDamage;
  private boolean scanning;
  private int heldBytes;
  private @Nullable Key lastDifferentKey;

  private static final class Repair {
    private final List<Runnable> waiters = new ArrayList<>();
    private byte @Nullable [] heldRecord;
    private int attemptCount;
    private boolean hasLaterCopy;
  }

  RecordRepairer(ReplicaRuntime runtime, RecordStore store) {
    this.runtime = runtime;
    this.store = store;
    store.setDamageListener(this::handleDamage);
  }

  /** Returns what an operator should know, or the empty string. */
  public String describeProblem() {
    return repairs.isEmpty()
        ? ""
        : repairs.size() + " records are damaged on the disk, and no replica has sent them yet";
  }

  public void handleRequest(int node, RepairRequest request) {
    Key key = request.key();
    loadIntactRecord(key, record -> runtime.send(node, new RepairReply(key, record)));
  }

  public void handleDigestRequest(int node, DigestRequest request) {
    Key key = request.key();
    loadIntactRecord(
        key, record -> runtime.send(node, new DigestReply(key, RecordDigest.of(record))));
  }

  private void loadIntactRecord(Key key, Consumer<byte[]> onRecord) {
    store.load(
        key,
        () -> {
          long handle = store.find(key);
          if (handle >= 0 && !isPlaceholder(handle) && !Sweep.isMarker(readHeader(handle))) {
            byte[] record = new byte[store.getLength(handle)];
            store.read(handle, 0, record, 0, record.length);
            onRecord.accept(record);
          }
        });
  }

  /** C9: stores {@code record}, which a majority has for the cached record's mutation. */
  public void replaceAlteredRecord(Key key, byte[] record) {
    LOGGER.error(
        "Partition {} has replaced version {} of a record in slot {}, which this node had altered,"
            + " by the copy of a majority of the replicas. Test this node's memory",
        runtime.settings().partition(),
        RecordFormat.getVersion(record, 0),
        key.getSlot());
    storeRepairedRecord(key, record);
  }

  /**
   * C11: like {@link #replaceAlteredRecord}, for a record that the source of a copy had altered.
   */
  public void replaceCopiedRecord(Key key, byte[] record) {
    LOGGER.error(
        "Partition {} has replaced version {} of a record in slot {}, which it had copied from a"
            + " replica that had altered it. Run 'lineal verify'",
        runtime.settings().partition(),
        RecordFormat.getVersion(record, 0),
        key.getSlot());
    storeRepairedRecord(key, record);
  }

  private void storeRepairedRecord(Key key, byte[] record) {
    store.put(key, record, 0, record.length);
    runtime.metrics().damagedRecords++;
    runtime.metrics().repairedRecords++;
  }

  /**
   * C10: logs that the master has built {@code mutation} on another content than this replica's.
   */
  void reportDifference(Key key, Change mutation, String action) {
    if (!key.equals(lastDifferentKey)) {
      lastDifferentKey = key;
      LOGGER.error(
          "Partition {}: site {} built version {} of a record in slot {} on another content than"
              + " this replica's, which {}. Run 'lineal verify'",
          runtime.settings().partition(),
          mutation.getOrigin(),
          mutation.getVersion(),
          key.getSlot(),
          action);
    }
  }

  public void handleReply(RepairReply reply) {
    if (repairs.containsKey(reply.key())) {
      store.load(reply.key(), () -> offerRecord(reply.key(), reply.record()));
    }
  }

  boolean hasSeenDamage() {
    return damageSeen;
  }

  boolean isPlaceholder(long handle) {
    return damageSeen && handle >= 0 && RecordFormat.isDamaged(readHeader(handle), 0);
  }

  void handleDamage(Key key) {
    damageSeen = true;
    if (repairs.size() < MAX_UNAWAITED_REPAIR_COUNT) {
      startRepair(key);
    } else if (!repairs.containsKey(key)) {
      hasDroppedDamage = true;
      startScanIfNeeded();
    }
  }

  private void startScanIfNeeded() {
    if (hasDroppedDamage && !scanning) {
      hasDroppedDamage = false;
      scanning = true;
      scheduleScan(ScanPosition.atSlot(runtime.getSlots().firstSlot()));
    }
  }

  private void scheduleScan(ScanPosition from) {
    if (repairs.size() < MAX_UNAWAITED_REPAIR_COUNT / 2) {
      runtime
          .scheduler()
          .executeInBackground(
              () -> store.scan(from, SCAN_PAGE_BYTES, (_, _) -> true, this::handleScanPage));
    } else {
      runtime.scheduler().schedule(ATTEMPT_NANOS, () -> scheduleScan(from));
    }
  }

  private void handleScanPage(ScanPage page) {
    page.entries().stream()
        .filter(entry -> RecordFormat.isDamaged(entry.record(), 0))
        .forEach(entry -> startRepair(entry.key()));
    if (page.next() != null) {
      scheduleScan(page.next());
    } else {
      scanning = false;
      startScanIfNeeded();
    }
  }

  /** Runs {@code callback} once the key is repaired, or a replica has had the time to answer. */
  void awaitAttempt(Key key, Runnable callback) {
    startRepair(key).waiters.add(callback);
  }

  /** Applies a delta to the placeholder of {@code key}. */
  void advancePlaceholder(Key key, Change delta) {
    byte[] placeholder =
        RecordFormat.createDamaged(delta.getVersion(), delta.getOrigin(), delta.getSequence());
    Repair repair = repairs.get(key);
    byte[] held = repair == null ? null : repair.heldRecord;
    if (held != null && compareMutations(held, placeholder) == 0) {
      store.put(key, held, 0, held.length);
    } else if (store.isUnreadable(key) && canPutDelta(key, delta)) {
      store.putDelta(key, delta.bytes(), delta.getRecordOffset(), delta.getRecordLength());
    } else {
      store.put(key, placeholder, 0, placeholder.length);
    }
  }

  /**
   * Returns true while {@link #advancePlaceholder} would overwrite a record whose read error may be
   * transient, and that no other replica is known to have.
   */
  boolean mustDelayDelta(Key key, Change delta) {
    Repair repair = repairs.get(key);
    return store.isUnreadable(key)
        && !canPutDelta(key, delta)
        && (repair == null
            || (!repair.hasLaterCopy && repair.attemptCount < MAX_DELAY_ATTEMPT_COUNT));
  }

  private boolean canPutDelta(Key key, Change delta) {
    return !delta.hasExpiry() && store.hasDeltaCapacity(key, delta.getRecordLength());
  }

  private Repair startRepair(Key key) {
    Repair repair = repairs.get(key);
    if (repair == null) {
      Repair started = new Repair();
      repairs.put(key, started);
      runtime.metrics().damagedRecords++;
      runtime.scheduler().execute(() -> loadAndAttempt(key, started));
      return started;
    }
    return repair;
  }

  private void loadAndAttempt(Key key, Repair repair) {
    store.load(key, () -> runAttempt(key, repair));
  }

  private void runAttempt(Key key, Repair repair) {
    if (!repair.equals(repairs.get(key))) {
      return;
    }
    if (!isPlaceholder(store.find(key))) {
      finishRepair(key, repair);
      return;
    }
    List<Integer> peers = listPeers();
    if (!peers.isEmpty()) {
      runtime.send(
          peers.get(Math.floorMod(repair.attemptCount, peers.size())), new RepairRequest(key));
    }
    runtime.scheduler().schedule(ATTEMPT_NANOS, () -> loadAndAttempt(key, repair));
    if (repair.attemptCount++ > 0) {
      notifyWaiters(repair);
    }
  }

  private void offerRecord(Key key, byte[] record) {
    Repair repair = repairs.get(key);
    long handle = store.find(key);
    if (repair == null || !isPlaceholder(handle)) {
      return;
    }
    byte[] placeholder = readHeader(handle);
    int order = compareMutations(record, placeholder);
    repair.hasLaterCopy |= order > 0;
    if (order == 0) {
      store.put(key, record, 0, record.length);
      finishRepair(key, repair);
    } else if (order > 0
        && heldBytes < MAX_HELD_BYTES
        && (repair.heldRecord == null || compareMutations(repair.heldRecord, placeholder) < 0)) {
      holdRecord(repair, record);
    }
  }

  private void holdRecord(Repair repair, byte @Nullable [] record) {
    heldBytes -= repair.heldRecord == null ? 0 : repair.heldRecord.length;
    heldBytes += record == null ? 0 : record.length;
    repair.heldRecord = record;
  }

  private void finishRepair(Key key, Repair repair) {
    repairs.remove(key);
    holdRecord(repair, null);
    runtime.metrics().repairedRecords++;
    notifyWaiters(repair);
  }

  private static void notifyWaiters(Repair repair) {
    List<Runnable> waiters = List.copyOf(repair.waiters);
    repair.waiters.clear();
    waiters.forEach(Runnable::run);
  }

  /** Returns the partition's other replicas, those of this site first. */
  private List<Integer> listPeers() {
    List<Integer> peers = new ArrayList<>();
    for (int offset = 0; offset < Limits.MAX_SITE_COUNT; offset++) {
      peers.addAll(
          runtime
              .transport()
              .getReplicaNodes((runtime.getSite() + offset) % Limits.MAX_SITE_COUNT));
    }
    peers.removeIf(node -> node == runtime.settings().node());
    return peers;
  }

  private byte[] readHeader(long handle) {
    store.read(handle, 0, header, 0, HEADER_BYTES);
    return header;
  }

  /** A rebuild reissues a version with a later sequence, so the version alone is not enough. */
  private static int compareMutations(byte[] first, byte[] second) {
    int order = Long.compare(RecordFormat.getVersion(first, 0), RecordFormat.getVersion(second, 0));
    return order != 0
        ? order
        : Long.compare(RecordFormat.getSequence(first, 0), RecordFormat.getSequence(second, 0));
  }
}
