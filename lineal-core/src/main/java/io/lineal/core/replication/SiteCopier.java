package io.lineal.core.replication;

import io.lineal.core.format.SequenceVector;
import java.util.List;

/** Runs checkpoint copies from other sites, one at a time. */
public interface SiteCopier {
  boolean isCopying();

  /** Returns the completed fraction of the current copy, or 0. */
  double getCopyProgress();

  /** Returns true if a record copy may be appended now. */
  boolean hasCopyCapacity();

  /**
   * F8: returns false if the copy could bring a write of another site's replaced incarnation that
   * its rebuild has not seen. It cannot if {@code target} or {@code base} has reached that site's
   * new base sequence: the source then hides such writes, or the copy omits them.
   */
  boolean isCopyAllowed(SequenceVector base, SequenceVector target);

  /** Runs {@code onFinished} after appending the end of the copy, and never if it is cancelled. */
  void startCopy(
      List<RemoteSite> sources, SequenceVector base, SequenceVector target, Runnable onFinished);
}
