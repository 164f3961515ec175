package io.lineal.core.partition;

import io.lineal.core.format.ByteSink;
import io.lineal.core.format.SequenceVector;
import io.lineal.protocol.Limits;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * C11: the records that this replica has taken from single sources, and not compared yet.
 *
 * @param base the copied records are those that it does not cover
 * @param isFromOtherSite true if they passed through the log, so that all replicas of this site
 *     have the source's content
 */
public record UnauditedCopy(SequenceVector base, boolean isFromOtherSite) {
  /** Reads the result of {@link #write}. */
  static @Nullable UnauditedCopy read(ByteBuffer input) {
    return input.get() == 0
        ? null
        : new UnauditedCopy(SequenceVector.read(input), input.get() != 0);
  }

  static void write(@Nullable UnauditedCopy copy, ByteSink output) {
    output.putByte(copy == null ? 0 : 1);
    if (copy != null) {
      copy.base.write(output);
      output.putByte(copy.isFromOtherSite ? 1 : 0);
    }
  }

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
