package io.lineal.core.catchup;

import io.lineal.core.format.Membership;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Leadership;
import io.lineal.core.log.MembershipView;
import io.lineal.core.message.Message.CopyProgress;
import io.lineal.core.partition.ReplicaRuntime;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** S2, S3: starts, resumes and cancels a leader's copies from other sites, one at a time. */
public final class SiteCopyCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteCopyCoordinator.class);

  private static final int COPY_RANGE_COUNT = 48;
  private static final long COPY_SOURCE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final ReplicaView replica;
  private final ReplicaRuntime runtime;
  private final CommitLog commitLog;
  private final Leadership leadership;
  private final MembershipView membership;
  private final CopyReceiver copyReceiver;
  private final List<? extends SourceSite> sites;
  private final Runnable onCopyEnded;
  private @Nullable SiteCopy copy;
  private long copySourceNanos;

  /** The fenced sites whose writes the current copy may bring. */
  private SiteSet mergedSites = SiteSet.EMPTY;

  /** Runs {@code onCopyEnded} after each copy, whether it has finished or was cancelled. */
  public SiteCopyCoordinator(
      ReplicaView replica,
      CommitLog commitLog,
      Leadership leadership,
      MembershipView membership,
      CopyReceiver copyReceiver,
      List<? extends SourceSite> sites,
      Runnable onCopyEnded) {
    this.replica = replica;
    this.runtime = replica.runtime();
    this.commitLog = commitLog;
    this.leadership = leadership;
    this.membership = membership;
    this.copyReceiver = copyReceiver;
    this.sites = sites;
    this.onCopyEnded = onCopyEnded;
  }

  public boolean isCopying() {
    return copy != null;
  }

  /** Returns the completed fraction of the current copy, or 0. */
  public double getCopyProgress() {
    return isCopying() ? copyReceiver.getProgress() : 0;
  }

  public boolean hasPages() {
    return copy != null && copy.hasPages();
  }

  /** Appends about {@code maxBytes} of records at most, and returns true if a page was waiting. */
  public boolean importRecords(int maxBytes) {
    return copy != null
        && !copy.isAheadOf(membership.getPending().purge().completed())
        && copy.importRecords(maxBytes);
  }

  /** G6: while this is true, an import could add a purged record to a range that has been swept. */
  public boolean isSweeping() {
    return copy != null && needsSweep(copy.getBase());
  }

  private boolean needsSweep(SequenceVector base) {
    return membership.getPending().purge().needsSweep(base);
  }

  /**
   * Returns false if a copy from {@code base} to {@code target} could bring a lost write of another
   * site's replaced incarnation (F8). It cannot if either vector has reached that site's new base
   * sequence. If {@code target} has, the source hides such writes. If {@code base} has, the copy
   * omits them as already covered.
   */
  public boolean isCopyAllowed(SequenceVector base, SequenceVector target) {
    return isCopyAllowed(base, target, SiteSet.EMPTY);
  }

  /** K4: like the other overload, for a takeover that merges the writes of {@code fencedSites}. */
  public boolean isCopyAllowed(SequenceVector base, SequenceVector target, SiteSet fencedSites) {
    return avoidsLostWrites(base, target, fencedSites)
        && membership.getPending().purge().allowsCopy(base, target);
  }

  /** K4, B11: returns true if {@link #startMerge} may copy from {@code base} to {@code target}. */
  public boolean isMergeAllowed(
      SequenceVector base, SequenceVector target, SiteSet fencedSites, boolean skipsSweeps) {
    return skipsSweeps
        ? avoidsLostWrites(base, target, fencedSites)
        : isCopyAllowed(base, target, fencedSites);
  }

  /**
   * B11: returns true if {@link #startForcedRecovery} may copy from {@code base} to {@code target}.
   */
  public boolean isForcedRecoveryAllowed(SequenceVector base, SequenceVector target) {
    return avoidsLostWrites(base, target, membership.getPending().getEndedSites());
  }

  private boolean avoidsLostWrites(
      SequenceVector base, SequenceVector target, SiteSet exemptSites) {
    Membership pending = membership.getPending();
    SiteSet sealedSites =
        SiteSet.select(
            origin -> pending.isRetired(origin, Math.max(base.get(origin), target.get(origin))));
    return exemptSites.with(runtime.getSite()).containsAll(sealedSites);
  }

  public void cancelCopyIfDisallowed() {
    if (copy != null && !isAllowed(copy)) {
      cancelCopy();
    }
  }

  private boolean isAllowed(SiteCopy current) {
    return (current.skipsSweeps() && mergedSites.isEmpty())
        ? isForcedRecoveryAllowed(current.getBase(), current.getTarget())
        : isMergeAllowed(
            current.getBase(), current.getTarget(), mergedSites, current.skipsSweeps());
  }

  public void tick() {
    if (copy == null) {
      return;
    }
    if (!copy.getSources().isEmpty()) {
      copySourceNanos = runtime.getNanos();
      if (leadership.isActive()) {
        publishProgress(copy);
      }
    } else if (runtime.hasReached(copySourceNanos + COPY_SOURCE_TIMEOUT_NANOS)) {
      cancelCopy();
    }
  }

  /** S3: lets this or a later leader resume {@code current}, once what it has appended commits. */
  private void publishProgress(SiteCopy current) {
    CopyProgress progress =
        new CopyProgress(current.getBase(), current.getTarget(), copyReceiver.getRemainingSlots());
    commitLog.addBarrier(
        () -> {
          copyReceiver.setCommittedProgress(progress);
          runtime.broadcast(runtime.getSite(), progress);
        });
  }

  /** Returns false if no copy was interrupted, or if it has no use or no source any more. */
  private boolean resumeCopy() {
    CopyProgress progress = copyReceiver.getCommittedProgress().orElse(null);
    if (progress == null
        || commitLog.getAppended().covers(progress.target())
        || !isCopyAllowed(progress.base(), progress.target())
        || (needsSweep(progress.base()) && !progress.base().covers(commitLog.getAppended()))
        || !replica.state().getProgress().cursor().covers(progress.base())) {
      return false;
    }
    SiteCopy resumed =
        new SiteCopy(
            commitLog,
            sites,
            progress.base(),
            progress.target(),
            /* skipsSweeps= */ false,
            /* raisesCursor= */ true,
            this::endCopy);
    if (resumed.getSources().isEmpty()) {
      return false;
    }
    LOGGER.info(
        "Partition {} resumes its copy: target {}",
        runtime.settings().partition(),
        progress.target());
    copy = resumed;
    copySourceNanos = runtime.getNanos();
    copyReceiver.start(resumed, progress.remaining());
    return true;
  }

  /** Resumes an interrupted copy, or else starts one up to the cursor of {@code source}. */
  public void startOrResumeCopy(SourceSite source) {
    if (!resumeCopy()) {
      startCopy(
          sites, replica.state().getProgress().cursor(), source.getStatus().cursor(), () -> {});
    }
  }

  /** Runs {@code onFinished} after appending the end of the copy, and never if it is cancelled. */
  public void startCopy(
      List<? extends SourceSite> sources,
      SequenceVector base,
      SequenceVector target,
      Runnable onFinished) {
    startCopy(sources, base, target, /* skipsSweeps= */ false, onFinished);
  }

  /** B11: copies from an incomplete {@code source} to a site that has no purged record. */
  public void startForcedRecovery(
      SourceSite source, SequenceVector base, SequenceVector target, Runnable onFinished) {
    startCopy(List.of(source), base, target, /* skipsSweeps= */ true, onFinished);
  }

  private void startCopy(
      List<? extends SourceSite> sources,
      SequenceVector base,
      SequenceVector target,
      boolean skipsSweeps,
      Runnable onFinished) {
    LOGGER.info(
        "Partition {} copies from other sites: cursor {}, target {}",
        runtime.settings().partition(),
        base,
        target);
    copy =
        new SiteCopy(
            commitLog,
            sources,
            base,
            target,
            skipsSweeps,
            /* raisesCursor= */ !skipsSweeps || !mergedSites.isEmpty(),
            () -> {
              endCopy();
              onFinished.run();
            });
    copySourceNanos = runtime.getNanos();
    copyReceiver.start(copy, COPY_RANGE_COUNT);
  }

  /**
   * K4: copies what this site lacks from {@code source}, with the writes of {@code fencedSites}.
   */
  public void startMerge(
      SourceSite source, SiteSet fencedSites, boolean skipsSweeps, Runnable onFinished) {
    mergedSites = fencedSites;
    startCopy(
        List.of(source),
        replica.state().getProgress().cursor(),
        source.getStatus().cursor(),
        skipsSweeps,
        onFinished);
  }

  private void cancelCopy() {
    copyReceiver.cancel();
    endCopy();
  }

  private void endCopy() {
    LOGGER.info(
        "Partition {} replays from {}", runtime.settings().partition(), commitLog.getAppended());
    copy = null;
    mergedSites = SiteSet.EMPTY;
    onCopyEnded.run();
  }
}
