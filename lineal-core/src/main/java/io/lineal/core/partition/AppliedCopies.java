package io.lineal.core.partition;

import io.lineal.core.format.Change;
import io.lineal.core.format.Membership;
import io.lineal.core.format.Progress;
import io.lineal.core.format.SequenceVector;
import org.jspecify.annotations.Nullable;

/** What a replica has received by copy instead of by mutation, and has yet to audit (C11). */
public final class AppliedCopies {

  /** See {@link Progress#copied}. It is replaced, because earlier progress shares it. */
  private SequenceVector sequences;

  private long byteCount;
  private long byteCountAtCopyEnd;
  private @Nullable UnauditedCopy unauditedCopy;
  private boolean hasNewCopy;

  AppliedCopies(SequenceVector sequences) {
    this.sequences = sequences;
  }

  SequenceVector getSequences() {
    return sequences;
  }

  /** Returns the size of the record copies in the log that this process has applied. */
  long getByteCount() {
    return byteCount;
  }

  /** K3: bounds the copies of an older format's checkpoint by what {@code origin} has ordered. */
  public void boundUnknownCopies(int origin, Membership remote, SequenceVector appended) {
    if (sequences.get(origin) == Progress.UNKNOWN_SEQUENCE
        && remote.getMember(origin).isServing()) {
      setSequence(origin, appended.get(origin));
    }
  }

  void countCopy(Change copy) {
    byteCount += copy.getLength();
    if (!sequences.covers(copy.getOrigin(), copy.getSequence())) {
      setSequence(copy.getOrigin(), copy.getSequence());
    }
  }

  /** Ends a copy from other sites, which omitted the records that {@code base} covers. */
  void finishSiteCopy(SequenceVector base) {
    if (byteCount != byteCountAtCopyEnd) {
      byteCountAtCopyEnd = byteCount;
      addUnauditedCopy(new UnauditedCopy(base, /* isFromOtherSite= */ true));
    }
  }

  /** Ends a copy from a replica of this site that had reached {@code source}. */
  void finishLocalCopy(SequenceVector base, Progress source) {
    addUnauditedCopy(new UnauditedCopy(base, /* isFromOtherSite= */ false));
    sequences = sequences.copy();
    sequences.raiseTo(source.copied());
  }

  void addUnauditedCopy(UnauditedCopy copy) {
    hasNewCopy = true;
    unauditedCopy = unauditedCopy == null ? copy : unauditedCopy.combine(copy);
  }

  /** C11: returns all unaudited copies if one has ended since the last call, or else null. */
  public @Nullable UnauditedCopy pollUnauditedCopy() {
    UnauditedCopy copy = hasNewCopy ? unauditedCopy : null;
    hasNewCopy = false;
    return copy;
  }

  @Nullable UnauditedCopy getUnauditedCopy() {
    return unauditedCopy;
  }

  /** Must follow a call of {@link #pollUnauditedCopy} that has returned null. */
  public void finishAudit() {
    unauditedCopy = null;
  }

  private void setSequence(int origin, long sequence) {
    sequences = sequences.copy();
    sequences.set(origin, sequence);
  }
}
