package io.lineal.core.format;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a {@link Member} that takeovers use. The first three components describe a surviving
 * site, and the last two a lost one.
 *
 * @param proposedSites K1: the sites that this one is about to fence
 * @param adoptedFirstVersion K8: the cluster's first version when this site had last rewritten all
 *     the records that it inherits, or 0
 * @param pendingRanges K4: the lost ranges above which this site, as the coordinator of an
 *     unfinished takeover, has started to raise records
 * @param fencedFirstVersion K7: the cluster's first version just before this site was fenced
 * @param successorSite K6: the site that inherits this one's records, once it is taken over
 */
public record TakeoverState(
    SiteSet proposedSites,
    long adoptedFirstVersion,
    List<LostRange> pendingRanges,
    long fencedFirstVersion,
    int successorSite) {
  public static final TakeoverState NONE = new TakeoverState(SiteSet.EMPTY, 0, List.of(), 0, 0);

  static TakeoverState ofLostSite(long fencedFirstVersion, int successorSite) {
    return new TakeoverState(SiteSet.EMPTY, 0, List.of(), fencedFirstVersion, successorSite);
  }

  static TakeoverState read(ByteBuffer input) {
    return new TakeoverState(
        SiteSet.read(input),
        input.getLong(),
        Stream.generate(() -> LostRange.read(input)).limit(Formats.readCount(input)).toList(),
        input.getLong(),
        input.get());
  }

  void write(ByteSink output) {
    proposedSites.write(output);
    output.putLong(adoptedFirstVersion).putInt(pendingRanges.size());
    pendingRanges.forEach(range -> range.write(output));
    output.putLong(fencedFirstVersion).putByte(successorSite);
  }

  public TakeoverState withProposedSites(SiteSet sites) {
    return new TakeoverState(
        sites, adoptedFirstVersion, pendingRanges, fencedFirstVersion, successorSite);
  }

  public TakeoverState withAdoptedFirstVersion(long firstVersion) {
    return new TakeoverState(
        proposedSites, firstVersion, pendingRanges, fencedFirstVersion, successorSite);
  }

  public TakeoverState withPendingRanges(List<LostRange> ranges) {
    return new TakeoverState(
        proposedSites, adoptedFirstVersion, ranges, fencedFirstVersion, successorSite);
  }
}
