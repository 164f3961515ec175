package io.lineal.server.placement;

import io.lineal.config.Placement;
import io.lineal.config.SitePlacement;
import io.lineal.server.placement.NodeMessage.RemotePlacement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * N1: chooses among the placements that another site sends. Several sets of nodes can claim to be
 * one site, each with a queue of its own, and versions are comparable only within a queue. Ages are
 * counted in rounds, so a pause of this process does not make a site look silent. Thread-safe.
 */
final class RemotePlacements {
  /** Three intervals between a site's messages. */
  static final int SILENCE_ROUNDS = 12;

  private record Source(int site, long queueId) {}

  private record Offer(SitePlacement placement, SiteRank rank, long round) {}

  /** {@code round} is when {@code placement} was first read from ZooKeeper, or last received. */
  private record Incumbent(@Nullable SitePlacement placement, long round) {}

  private final Map<Source, Offer> offers = new HashMap<>();
  private final Map<Integer, Incumbent> incumbentsBySite = new HashMap<>();
  private long round;

  synchronized void addOffer(RemotePlacement message) {
    SitePlacement site = message.placement();
    offers.put(new Source(site.site(), site.queueId()), new Offer(site, message.rank(), round));
  }

  synchronized void advanceRound() {
    round++;
    offers.values().removeIf(offer -> round - offer.round() >= SILENCE_ROUNDS);
  }

  /** Returns true if the nodes that {@code stored} has for {@code site} have stopped sending. */
  synchronized boolean isSilent(Placement stored, int site) {
    return round - updateIncumbent(stored, site).round() >= SILENCE_ROUNDS;
  }

  /** Returns {@code stored} with the offers that replace its entries. */
  synchronized Placement mergeOffers(Placement stored) {
    Placement merged = stored;
    // Of two offers that replace an entry, the one with the higher rank is applied last.
    for (Offer offer :
        offers.values().stream().sorted(Comparator.comparing(Offer::rank)).toList()) {
      if (isReplacement(offer, updateIncumbent(stored, offer.placement().site()))) {
        merged = merged.replaceSite(offer.placement());
      }
    }
    return merged;
  }

  private boolean isReplacement(Offer offer, Incumbent incumbent) {
    SitePlacement known = incumbent.placement();
    if (known == null || known.queueId() == 0) {
      return true;
    }
    boolean outlastsIncumbent = offer.round() - incumbent.round() >= SILENCE_ROUNDS;
    if (offer.placement().queueId() == known.queueId()) {
      // A queue that returns to older disks continues from a lower version.
      return offer.placement().version() > known.version() || outlastsIncumbent;
    }
    Offer rival = offers.get(new Source(known.site(), known.queueId()));
    return offer.rank() != SiteRank.RETIRED
        && (outlastsIncumbent || (rival != null && offer.rank().compareTo(rival.rank()) > 0));
  }

  private Incumbent updateIncumbent(Placement stored, int site) {
    SitePlacement known = stored.sitesById().get(site);
    Incumbent incumbent = incumbentsBySite.get(site);
    if (incumbent == null || !Objects.equals(incumbent.placement(), known)) {
      incumbent = new Incumbent(known, round);
    }
    Offer offer = known == null ? null : offers.get(new Source(site, known.queueId()));
    if (offer != null && offer.placement().equals(known) && offer.round() > incumbent.round()) {
      incumbent = new Incumbent(known, offer.round());
    }
    incumbentsBySite.put(site, incumbent);
    return incumbent;
  }
}
