package io.lineal.simulator;

import static io.lineal.simulator.Violation.require;

import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Member;
import io.lineal.core.format.SequenceVector;
import io.lineal.core.format.SiteSet;
import io.lineal.protocol.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks the entries with which a site starts to serve (A2) or leaves (A4). */
final class MembershipChecker {
  private final Timelines timelines;
  private final Map<Integer, SequenceVector> loggedBySite = new HashMap<>();
  private final Map<Integer, SequenceVector> floorsByAddedSite = new HashMap<>();
  private final SequenceVector sequencesWhileAlone = new SequenceVector();

  MembershipChecker(Timelines timelines) {
    this.timelines = timelines;
  }

  /** {@code site} must not serve without the mutations that all {@code otherSites} have now. */
  void recordAddition(int site, SiteSet otherSites) {
    SequenceVector floor = new SequenceVector();
    IntStream.range(0, site)
        .forEach(
            origin ->
                floor.set(
                    origin,
                    otherSites.stream()
                        .mapToLong(other -> getLogged(other).get(origin))
                        .min()
                        .orElseThrow()));
    floorsByAddedSite.put(site, floor);
  }

  void replaceLog(int site) {
    loggedBySite.remove(site);
  }

  /**
   * S4: returns true if {@code site} knew of no other serving site, at or after {@code sequence}.
   */
  boolean wasAlone(int site, long sequence) {
    return sequencesWhileAlone.covers(site, sequence) || isAlone(site);
  }

  void recordEntry(int site, Member previous, LogEntry entry) {
    loggedBySite.put(site, entry.required());
    if (isAlone(site)) {
      sequencesWhileAlone.set(site, entry.required().get(site));
    }
    Member member = entry.membership().getMember(site);
    if (member.isServing() && previous.isNew()) {
      SequenceVector floor = floorsByAddedSite.getOrDefault(site, new SequenceVector());
      require(
          entry.required().covers(floor),
          "new site serves too early",
          "site %d has %s; expected %s",
          site,
          entry.required(),
          floor);
    } else if (member.phase() == Member.Phase.REMOVED) {
      for (Key key : timelines.getKeys()) {
        require(
            timelines.getLatest(key).number() == 0 || timelines.getMasterSite(key) != site,
            "removed site masters a key",
            "site %d has %s",
            site,
            key);
        timelines.getTimeline(key).forgetSite(site);
      }
    }
  }

  private boolean isAlone(int site) {
    return SiteSet.select(
            other ->
                other != site
                    && !timelines.getMembership(site).getMember(other).isNew()
                    && timelines.getMembership(site).getMember(other).isActive()
                    && timelines.getOwnMember(other).isActive())
        .isEmpty();
  }

  SequenceVector getLogged(int site) {
    return loggedBySite.getOrDefault(site, new SequenceVector());
  }
}
