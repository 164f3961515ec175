package io.lineal.core.format;

import java.util.stream.IntStream;

/** K6 to K9: what a membership says about the records of the sites that are declared lost. */
public record Succession(Membership membership) {
  /** Returns the sites that are fenced or taken over. */
  public SiteSet getLostSites() {
    return SiteSet.select(site -> membership.getMember(site).isDeclaredLost());
  }

  /** Returns the lost sites whose streams have no agreed end yet. */
  public SiteSet getFencedSites() {
    return SiteSet.select(site -> membership.getMember(site).phase() == Member.Phase.FENCED);
  }

  /** Returns the active sites that have proposed a fence, and may log it at any time. */
  public SiteSet getProposers() {
    return SiteSet.select(
        site ->
            membership.getMember(site).isActive()
                && !membership.getMember(site).takeover().proposedSites().isEmpty());
  }

  /** Returns true from a proposal to fence sites until their streams have an agreed end. */
  public boolean isTakeoverPending() {
    return !getProposers().isEmpty() || !getFencedSites().isEmpty();
  }

  /**
   * Returns the site that finalizes {@code partition}: the first active one in an order that
   * differs between partitions. It changes only if that site is lost too.
   */
  public int selectCoordinator(int partition) {
    int siteCount = membership.members().size();
    return IntStream.range(partition, partition + siteCount)
        .map(index -> index % siteCount)
        .filter(
            site -> membership.getMember(site).isActive() && !membership.getMember(site).isNew())
        .findFirst()
        .orElse(-1);
  }

  /** Returns the lost sites whose records {@code successorSite} masters. */
  public SiteSet getInheritedSites(int successorSite) {
    return SiteSet.select(site -> site != successorSite && resolveMaster(site) == successorSite);
  }

  /** Returns the site that masters a record whose header names {@code namedSite}. */
  public int resolveMaster(int namedSite) {
    int site = namedSite;
    // A successor can be lost too. The bound keeps a malformed membership from causing a loop.
    for (int hopCount = 0; hopCount < membership.members().size(); hopCount++) {
      Member member = membership.getMember(site);
      if (member.phase() != Member.Phase.TAKEN_OVER) {
        break;
      }
      site = member.takeover().successorSite();
    }
    return site;
  }

  /**
   * Returns the amount that takes a record of {@code lostSite} past every version that the site, or
   * a successor that was lost in turn, may have used. Each loss raises the first version.
   */
  public long getVersionIncrease(int lostSite) {
    return membership.getFirstVersion()
        - membership.getMember(lostSite).takeover().fencedFirstVersion();
  }

  /** Returns true if no record names {@code lostSite} any more, so that it may be rebuilt. */
  public boolean canRejoin(int lostSite) {
    Member successor = membership.getMember(resolveMaster(lostSite));
    // A successor that has left the cluster was drained first.
    return successor.isActive()
        ? successor.takeover().adoptedFirstVersion() == membership.getFirstVersion()
        : !successor.isDeclaredLost();
  }

  /** K5: returns {@code cursor}, advanced over each lost range that it can pass without a copy. */
  public SequenceVector skipEmptyRanges(SequenceVector cursor) {
    SequenceVector advanced = cursor.copy();
    for (LostRange range : membership.lostRanges()) {
      int site = range.site();
      if (cursor.get(site) == range.lastSequence()
          && !membership.isRetired(site, range.endSequence())) {
        advanced.set(
            site,
            switch (range.kind()) {
              case EMPTY_TAKEOVER -> membership.getMember(site).getFinalSequence();
              case EMPTY_REJOIN -> range.endSequence();
              case REBUILD, TAKEOVER -> range.lastSequence();
            });
      }
    }
    return advanced;
  }
}
