package io.lineal.core.membership;

import io.lineal.core.format.Membership;
import io.lineal.core.partition.PartitionWalk;
import io.lineal.core.partition.ReplicaView;
import io.lineal.core.replication.RemoteSite;
import io.lineal.core.replication.Replication;
import io.lineal.protocol.RecordFormat;
import io.lineal.protocol.ScanPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Moves every record whose header names a source site of the {@link Policy}, for a drain (M6) or
 * after a takeover (K8). One scan suffices, because it starts only once all sites have stopped
 * moving records to the source sites, and their last moves have arrived. The moves are ordinary
 * writes.
 */
final class MastershipScan {
  private final ReplicaView replica;
  private final Replication replication;
  private final MoveSubmitter moveSubmitter;
  private final Policy policy;
  private final Membership initial;
  private final PartitionWalk walk;

  /**
   * For each site that has stopped its moves to the source sites, a sequence after the last one.
   */
  private final Map<Integer, Long> lastSequences = new HashMap<>();

  /** What to move, where to, and when. */
  interface Policy {
    boolean isSourceSite(int site);

    List<Integer> listTargetSites();

    /** Returns true if a site that has committed {@code remote} moves nothing to a source site. */
    boolean stopsMoves(Membership remote);

    boolean canContinue();

    default boolean isPageDue() {
      return true;
    }

    default void onPageScanned() {}
  }

  MastershipScan(
      ReplicaView replica, Replication replication, MoveSubmitter moveSubmitter, Policy policy) {
    this.replica = replica;
    this.replication = replication;
    this.moveSubmitter = moveSubmitter;
    this.policy = policy;
    this.initial = replication.getMembership().getPending();
    this.walk = new PartitionWalk(replica, this::canMove, this::movePage);
  }

  /** Returns false after the loss of a site, which can give this one further records. */
  boolean isCurrent() {
    return replication.getMembership().getPending().hasSameLosses(initial);
  }

  boolean isFinished() {
    return walk.isFinished();
  }

  double getProgress() {
    return walk.getProgress();
  }

  void step() {
    for (RemoteSite site : replication.getSites()) {
      if (site.getMember().isServing() && policy.stopsMoves(site.getMembership())) {
        lastSequences.putIfAbsent(site.getSite(), site.getLastSequence());
      }
    }
    walk.step();
  }

  boolean hasLastMove(RemoteSite site) {
    Long sequence = lastSequences.get(site.getSite());
    return sequence != null
        && replica.state().getProgress().cursor().covers(site.getSite(), sequence);
  }

  private boolean canMove() {
    return isCurrent()
        && policy.canContinue()
        && policy.isPageDue()
        && replica.state().getMembership().hasSameLosses(initial)
        && initial.getSuccession().getFencedSites().isEmpty()
        && initial.hasPassedLostRanges(replica.state().getProgress().cursor())
        && replication.getSites().stream().allMatch(this::hasLastMove);
  }

  private void movePage(List<ScanPage.Entry> entries, Consumer<Boolean> onHandled) {
    policy.onPageScanned();
    List<ScanPage.Entry> selected =
        entries.stream().filter(entry -> policy.isSourceSite(getNamedSite(entry))).toList();
    List<Integer> sites = policy.listTargetSites();
    if (selected.isEmpty() || sites.isEmpty()) {
      onHandled.accept(selected.isEmpty());
      return;
    }
    List<PageMover.Move> moves =
        selected.stream()
            .map(
                entry ->
                    new PageMover.Move(
                        entry.key(),
                        getNamedSite(entry),
                        sites.get(entry.key().getSlot() % sites.size())))
            .toList();
    new PageMover(moves, moveSubmitter, () -> isCurrent() && policy.canContinue(), onHandled)
        .submitMoves();
  }

  private static int getNamedSite(ScanPage.Entry entry) {
    return RecordFormat.getMasterSite(entry.record(), 0);
  }
}
