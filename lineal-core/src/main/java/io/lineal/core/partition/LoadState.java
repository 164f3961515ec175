package io.lineal.core.partition;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.LoadPart;
import io.lineal.core.format.LoadProgress;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Membership;
import io.lineal.core.format.RestorePhase;
import io.lineal.core.format.RowRanges;
import io.lineal.core.format.SequenceVector;

/** A replica's rows of a bulk load. They are in no log, so each replica accounts for its own. */
public final class LoadState {
  /** L4: the end of the load raises the cursor of its origin to this, which covers every row. */
  public static final long END_SEQUENCE = LoadPart.ROW_NUMBER_COUNT;

  private final PartitionState state;
  private LoadProgress progress = LoadProgress.NONE;
  private LoadProgress checkpointed = LoadProgress.NONE;
  private boolean blocked;

  LoadState(PartitionState state) {
    this.state = state;
  }

  /** Returns the site that loaded rows name as their origin: the one with the lowest ID. */
  public static int findOrigin(Membership membership) {
    for (int site = 0; site < membership.members().size(); site++) {
      if (membership.getMember(site).isKnown()) {
        return site;
      }
    }
    return 0;
  }

  public static boolean coversRows(SequenceVector cursor, Membership membership) {
    return cursor.covers(findOrigin(membership), END_SEQUENCE);
  }

  /** L6: returns false once a site has been rebuilt or taken over, or the origin has left. */
  public static boolean allowsLoad(Membership membership) {
    return membership.getInsertVersion() == 1
        && membership.getMember(findOrigin(membership)).isActive();
  }

  public boolean isLoading() {
    return state.isRestoring() && state.getMembership().getRestorePhase() == RestorePhase.LOADING;
  }

  /** Returns true if the replica has applied the end of the load, or has copied a state past it. */
  public boolean hasPassedEnd() {
    return coversRows(state.getProgress().cursor(), state.getMembership());
  }

  /** Returns true while the store may have rows that the other replicas never get. */
  public boolean hasProvisionalRows() {
    return isLoading() && !hasPassedEnd();
  }

  public LoadProgress getProgress() {
    return progress;
  }

  public LoadProgress getCheckpointed() {
    return checkpointed;
  }

  void setCheckpointed(LoadProgress saved) {
    checkpointed = saved;
  }

  void restoreProgress(LoadProgress saved) {
    progress = saved;
    checkpointed = saved;
  }

  public void addPart(LoadPart part) {
    progress = progress.withPart(part);
  }

  public void addRows(RowRanges.Range range) {
    progress = progress.withRows(range);
  }

  /** L5: returns false if {@code entry} ends a load, of which this replica lacks rows. */
  public boolean mayApply(LogEntry entry) {
    if (!coversRows(entry.required(), entry.membership())
        || hasPassedEnd()
        || progress.rows().isAll()) {
      return true;
    }
    for (ChangeReader changes = entry.readChanges(); changes.hasNext(); ) {
      if (changes.next().getKind() == Change.Kind.LOAD_END) {
        blocked = true;
        return false;
      }
    }
    return true;
  }

  void handleLocalCopyEnd() {
    blocked = false;
  }

  /** L5: returns true if only a copy can bring this replica past the next entry of its log. */
  public boolean needsCopy() {
    return blocked && !progress.rows().isAll();
  }
}
