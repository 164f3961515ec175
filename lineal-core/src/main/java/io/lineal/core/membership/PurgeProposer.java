package io.lineal.core.membership;

import io.lineal.core.format.Membership;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.partition.ReplicaView;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import io.lineal.protocol.ScanPosition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** G1: searches the key index for tombstones past their retention, and starts a round for them. */
final class PurgeProposer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PurgeProposer.class);
  private static final int TICK_KEY_COUNT = 512;

  /** The first version after the loss of a site must exceed an offset that only that site knew. */
  private static final long MAX_OFFSET_INCREASE = Membership.VERSION_STEP / 4;

  private final ReplicaView replica;
  private final MembershipController membership;
  private SequenceVector horizon = new SequenceVector();
  private long previousRound;
  private long maxVersion;
  private @Nullable ScanPosition position;

  PurgeProposer(ReplicaView replica, MembershipController membership) {
    this.replica = replica;
    this.membership = membership;
  }

  /** This site must coordinate the purge, and no round may be open. */
  void tick() {
    PurgeRound completed = membership.getPending().purge().completed();
    SequenceVector expired = replica.state().getCursorHistory().getHorizon();
    SequenceVector cursor = replica.state().getProgress().cursor();
    if (completed.horizon().covers(expired)
        || !cursor.covers(expired)
        || !cursor.covers(completed.end())) {
      return;
    }
    if (previousRound != completed.number() || (position == null && !horizon.covers(expired))) {
      horizon = expired.copy();
      horizon.raiseTo(completed.horizon());
      previousRound = completed.number();
      maxVersion = 0;
      position = ScanPosition.atSlot(replica.runtime().getSlots().firstSlot());
    }
    if (position != null) {
      searchPage(position, completed);
    }
  }

  private void searchPage(ScanPosition from, PurgeRound completed) {
    ScanPage page = replica.store().scanHeaders(from, TICK_KEY_COUNT);
    for (ScanPage.Entry entry : page.entries()) {
      byte[] header = entry.record();
      if (PurgeRound.isTombstone(header)
          && horizon.coversRecord(header)
          && !completed.coversTombstone(header)) {
        maxVersion = Math.max(maxVersion, RecordFormat.getVersion(header, 0));
      }
    }
    position = page.next();
    if (position == null && maxVersion > 0) {
      startRound(completed);
    }
  }

  /**
   * A round that cannot take the floor to {@link #maxVersion} only raises it, and purges nothing.
   */
  private void startRound(PurgeRound completed) {
    Membership pending = membership.getPending();
    long floor = replica.runtime().settings().versionBase() + pending.getInsertVersion() - 1;
    long increase = Math.clamp(maxVersion - floor, 0, MAX_OFFSET_INCREASE);
    PurgeRound round =
        new PurgeRound(
            completed.number() + 1,
            completed.versionOffset() + increase,
            floor + increase,
            floor + increase >= maxVersion ? horizon : completed.horizon(),
            new SequenceVector());
    Membership started = pending.withPurge(pending.purge().startRound(round));
    if (started.hasVersionsLeftForPurge()) {
      membership.update(_ -> started);
    } else {
      LOGGER.warn(
          "Partition {} keeps its tombstones, because its generation has no versions left for a"
              + " purge; restore a backup into a new generation",
          replica.runtime().settings().partition());
    }
  }
}
