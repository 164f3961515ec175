package io.lineal.core.partition;

import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.Limits;

/**
 * C11: the records that this replica has taken from single sources, and not compared yet.
 *
 * @param base the copied records are those that it does not cover
 * @param isFromOtherSite true if they passed through the log, so that all replicas of this site
 *     have the source's content
 */
public record UnauditedCopy(SequenceVector base, boolean isFromOtherSite) {
  /** Returns a value that stands for the records of both. */
  public UnauditedCopy combine(UnauditedCopy other) {
    SequenceVector lowest = new SequenceVector();
    for (int site = 0; site < Limits.MAX_SITE_COUNT; site++) {
      if (base.get(site) > 0) {
        lowest.set(site, Math.min(base.get(site), other.base.get(site)));
      }
    }
    return new UnauditedCopy(lowest, isFromOtherSite || other.isFromOtherSite);
  }
}
