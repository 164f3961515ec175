package io.lineal.core.format;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * F8: the sequences of {@code site} that a rebuild or a takeover gave up. Those of their records
 * that survived were reissued with {@code endSequence}.
 *
 * @param lastSequence every mutation up to this one survived
 * @param endSequence the base sequence of the new incarnation
 * @param lastCommitMillis no mutation that the site committed before this time on its wall clock is
 *     in the range; 0 if no such time is known
 */
public record LostRange(
    int site, long lastSequence, long endSequence, long lastCommitMillis, Kind kind) {
  private static final Kind[] KINDS = Kind.values();

  /** The kind shares the byte that had only the site in format version 2. */
  private static final int SITE_BITS = 5;

  /** The ordinals are stored in logs. */
  public enum Kind {
    REBUILD,
    TAKEOVER,
    /** K5: a takeover at which no survivor held a record of the range, so none was reissued. */
    EMPTY_TAKEOVER,
    /** K9: spans only a fenced incarnation, which wrote nothing. No record was reissued. */
    EMPTY_REJOIN
  }

  static LostRange read(ByteBuffer input) {
    int siteAndKind = input.get();
    return new LostRange(
        siteAndKind & ((1 << SITE_BITS) - 1),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        KINDS[siteAndKind >> SITE_BITS]);
  }

  @SuppressWarnings("EnumOrdinal") // The order of Kind is part of the format.
  void write(ByteSink output) {
    output.putByte(kind.ordinal() << SITE_BITS | site);
    output.putLong(lastSequence).putLong(endSequence).putLong(lastCommitMillis);
  }

  /**
   * Returns true if {@code sequence} may be a later incarnation's base, final or forced recovery
   * sequence. Reissues share those, so they identify no single version of a record.
   */
  public static boolean mayBeReissue(long sequence) {
    long incarnationLength = Member.getBaseSequence(1);
    return sequence >= incarnationLength && sequence % incarnationLength <= 2;
  }

  public boolean contains(int origin, long sequence) {
    return origin == site && sequence > lastSequence && sequence < endSequence;
  }

  public boolean isTakeover() {
    return kind == Kind.TAKEOVER || kind == Kind.EMPTY_TAKEOVER;
  }

  public LostRange withKind(Kind newKind) {
    return new LostRange(site, lastSequence, endSequence, lastCommitMillis, newKind);
  }

  /**
   * Extends this range over those of {@code earlierRanges} whose end no site has reached, because
   * single replicas may already hide them.
   */
  public LostRange includeUnreached(List<LostRange> earlierRanges) {
    long sequence = lastSequence;
    long millis = lastCommitMillis;
    for (LostRange earlier : earlierRanges) {
      if (earlier.contains(site, lastSequence)) {
        sequence = Math.min(sequence, earlier.lastSequence);
        millis = Math.min(millis, earlier.lastCommitMillis);
      }
    }
    return new LostRange(site, sequence, endSequence, millis, kind);
  }
}
