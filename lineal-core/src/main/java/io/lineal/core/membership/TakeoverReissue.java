package io.lineal.core.membership;

import io.lineal.core.format.Change;
import io.lineal.core.format.LostRange;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.core.log.CommitLog;
import io.lineal.core.partition.PartitionWalk;
import io.lineal.core.partition.ReplicaView;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * K4: logs the surviving records of the lost ranges again, beyond those ranges, which replicas
 * hide.
 *
 * <p>If a log refers to imports that no leader has, a standby or a stopped replica may still hold
 * them. Their keys are unknown, so every record of the fenced sites is raised above them.
 */
final class TakeoverReissue {
  /**
   * Raises a record above its lost versions. Half a step cannot collide with the successor's first
   * write, which adds whole steps (K7).
   */
  private static final long VERSION_INCREASE = Membership.VERSION_STEP / 2;

  private final CommitLog commitLog;
  private final Membership membership;
  private final SiteSet fencedSites;
  private final List<LostRange> ranges;
  private final boolean lacksImports;
  private final PartitionWalk walk;

  /**
   * The lost range of the site that was fenced last, which may have inherited the others' records.
   */
  private final LostRange latestRange;

  TakeoverReissue(
      ReplicaView replica,
      CommitLog commitLog,
      Membership membership,
      List<LostRange> ranges,
      boolean lacksImports,
      BooleanSupplier canContinue) {
    this.commitLog = commitLog;
    this.membership = membership;
    this.fencedSites = membership.getSuccession().getFencedSites();
    this.ranges = ranges;
    this.lacksImports = lacksImports;
    this.latestRange =
        Collections.max(
            ranges, Comparator.comparingLong(range -> getFencedFirstVersion(range.site())));
    this.walk =
        new PartitionWalk(
            replica,
            (origin, sequence) -> lacksImports || findRange(origin, sequence) != null,
            canContinue,
            this::reissuePage);
  }

  void step() {
    walk.step();
  }

  boolean isFinished() {
    return walk.isFinished();
  }

  private void reissuePage(List<ScanPage.Entry> entries, Consumer<Boolean> onHandled) {
    for (ScanPage.Entry entry : entries) {
      byte[] reissued = reissueRecord(entry.record());
      if (reissued != null && !membership.purge().isReleased(entry.record())) {
        commitLog.addCopy(Change.createCopy(entry.key(), reissued, List.of()));
      }
    }
    commitLog.addBarrier(() -> onHandled.accept(true));
  }

  private byte @Nullable [] reissueRecord(byte[] record) {
    int origin = RecordFormat.getOrigin(record, 0);
    long sequence = RecordFormat.getSequence(record, 0);
    int namedSite = RecordFormat.getMasterSite(record, 0);
    LostRange range = findRange(origin, sequence);
    long lossCount = countEarlierLosses(origin, sequence);
    if (lacksImports && range != null && lossCount > 0) {
      // An earlier takeover has raised the version before this one, and its lost successor has
      // continued from there. Each loss therefore adds half of what is left of a step.
      return raiseRecord(record, origin, Membership.VERSION_STEP - (VERSION_INCREASE >> lossCount));
    }
    if (lacksImports && fencedSites.contains(membership.getSuccession().resolveMaster(namedSite))) {
      boolean isRaised = origin == latestRange.site() && sequence == getRaisedSequence();
      return isRaised ? null : raiseRecord(record, namedSite, VERSION_INCREASE);
    }
    if (range == null) {
      return null;
    }
    byte[] reissued = record.clone();
    RecordFormat.setLastMutation(reissued, origin, range.endSequence());
    return reissued;
  }

  /** Returns how many earlier takeovers have given the mutation up. */
  private long countEarlierLosses(int origin, long sequence) {
    return membership.lostRanges().stream()
        .filter(range -> range.isTakeover() && range.contains(origin, sequence))
        .count();
  }

  private byte[] raiseRecord(byte[] record, int namedSite, long increase) {
    int site = latestRange.site();
    long version =
        RecordFormat.getVersion(record, 0)
            + (getFencedFirstVersion(site) - getFencedFirstVersion(namedSite))
            + increase;
    byte[] raised = record.clone();
    RecordFormat.setLastMutation(raised, site, getRaisedSequence());
    RecordFormat.setState(raised, version, site, RecordFormat.isPresent(record, 0));
    return raised;
  }

  private @Nullable LostRange findRange(int origin, long sequence) {
    for (LostRange range : ranges) {
      if (range.contains(origin, sequence)) {
        return range;
      }
    }
    return null;
  }

  private long getFencedFirstVersion(int site) {
    return membership.getMember(site).takeover().fencedFirstVersion();
  }

  /**
   * Returns the sequence of raised records. It differs from that of other reissued records, so that
   * a later attempt recognizes them and does not raise them again.
   */
  private long getRaisedSequence() {
    return membership.getMember(latestRange.site()).getFinalSequence();
  }
}
