package io.lineal.core.format;

import java.nio.ByteBuffer;

/**
 * The part of a {@link Member} that takeovers use. The first two components describe a surviving
 * site, and the last two a lost one.
 *
 * @param proposedSites K1: the sites that this one is about to fence
 * @param adoptedFirstVersion K8: the cluster's first version when this site had last rewritten all
 *     the records that it inherits, or 0
 * @param fencedFirstVersion K7: the cluster's first version just before this site was fenced
 * @param successorSite K6: the site that inherits this one's records, once it is taken over
 */
public record TakeoverState(
    SiteSet proposedSites, long adoptedFirstVersion, long fencedFirstVersion, int successorSite) {
  public static final TakeoverState NONE = new TakeoverState(SiteSet.EMPTY, 0, 0, 0);

  static TakeoverState ofLostSite(long fencedFirstVersion, int successorSite) {
    return new TakeoverState(SiteSet.EMPTY, 0, fencedFirstVersion, successorSite);
  }

  static TakeoverState read(ByteBuffer input) {
    return new TakeoverState(SiteSet.read(input), input.getLong(), input.getLong(), input.get());
  }

  void write(ByteSink output) {
    proposedSites.write(output);
    output.putLong(adoptedFirstVersion).putLong(fencedFirstVersion).putByte(successorSite);
  }

  public TakeoverState withProposedSites(SiteSet sites) {
    return new TakeoverState(sites, adoptedFirstVersion, fencedFirstVersion, successorSite);
  }

  public TakeoverState withAdoptedFirstVersion(long firstVersion) {
    return new TakeoverState(proposedSites, firstVersion, fencedFirstVersion, successorSite);
  }
}
