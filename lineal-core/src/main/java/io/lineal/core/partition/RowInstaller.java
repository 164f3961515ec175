package io.lineal.core.partition;

import io.lineal.core.format.LoadBatch;
import io.lineal.core.format.LoadResult;
import io.lineal.core.format.LoadResult.Duplicate;
import io.lineal.core.format.LoadResult.Outcome;
import io.lineal.core.format.LoadRow;
import io.lineal.core.format.Member;
import io.lineal.core.format.Membership;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.RowRanges;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.SlotRange;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** L2, L3: writes batches of rows to one replica's store, in any role and in any order. */
public final class RowInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowInstaller.class);
  private static final long FULL_STORE_POLL_NANOS = Duration.ofMillis(1).toNanos();
  private static final int MAX_ROWS_PER_TASK = 128;

  /** Lets a query count towards the memory limit. */
  public static final int BATCH_OVERHEAD_BYTES = 1 << 10;

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final RecordStore store;
  private final LoadState load;
  private final BooleanSupplier isCopying;
  private final LoadRow row = new LoadRow();
  private final byte[] storedHeader = new byte[RecordFormat.HEADER_BYTES];
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final List<Job> checkpointWaiters = new ArrayList<>();
  private long heldBytes;

  private static final class Job {
    private final LoadBatch batch;
    private final Consumer<LoadResult> onResult;
    private final List<Duplicate> duplicates = new ArrayList<>();
    private int offset = LoadBatch.HEADER_BYTES;

    private Job(LoadBatch batch, Consumer<LoadResult> onResult) {
      this.batch = batch;
      this.onResult = onResult;
    }
  }

  /** {@code store} must not hide placeholders, which a row replaces like any other record. */
  public RowInstaller(ReplicaView replica, RecordStore store, BooleanSupplier isCopying) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.store = store;
    this.load = replica.state().getLoad();
    this.isCopying = isCopying;
  }

  /** Runs {@code onResult} once the rows are in the store, or the batch is refused. */
  public void submitBatch(LoadBatch batch, Consumer<LoadResult> onResult) {
    Outcome refusal = findRefusal(batch);
    // A leader admits half of this, and leaders of several sites may send at once.
    if (refusal == null && heldBytes > 2 * runtime.settings().memoryLimits().getCopyBytes()) {
      refusal = Outcome.BUSY;
    }
    if (refusal != null) {
      onResult.accept(LoadResult.createRefusal(refusal, runtime.getSite()));
      return;
    }
    heldBytes += BATCH_OVERHEAD_BYTES + batch.bytes().length;
    if (!batch.isQuery() && !load.hasPassedEnd()) {
      load.addPart(batch.part());
    }
    Job job = new Job(batch, onResult);
    if (awaitsCheckpoint(batch)) {
      checkpointWaiters.add(job);
    } else {
      enqueueJob(job);
    }
  }

  public void tick() {
    if (checkpointWaiters.isEmpty()) {
      return;
    }
    List<Job> waiters = List.copyOf(checkpointWaiters);
    checkpointWaiters.clear();
    for (Job job : waiters) {
      if (findRefusal(job.batch) == null && awaitsCheckpoint(job.batch)) {
        checkpointWaiters.add(job);
        replica.requestCheckpoint();
      } else {
        enqueueJob(job);
      }
    }
  }

  /**
   * Rows wait until a checkpoint has their part (L3), and a query until one has its part's rows.
   */
  private boolean awaitsCheckpoint(LoadBatch batch) {
    if (!batch.isQuery()) {
      return !load.hasPassedEnd() && !load.getCheckpointed().parts().contains(batch.part());
    }
    RowRanges stored = load.hasPassedEnd() ? RowRanges.ALL : load.getProgress().rows();
    RowRanges part = RowRanges.EMPTY.with(batch.part().getRange());
    return !stored.intersect(part).equals(getSyncedRows().intersect(part));
  }

  public RowRanges getSyncedRows() {
    return LoadState.coversRows(replica.getCheckpoint().cursor(), replica.state().getMembership())
        ? RowRanges.ALL
        : load.getCheckpointed().rows();
  }

  /** Returns null if the replica may take {@code batch} now. */
  public @Nullable Outcome findRefusal(LoadBatch batch) {
    Membership membership = replica.state().getMembership();
    int phaseOrder = membership.getRestorePhase().compareTo(RestorePhase.LOADING);
    if (phaseOrder < 0 || (phaseOrder > 0 && !replica.state().isServing())) {
      return Outcome.UNAVAILABLE;
    }
    if (phaseOrder > 0) {
      return load.hasPassedEnd() ? Outcome.ENDED : Outcome.ABORTED;
    }
    if (!LoadState.allowsLoad(membership)
        || !(load.hasPassedEnd()
            || new SequenceVector().covers(replica.state().getProgress().cursor()))) {
      return Outcome.ABORTED;
    }
    if (load.getProgress().parts().stream().anyMatch(batch.part()::conflictsWith)) {
      return Outcome.INPUT_DIFFERS;
    }
    // A copy can bring a later state, in which a row has been deleted and purged (G6).
    return isCopying.getAsBoolean()
            || load.needsCopy()
            || membership.members().stream().anyMatch(RowInstaller::delaysLoad)
        ? Outcome.UNAVAILABLE
        : null;
  }

  /** L1: until a site has logged the phase, it could still open the cluster or start a drain. */
  private static boolean delaysLoad(Member member) {
    return member.isServing()
        && (member.restorePhase() != RestorePhase.LOADING || member.isDrainOrdered());
  }

  private void enqueueJob(Job job) {
    jobs.add(job);
    if (jobs.size() == 1) {
      runtime.scheduler().execute(this::runFirstJob);
    }
  }

  private void runFirstJob() {
    Job job = jobs.getFirst();
    Outcome outcome = findRefusal(job.batch);
    if (outcome == null) {
      try {
        if (!load.hasPassedEnd() && !installRows(job)) {
          return;
        }
        load.addRows(job.batch.range());
        outcome = Outcome.STORED;
      } catch (InvalidRowException e) {
        LOGGER.warn(
            "Partition {} refuses a batch of rows: {}",
            runtime.settings().partition(),
            e.getMessage());
        outcome = Outcome.INVALID_ROW;
      }
    }
    heldBytes -= BATCH_OVERHEAD_BYTES + job.batch.bytes().length;
    jobs.removeFirst();
    if (!jobs.isEmpty()) {
      runtime.scheduler().execute(this::runFirstJob);
    }
    job.onResult.accept(
        new LoadResult(outcome, runtime.getSite(), getSyncedRows(), job.duplicates));
  }

  /** Returns true after the last row. Otherwise {@link #runFirstJob} runs again later. */
  private boolean installRows(Job job) throws InvalidRowException {
    byte[] bytes = job.batch.bytes();
    RowRules rules = createRules();
    for (int rowCount = 0; job.offset < bytes.length; rowCount++) {
      if (store.isFull()) {
        runtime.scheduler().schedule(FULL_STORE_POLL_NANOS, this::runFirstJob);
        return false;
      }
      if (rowCount == MAX_ROWS_PER_TASK) {
        runtime.scheduler().execute(this::runFirstJob);
        return false;
      }
      Key key = readRow(job, rules);
      if (!tryInstallRow(job, key)) {
        store.load(key, this::runFirstJob);
        return false;
      }
      job.offset = row.getEndOffset();
    }
    return true;
  }

  private record RowRules(SlotRange slots, int origin, SiteSet masterSites) {}

  private RowRules createRules() {
    Membership membership = replica.state().getMembership();
    return new RowRules(
        runtime.getSlots(),
        LoadState.findOrigin(membership),
        SiteSet.select(site -> membership.getMember(site).isServing()));
  }

  private static final class InvalidRowException extends Exception {
    private static final long serialVersionUID = 1;

    private InvalidRowException(RuntimeException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private Key readRow(Job job, RowRules rules) throws InvalidRowException {
    try {
      Key key = row.read(job.batch.bytes(), job.offset);
      byte[] record = row.getRecord();
      long version = runtime.settings().versionBase() + 1;
      RowRanges.Range range = job.batch.range();
      Limits.checkRange("slot", key.getSlot(), rules.slots.firstSlot(), rules.slots.endSlot() - 1);
      Limits.checkRange("version", RecordFormat.getVersion(record, 0), version, version);
      Limits.checkRange("origin", RecordFormat.getOrigin(record, 0), rules.origin, rules.origin);
      Limits.checkRange("row number", getRowNumber(record), range.first(), range.end() - 1);
      int masterSite = RecordFormat.getMasterSite(record, 0);
      Limits.checkRange("master site", masterSite, 0, Limits.MAX_SITE_COUNT - 1);
      Limits.checkRange("writer", RecordFormat.getWriterSite(record, 0), masterSite, masterSite);
      if (!rules.masterSites.contains(masterSite)) {
        throw new IllegalArgumentException("master site " + masterSite + " does not serve");
      }
      return key;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new InvalidRowException(e);
    }
  }

  private static long getRowNumber(byte[] record) {
    return LoadRow.toRowNumber(RecordFormat.getSequence(record, 0));
  }

  /** Returns false if the key's stored record must be loaded first. */
  private boolean tryInstallRow(Job job, Key key) {
    byte[] record = row.getRecord();
    long handle = store.find(key);
    if (handle == RecordStore.ABSENT) {
      store.insertCompressed(
          key,
          record,
          row.getRecordLength(),
          job.batch.bytes(),
          row.getBodyOffset(),
          row.getBodyLength());
      return true;
    }
    if (handle != RecordStore.NOT_CACHED) {
      store.read(handle, 0, storedHeader, 0, storedHeader.length);
    } else if (!store.peekUncached(key, /* deltaLength= */ 0, storedHeader)) {
      return false;
    }
    if (RecordFormat.getVersion(storedHeader, 0) != RecordFormat.getVersion(record, 0)) {
      return true; // An interrupted copy has brought a later version.
    }
    long rowNumber = getRowNumber(record);
    long storedRowNumber = getRowNumber(storedHeader);
    if (rowNumber != storedRowNumber) {
      job.duplicates.add(new Duplicate(rowNumber, storedRowNumber));
    }
    if (rowNumber < storedRowNumber) {
      store.put(key, record, 0, row.getRecordLength());
    }
    return true;
  }
}
