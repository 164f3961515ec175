package io.lineal.core.catchup;

import io.lineal.core.format.ChangeReader;
import io.lineal.core.format.PurgeRound;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.log.CommitLog;
import io.lineal.core.spi.Transport;
import java.util.ArrayDeque;
import java.util.List;

/** S2, S3: a checkpoint copy from other sites, which passes through this site's log. */
final class SiteCopy implements CopyReceiver.Copy {
  private static final int MAX_PAGE_BYTES = Transport.CATCH_UP_MESSAGE_BYTES * 3 / 2;

  private final CommitLog commitLog;
  private final List<? extends SourceSite> sites;
  private final SequenceVector base;
  private final SequenceVector target;
  private final boolean skipsSweeps;
  private final boolean raisesCursor;
  private final Runnable onFinished;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();

  private record Page(ChangeReader copies, long sweepRound, Runnable onConsumed) {}

  SiteCopy(
      CommitLog commitLog,
      List<? extends SourceSite> sites,
      SequenceVector base,
      SequenceVector target,
      boolean skipsSweeps,
      boolean raisesCursor,
      Runnable onFinished) {
    this.commitLog = commitLog;
    this.sites = sites;
    this.base = base;
    this.target = target;
    this.skipsSweeps = skipsSweeps;
    this.raisesCursor = raisesCursor;
    this.onFinished = onFinished;
  }

  @Override
  public SequenceVector getBase() {
    return base;
  }

  @Override
  public SequenceVector getTarget() {
    return target;
  }

  @Override
  public long getMinPosition() {
    return 0;
  }

  @Override
  public boolean skipsSweeps() {
    return skipsSweeps;
  }

  List<? extends SourceSite> getSources() {
    return sites.stream()
        .filter(site -> site.isReachable() && site.getStatus().cursor().covers(target))
        .toList();
  }

  @Override
  public List<Integer> getSourceNodes() {
    return getSources().stream().map(SourceSite::getLeaderNode).toList();
  }

  @Override
  public int reservePage(int node, long inFlightBytes, int excessBytes) {
    return sites.stream()
        .filter(site -> site.getLeaderNode() == node)
        .findAny()
        .orElseThrow()
        .reservePage(MAX_PAGE_BYTES, inFlightBytes, excessBytes);
  }

  @Override
  public void consume(byte[] copies, int reachedSlot, Runnable onConsumed) {
    ChangeReader changes = new ChangeReader(copies, 0);
    pages.add(new Page(changes, changes.findSweepRound().number(), onConsumed));
  }

  @Override
  public void finish() {
    // B11: in a rebuild, only its end raises the cursor of a forced recovery, so that a later
    // leader can
    // tell its records from those of an old disk.
    SequenceVector zero = new SequenceVector();
    commitLog.addCopyEnd(
        raisesCursor ? base : zero, raisesCursor ? target : zero, computePredecessors());
    onFinished.run();
  }

  /**
   * Returns a vector that covers the previous mutation ({@code after}) of every mutation in {@code
   * target}, which a feed needs for its start (W1). Each source has that mutation in its cursor or
   * in its predecessors.
   */
  private SequenceVector computePredecessors() {
    SequenceVector predecessors = target.copy();
    sites.forEach(site -> predecessors.raiseTo(site.getStatus().predecessors()));
    getSources().forEach(site -> predecessors.raiseTo(site.getStatus().cursor()));
    return predecessors;
  }

  /** G6: returns true if the next page has a sweep of a later round than {@code round}. */
  boolean isAheadOf(PurgeRound round) {
    return hasPages() && pages.getFirst().sweepRound() > round.number();
  }

  boolean hasPages() {
    return !pages.isEmpty();
  }

  /** Appends about {@code maxBytes} of records at most, and returns true if a page was waiting. */
  boolean importRecords(int maxBytes) {
    Page page = pages.peekFirst();
    if (page == null) {
      return false;
    }
    int importedBytes = 0;
    while (importedBytes < maxBytes && page.copies().hasNext()) {
      importedBytes += page.copies().peek().getLength();
      commitLog.addCopy(page.copies().next());
    }
    if (!page.copies().hasNext()) {
      pages.removeFirst().onConsumed().run();
    }
    return true;
  }
}
