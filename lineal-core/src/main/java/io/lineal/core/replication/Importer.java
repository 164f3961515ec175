package io.lineal.core.replication;

import io.lineal.core.catchup.CopyReceiver;
import io.lineal.core.format.Change;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.log.CommitLog;
import io.lineal.core.log.Lease;
import io.lineal.core.log.MembershipView;
import io.lineal.core.log.Standbys;
import io.lineal.core.message.Message.CopyProgress;
import io.lineal.core.message.Message.StreamBatch;
import io.lineal.core.partition.Host;
import io.lineal.core.partition.ReplicaView;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the other sites' mutations into this site's log: directly, by relay, or by a copy. */
final class Importer implements SiteCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(Importer.class);

  private static final int TURN_BYTES = 64 << 10;
  private static final int COPY_RANGE_COUNT = 48;
  private static final long MIN_UNCHECKPOINTED_LIMIT_BYTES = 16 << 20;
  private static final long COPY_SOURCE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final ReplicaView replica;
  private final Host host;
  private final CommitLog commitLog;
  private final Lease lease;
  private final MembershipView membership;
  private final Standbys standbys;
  private final CopyReceiver copyReceiver;
  private final List<RemoteSite> sites;
  private final LogTrimmer trimmer;
  private final List<InboundStream> streams;
  private @Nullable SiteCopy copy;
  private long copySourceNanos;
  private boolean catchUpTurnScheduled;

  Importer(
      ReplicaView replica,
      CommitLog commitLog,
      Lease lease,
      MembershipView membership,
      Standbys standbys,
      CopyReceiver copyReceiver,
      List<RemoteSite> sites,
      LogTrimmer trimmer) {
    this.replica = replica;
    this.host = replica.host();
    this.commitLog = commitLog;
    this.lease = lease;
    this.membership = membership;
    this.standbys = standbys;
    this.copyReceiver = copyReceiver;
    this.sites = sites;
    this.trimmer = trimmer;
    this.streams =
        sites.stream().map(site -> new InboundStream(host, commitLog, membership, site)).toList();
  }

  /** Returns the generation of each origin's subscription at {@code source}, or 0 for none. */
  SequenceVector getGenerations(RemoteSite source) {
    SequenceVector generations = new SequenceVector(host.settings().siteCount());
    for (InboundStream stream : streams) {
      if (stream.getSource().equals(source)) {
        generations.set(stream.getOrigin().getSite(), stream.getGeneration());
      }
    }
    return generations;
  }

  /** Returns the last sequence of each origin that has arrived in its current subscription. */
  SequenceVector getReceived() {
    SequenceVector received = new SequenceVector(host.settings().siteCount());
    streams.forEach(
        stream -> received.set(stream.getOrigin().getSite(), stream.getReceivedSequence()));
    return received;
  }

  boolean isBehind(int streamIndex) {
    return streams.get(streamIndex).isBehind();
  }

  void handleBatch(StreamBatch batch) {
    for (InboundStream stream : streams) {
      if (stream.getOrigin().getSite() == batch.origin()) {
        stream.handleBatch(batch);
      }
    }
    importChanges();
  }

  /**
   * Appends the live mutations that have arrived, in turns, because each stream may unblock the
   * others. X7: a backlog or a copy is left to the background.
   */
  void importChanges() {
    cancelCopyIfDisallowed();
    boolean imported = mayImport();
    while (imported && commitLog.hasImportCapacity()) {
      imported = false;
      for (InboundStream stream : streams) {
        imported |= stream.importLiveMutations(TURN_BYTES);
      }
    }
    if (!catchUpTurnScheduled && hasBacklog() && hasCatchUpCapacity()) {
      catchUpTurnScheduled = true;
      host.scheduler().executeInBackground(this::runCatchUpTurn);
    }
  }

  private void runCatchUpTurn() {
    catchUpTurnScheduled = false;
    if (!hasCatchUpCapacity()) {
      return; // The commit, status or tick that ends this condition schedules the next turn.
    }
    cancelCopyIfDisallowed();
    boolean imported = copy != null && !isCopyPaused() && copy.importRecords(TURN_BYTES);
    commitLog.appendCatchUpEntryIfFull();
    for (InboundStream stream : streams) {
      imported |= stream.importMutations(TURN_BYTES);
      commitLog.appendCatchUpEntryIfFull();
    }
    if (imported) {
      importChanges();
    }
  }

  private boolean hasBacklog() {
    for (InboundStream stream : streams) {
      if (stream.hasBacklog()) {
        return true;
      }
    }
    return copy != null && copy.hasPages();
  }

  private boolean mayImport() {
    return lease.isActive() && !isCheckpointBehind();
  }

  /** X7: outrunning a standby would leave the site without one, until that had copied too. */
  private boolean hasCatchUpCapacity() {
    return mayImport() && commitLog.hasCatchUpCapacity() && !standbys.isAnyBacklogged();
  }

  private boolean isCopyPaused() {
    return trimmer.isNearlyFull() && hasCurrentSite();
  }

  private void cancelCopyIfDisallowed() {
    if (copy != null && !isCopyAllowed(copy.getBase(), copy.getTarget())) {
      cancelCopy();
    }
  }

  /**
   * Returns true if a site can checkpoint this site's mutations, which frees the log (S4). Full
   * sites that all waited for each other would never catch up.
   */
  private boolean hasCurrentSite() {
    return sites.stream().anyMatch(site -> site.isReachable() && !site.getStatus().catchingUp());
  }

  @Override
  public boolean hasCopyCapacity() {
    return mayImport() && !standbys.isAnyBacklogged() && !isCopyPaused();
  }

  @Override
  public boolean isCopying() {
    return copy != null;
  }

  @Override
  public double getCopyProgress() {
    return isCopying() ? copyReceiver.getProgress() : 0;
  }

  @Override
  public boolean isCopyAllowed(SequenceVector base, SequenceVector target) {
    for (RemoteSite site : sites) {
      int origin = site.getSite();
      if (membership
          .getPending()
          .isRetired(origin, Math.max(base.get(origin), target.get(origin)))) {
        return false;
      }
    }
    return true;
  }

  /** X6: a fast copy must not fill the log, which would refuse client writes. */
  private boolean isCheckpointBehind() {
    long uncheckpointedBytes =
        replica.state().getProgress().loggedBytes() - replica.getCheckpoint().loggedBytes();
    return uncheckpointedBytes
        > Math.max(host.settings().getExtendedRetentionBytes(), MIN_UNCHECKPOINTED_LIMIT_BYTES);
  }

  void tick() {
    for (InboundStream stream : streams) {
      selectSource(stream);
      stream.restartIfStalled();
      stream.sampleBacklog();
    }
    if (copy == null) {
      findCopySource().ifPresent(this::startCopy);
    } else if (!copy.getSources().isEmpty()) {
      copySourceNanos = host.getNanos();
      if (lease.isActive()) {
        publishProgress(copy);
      }
    } else if (host.hasReached(copySourceNanos + COPY_SOURCE_TIMEOUT_NANOS)) {
      cancelCopy();
    }
    importChanges();
  }

  /** X4: prefers the origin, and otherwise stays with a relay while it has anything to give. */
  private void selectSource(InboundStream stream) {
    RemoteSite origin = stream.getOrigin();
    RemoteSite source = stream.getSource();
    long nextSequence = stream.getAppendedSequence() + 1;
    if (origin.isReachable()) {
      if (!source.equals(origin)) {
        stream.restart(origin);
      }
    } else if (!source.isReachable() || !source.hasApplied(origin.getSite(), nextSequence)) {
      findHolder(origin.getSite(), nextSequence).ifPresent(stream::restart);
    }
  }

  /**
   * Returns the reachable site that is furthest in {@code origin}, if it covers {@code sequence}.
   */
  private Optional<RemoteSite> findHolder(int origin, long sequence) {
    return sites.stream()
        .filter(site -> site.isReachable() && site.hasApplied(origin, sequence))
        .max(Comparator.comparingLong(site -> site.getStatus().cursor().get(origin)));
  }

  /**
   * Returns the site whose cursor a copy should reach. F8: a recovering site takes only the copies
   * of its rebuild, because a replica may skip the entries that hold the pages of another one.
   */
  private Optional<RemoteSite> findCopySource() {
    if (membership.getPending().getMember(host.getSite()).isRecovering()) {
      return Optional.empty();
    }
    SequenceVector base = replica.state().getProgress().cursor();
    Stream<RemoteSite> candidates =
        streams.stream().anyMatch(InboundStream::isSealed)
            ? sites.stream().filter(RemoteSite::isReachable)
            : streams.stream().filter(this::needsCopy).map(InboundStream::getSource);
    return candidates.filter(site -> isCopyAllowed(base, site.getStatus().cursor())).findFirst();
  }

  /** S1: the source has trimmed the next mutation, or no reachable site has its {@code after}. */
  private boolean needsCopy(InboundStream stream) {
    RemoteSite source = stream.getSource();
    if (!source.isReachable()
        || !source.hasApplied(stream.getOrigin().getSite(), stream.getAppendedSequence() + 1)) {
      return false;
    }
    Change blocked = stream.findBlockedMutation();
    return stream.isUnavailable()
        || (blocked != null
            && sites.stream()
                .anyMatch(site -> site.getSite() == blocked.getAfterOrigin() && !site.isReachable())
            && findHolder(blocked.getAfterOrigin(), blocked.getAfterSequence()).isEmpty());
  }

  /** S3: lets this or a later leader resume {@code current}, once what it has appended commits. */
  private void publishProgress(SiteCopy current) {
    CopyProgress progress =
        new CopyProgress(current.getBase(), current.getTarget(), copyReceiver.getRemainingSlots());
    commitLog.addBarrier(
        () -> {
          copyReceiver.setCommittedProgress(progress);
          host.broadcast(host.getSite(), progress);
        });
  }

  /** Returns false if no copy was interrupted, or if it has no use or no source any more. */
  private boolean resumeCopy() {
    CopyProgress progress = copyReceiver.getCommittedProgress().orElse(null);
    if (progress == null
        || commitLog.getAppended().covers(progress.target())
        || !isCopyAllowed(progress.base(), progress.target())
        || !replica.state().getProgress().cursor().covers(progress.base())) {
      return false;
    }
    SiteCopy resumed =
        new SiteCopy(commitLog, sites, progress.base(), progress.target(), this::endCopy);
    if (resumed.getSources().isEmpty()) {
      return false;
    }
    LOGGER.info(
        "Partition {} resumes its copy: target {}", host.settings().partition(), progress.target());
    copy = resumed;
    copySourceNanos = host.getNanos();
    copyReceiver.start(resumed, progress.remaining());
    return true;
  }

  private void startCopy(RemoteSite source) {
    if (!resumeCopy()) {
      startCopy(
          sites, replica.state().getProgress().cursor(), source.getStatus().cursor(), () -> {});
    }
  }

  @Override
  public void startCopy(
      List<RemoteSite> sources, SequenceVector base, SequenceVector target, Runnable onFinished) {
    LOGGER.info(
        "Partition {} copies from other sites: cursor {}, target {}",
        host.settings().partition(),
        base,
        target);
    copy =
        new SiteCopy(
            commitLog,
            sources,
            base,
            target,
            () -> {
              endCopy();
              onFinished.run();
            });
    copySourceNanos = host.getNanos();
    copyReceiver.start(copy, COPY_RANGE_COUNT);
  }

  private void cancelCopy() {
    copyReceiver.cancel();
    endCopy();
  }

  private void endCopy() {
    LOGGER.info(
        "Partition {} replays from {}", host.settings().partition(), commitLog.getAppended());
    copy = null;
    streams.forEach(stream -> stream.restart(stream.getSource()));
  }
}
