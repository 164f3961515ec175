package io.lineal.core.partition;

import io.lineal.core.format.LoadProgress;
import io.lineal.core.format.Progress;
import io.lineal.core.spi.RecordStore;
import io.lineal.protocol.Key;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The parts of a replica that every role uses. Other classes get a {@link ReplicaView}.
 *
 * @param rawStore {@code store} with the placeholders and the purged tombstones that it hides
 */
public record Partition(
    ReplicaRuntime runtime,
    RecordStore store,
    RecordStore rawStore,
    Records records,
    PartitionState state,
    Applier applier,
    Checkpointer checkpointer,
    RecordRepairer repairer,
    LostRecordRemover lostRecordRemover)
    implements ReplicaView {

  /** Resumes from the store's checkpoint, or from the start of the log. */
  public static Partition open(ReplicaRuntime runtime, RecordStore unfilteredStore) {
    LostRecordFilter store = new LostRecordFilter(unfilteredStore);
    byte[] metadata = store.getInitialMetadata();
    Progress checkpoint =
        metadata == null
            ? Progress.createEmpty(
                runtime.settings().partition(), runtime.settings().configuredSites())
            : Progress.parseCheckpoint(metadata);
    RecordRepairer repairer = new RecordRepairer(runtime, store);
    Records records =
        new Records(store, repairer, runtime.expiryClock(), checkpoint.membership().insertTable());
    PartitionState state = new PartitionState(runtime, records, store, checkpoint);
    if (metadata != null) {
      state.getRecentWrites().restore(metadata);
      Optional<ByteBuffer> input = Progress.openCursorHistory(metadata);
      input.ifPresent(state.getCursorHistory()::restore);
      if (Progress.hasDeletionLimit(metadata)) {
        runtime.expiryClock().addStoredLimit(input.orElseThrow().getLong());
        state.restoreExportedSequence(input.orElseThrow().getLong());
        Optional.ofNullable(UnauditedCopy.read(input.orElseThrow()))
            .ifPresent(state.getCopies()::addUnauditedCopy);
      }
      if (state.getLoad().isLoading()) {
        state.getLoad().restoreProgress(LoadProgress.read(input.orElseThrow()));
      }
      if (Progress.hasDeletionLimit(metadata)) {
        state
            .getKeyedResults()
            .restore(input.orElseThrow().limit(StoredWrites.findStartOffset(metadata)));
      }
    }
    return new Partition(
        runtime,
        new PurgedRecordFilter(new DamagedRecordFilter(store, repairer), state),
        store,
        records,
        state,
        new Applier(runtime.scheduler(), store, records, state),
        new Checkpointer(runtime, store, state),
        repairer,
        new LostRecordRemover(runtime, store));
  }

  @Override
  public long findRecord(Key key) {
    long handle = store.find(key);
    return handle == RecordStore.ABSENT ? records.findAbsent(key) : handle;
  }

  @Override
  public Progress getCheckpoint() {
    return checkpointer.getCheckpoint();
  }

  @Override
  public void requestCheckpoint() {
    checkpointer.requestCheckpoint();
  }

  @Override
  public void runAfterSubmitted(Runnable callback) {
    applier.afterSubmitted(callback);
  }
}
